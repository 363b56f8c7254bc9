//go:build byzantine

package collector

import (
	"testing"
	"time"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

func TestByzantineAuthors(t *testing.T) {
	type effects struct{ replyCount, executorOfferCount, certifiedCount int }
	for behavior, expected := range map[string]effects{"withhold": {1, 5, 1}, "garbage": {1, 10, 5}, "drop": {1, 0, 0}, "silent": {}} {
		f := newFixture(t)
		f.nodes[authorID].Crash()
		f.world.AddNode(authorID, func(env node.Env) error {
			return StartByzantine(env, Config{
				Application: market.Application{}, Committee: f.committee, Identity: f.identities[authorID],
			}, behavior, nil)
		})
		var actual effects
		f.world.AddObserver(func(_, to peer.ID, message node.Message) {
			if _, isOffer := message.(*protocol.BatchOffer); isOffer && to.Role == peer.Executor {
				actual.executorOfferCount++
			}
		})
		f.runFor(100 * time.Millisecond)
		id := f.sendRequest(0, f.makeTransactions(1))
		f.runFor(5 * time.Second)
		actual.replyCount = len(f.replies[id])
		for _, certificate := range f.certificates {
			actual.certifiedCount += certificate.Header.TransactionCount
		}
		if actual != expected {
			t.Errorf("%s: effects %+v, expected %+v", behavior, actual, expected)
		}
	}
}

func TestForgingAssembler(t *testing.T) {
	f := newFixture(t)
	f.nodes[authorID].Crash()
	f.world.AddNode(authorID, func(env node.Env) error {
		return StartByzantine(
			env, Config{Application: market.Application{}, Committee: f.committee, Identity: f.identities[authorID]},
			"forge", nil,
		)
	})
	forgedCount := 0
	// The filter keeps the notices from the scripted consensus nodes, which reject a forgery.
	f.world.SetFilter(func(_, _ peer.ID, message node.Message) bool {
		notice, isNotice := message.(*protocol.CertificateNotice)
		if isNotice && f.committee.Signatures().VerifyCertificates(&notice.Certificate) != nil {
			forgedCount++
		}
		return !isNotice
	})
	f.runFor(100 * time.Millisecond)
	f.offerForeignBatch(1)
	f.runFor(time.Second)
	if forgedCount != 4 {
		t.Errorf("forgedCount=%d, expected one notice for each of 3 recipients and the author", forgedCount)
	}
}
