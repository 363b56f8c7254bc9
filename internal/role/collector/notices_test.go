package collector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

func TestAuthorOmitsOnlyTheVotersOfASiteWhoseAssemblerConfirms(t *testing.T) {
	// Collectors 1 and 4 share the site of consensus node 1, and collector 1 is its assembler.
	for name, test := range map[string]struct {
		confirmerIndex int
		isLeader       bool
		expected       []int
	}{
		"assembler":       {1, false, []int{0, 2, 3}},
		"other member":    {4, false, []int{0, 1, 2, 3}},
		"upcoming leader": {1, true, []int{0, 1, 2, 3}},
	} {
		f := newFixture(t)
		f.separateSites()
		confirmer := f.nodes[peer.ID{Role: peer.Collector, Index: test.confirmerIndex}].Env()
		node.Handle(confirmer, func(author peer.ID, offer *protocol.BatchOffer) {
			confirmer.Send(&protocol.CertificateNotice{Certificate: protocol.Certificate{Header: offer.Batch.Header}}, author)
		}, peer.Collector)
		var recipients []int
		f.world.AddObserver(func(from, to peer.ID, message node.Message) {
			if _, isNotice := message.(*protocol.CertificateNotice); isNotice && from == authorID {
				recipients = append(recipients, to.Index)
			}
		})
		if test.isLeader {
			f.nodes[peer.ID{Role: peer.Consensus, Index: 1}].Env().Send(&protocol.AnnouncementRequest{}, authorID)
		}
		f.sendRequest(0, f.makeTransactions(1))
		f.runFor(200 * time.Millisecond)
		require.ElementsMatch(t, test.expected, recipients, name)
	}
}
