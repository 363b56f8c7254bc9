package collector

import (
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

func TestAuthorNamesOneReachableAssemblerPerDistantSite(t *testing.T) {
	for _, test := range []struct {
		name           string
		delay          time.Duration
		crashedIndexes []int
		expected       []int
	}{
		{"near sites", time.Millisecond, nil, nil},
		{"distant sites", minAssemblerRoundTrip, nil, []int{1, 2}},
		{"crashed member", minAssemblerRoundTrip, []int{1}, []int{2, 4}},
		{"crashed site", minAssemblerRoundTrip, []int{2, 5}, []int{1}},
	} {
		f := newFixture(t)
		f.world.SetNetwork(simulation.Network{Delay: test.delay})
		for _, index := range test.crashedIndexes {
			f.nodes[peer.ID{Role: peer.Collector, Index: index}].Crash()
		}
		var actual []int
		f.world.AddObserver(func(_, _ peer.ID, message node.Message) {
			if offer, isOffer := message.(*protocol.BatchOffer); isOffer {
				actual = offer.Assemblers
			}
		})
		id := f.sendRequest(0, f.makeTransactions(1))
		f.runFor(200 * time.Millisecond)
		// The scripted assemblers send nothing, so this is the author's certificate.
		if f.getCertifiedBatch(id); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: Assemblers=%v, expected %v", test.name, actual, test.expected)
		}
	}
}

// offerForeignBatch offers a new batch of author to the scripted holders, with the collector as assembler.
func (f *fixture) offerForeignBatch(author int) protocol.BatchHeader {
	offer := &protocol.BatchOffer{Batch: protocol.NewBatch(author, 100, f.makeTransactions(1)), Assemblers: []int{authorID.Index}}
	f.nodes[peer.ID{Role: peer.Collector, Index: author}].Env().Send(offer, f.collector.holders[1:]...)
	return offer.Batch.Header
}

func TestAssemblerSendsOneValidCertificateToItsSite(t *testing.T) {
	f := newFixture(t)
	f.setFault(forging, peer.Collector, 2, 3)
	f.setFault(forging, peer.Executor, 0, 1, 2)
	var recipients []int
	f.world.AddObserver(func(_, to peer.ID, message node.Message) {
		if _, isNotice := message.(*protocol.CertificateNotice); isNotice && to.Role == peer.Consensus {
			recipients = append(recipients, to.Index)
		}
	})
	// The collector's site is the cluster's first, so it also notifies node 1 in the author's site.
	header, expected := f.offerForeignBatch(1), []int{0, siteCount, 1}
	if f.requireIdle(); len(f.certificates) != 1 || f.certificates[0].Header != header || !slices.Equal(recipients, expected) {
		t.Fatalf("%d certificates went to %v, expected the offered batch's to %v", len(f.certificates), recipients, expected)
	}
	if err := f.committee.CheckHolders(&f.certificates[0], &protocol.ChainState{}); err != nil {
		t.Fatal(err)
	}
}

func TestAuthorReplacesASlowAssembler(t *testing.T) {
	f := newFixture(t)
	f.world.SetNetwork(simulation.Network{Delay: minAssemblerRoundTrip})
	member := f.nodes[peer.ID{Role: peer.Collector, Index: 1}]
	sendBatches := func(count int, isLate bool, expected ...int) {
		for range count {
			if isLate {
				member.Pause()
			}
			f.sendRequest(0, f.makeTransactions(1))
			f.runFor(60 * time.Millisecond)
			member.Resume()
			f.runFor(60 * time.Millisecond)
		}
		if actual := f.collector.assemblers.selectAssemblers(); !slices.Equal(actual, expected) {
			t.Fatalf("after %d batches with isLate=%t: assemblers=%v, expected %v", count, isLate, actual, expected)
		}
	}
	sendBatches(maxLateVotes-1, true, 1, 2)
	sendBatches(1, false, 1, 2)
	sendBatches(maxLateVotes-1, true, 1, 2)
	sendBatches(1, true, 2, 4)
	sendBatches(maxLateVotes, false, 2, 4)
}

func TestFloodingHolderDoesNotDisplaceAssemblies(t *testing.T) {
	f := newFixture(t)
	flooder := f.nodes[peer.ID{Role: peer.Executor}].Env()
	for index := range uint64(3 * maxHolderAssemblies) {
		// Only author 1 is in the cluster.
		for _, author := range []int{1, 7, protocol.MaxRoleSize} {
			flooder.Send(&protocol.AvailabilityVote{Header: protocol.BatchHeader{Author: author, ExpiryHeight: index}}, authorID)
		}
	}
	if f.runFor(50 * time.Millisecond); len(f.collector.assemblies) != maxHolderAssemblies {
		t.Fatalf("%d assemblies, expected %d", len(f.collector.assemblies), maxHolderAssemblies)
	}
	header := f.offerForeignBatch(1)
	if f.requireIdle(); len(f.certificates) != 1 || f.certificates[0].Header != header {
		t.Fatalf("certificates %+v, expected one for %+v", f.certificates, header)
	}
}
