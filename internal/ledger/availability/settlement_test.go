package availability

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/ledger/credit"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

// makeDistinctBatch returns a full batch of small transactions that no other batch has.
func (f *fixture) makeDistinctBatch(author int) protocol.Batch {
	transactions := make([]protocol.RawTransaction, protocol.MaxBatchTransactions)
	for index := range transactions {
		f.batchCount++
		transactions[index] = binary.BigEndian.AppendUint64(nil, f.batchCount)
	}
	return protocol.NewBatch(author, 500, transactions)
}

// exhaustCredit offers batches of author until one gets no vote, and returns the others.
func (f *fixture) exhaustCredit(author int) (batches []protocol.Batch) {
	for batch := f.makeDistinctBatch(author); len(batches) < 1000 && f.offerBatch(author, batch); batch = f.makeDistinctBatch(author) {
		batches = append(batches, batch)
	}
	return batches
}

// settleBatch gives every transaction of batch code, and returns the first code that the author is sent.
func (f *fixture) settleBatch(batch protocol.Batch, code protocol.Code) (reported protocol.Code) {
	reported = market.CodeOverMaxPrice
	f.world.AddObserver(func(_, to peer.ID, message node.Message) {
		if outcomes, isOutcomes := message.(*protocol.BatchOutcomes); isOutcomes && to.Index == batch.Header.Author {
			reported = outcomes.Codes[0]
		}
	})
	effects := []protocol.ChunkEffects{{Batches: []protocol.Batch{batch}, Outcomes: slices.Repeat([]protocol.Outcome{{Reason: code}}, len(batch.Transactions))}}
	f.tip.Height++
	// An executor settles a height at its finalization and again at its seal.
	f.holder.SettleBlock(f.tip.Height, effects)
	f.holder.SettleBlock(f.tip.Height, effects)
	f.runFor(20 * time.Millisecond)
	return reported
}

func TestOnlyFeesRestoreTheCreditOfAnAuthor(t *testing.T) {
	f := newFixture(t, executorID, simulation.Options{})
	batches := f.exhaustCredit(0)
	if expected := credit.GetAuthorDebtLimit(f.committee) / protocol.MaxBatchTransactions; len(batches) != expected || len(f.exhaustCredit(1)) != expected {
		t.Fatalf("%d batches have a vote, expected %d for each author", len(batches), expected)
	}
	for index, test := range []struct {
		code          protocol.Code
		expectedCount int
	}{{protocol.CodeExpired, 0}, {protocol.CodeNonceUsed, 0}, {protocol.CodeCongested, 1}, {market.CodeSoldOut, credit.AuthorReward}} {
		reported := f.settleBatch(batches[index], test.code)
		if count := len(f.exhaustCredit(0)); count != test.expectedCount || reported != test.code {
			t.Errorf("code %s was reported as %s and paid for %d batches, expected %d", test.code, reported, count, test.expectedCount)
		}
	}
}

func TestCopyThatIsOrderedSoonerDoesNotTakeTheRefund(t *testing.T) {
	f := newFixture(t, executorID, simulation.Options{})
	original := f.makeDistinctBatch(0)
	sooner, later := protocol.NewBatch(1, 500, original.Transactions), protocol.NewBatch(2, 500, original.Transactions)
	for author, batch := range []protocol.Batch{original, sooner, later} {
		f.offerBatch(author, batch)
	}
	f.settleBatch(sooner, protocol.CodeNone)
	if code := f.settleBatch(later, protocol.CodeNonceUsed); code != protocol.CodeNonceUsed {
		t.Errorf("the second copy has code %q, expected nonce_used", code)
	}
	if code := f.settleBatch(original, protocol.CodeNonceUsed); code != protocol.CodeNone {
		t.Errorf("the original has code %q, expected it to count as executed", code)
	}
}

func TestSavingsFollowTheirAuthorsIntoTheNextEpoch(t *testing.T) {
	const baseHeight = 1000
	makeCommittee := func(keyBytes ...byte) *protocol.Committee {
		committee := &protocol.Committee{Transition: &protocol.Transition{}}
		committee.Transition.Block.Header.Height = baseHeight
		for _, keyByte := range keyBytes {
			committee.Collectors = append(committee.Collectors, protocol.Member{NodeKey: [32]byte{keyByte}})
		}
		return committee
	}
	// The authors have saved, borrowed, saved long ago, and left. The fifth joins.
	memory, previous, next := &Memory{}, make([]credit.Balance, 4), make([]credit.Balance, 4)
	memory.transferSavings(makeCommittee(1, 2, 3, 4), previous)
	previous[0].Add(baseHeight, 5000)
	previous[1].Add(baseHeight, -500)
	previous[2] = credit.Balance{}
	previous[2].Add(1, 5000)
	previous[3].Add(baseHeight, 5000)
	memory.transferSavings(makeCommittee(5, 3, 1, 2), next)
	for index, expected := range []int{0, 0, 5000, 0} {
		// The executor has settled no height of the new epoch.
		if amount := int(next[index].GetAmount(0)); amount != expected {
			t.Errorf("author %d has amount=%d, expected %d", index, amount, expected)
		}
	}
}
