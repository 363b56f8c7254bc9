package collector

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire/bitmap"
)

// listAssemblerSites returns the sites of the assemblers of the next batch, whose recipients it checks.
func (f *fixture) listAssemblerSites() (sites []int) {
	assemblers, _ := f.collector.assemblers.selectAssemblers()
	for _, assembler := range assemblers {
		sites = append(sites, assembler.Index%siteCount)
		require.True(f, assembler.Recipients.Has(assembler.Index%siteCount),
			"assembler %+v lacks the node of its site", assembler)
		require.False(f, len(assemblers) > 1 && assembler.Recipients.Has(siteCount-assembler.Index%siteCount),
			"assembler %+v has a third site", assembler)
		require.True(f, f.nodes[peer.ID{Role: peer.Collector, Index: assembler.Index}].IsRunning())
	}
	if len(assemblers) > 0 {
		require.True(f, assemblers[0].Recipients.Has(authorID.Index),
			"the first assembler also covers the author's site")
	}
	return sites
}

func TestAuthorNamesOneReachableAssemblerPerDistantSite(t *testing.T) {
	for name, test := range map[string]struct {
		isSeparated              bool
		crashedIndexes, expected []int
	}{
		"one site":       {false, nil, nil},
		"distant sites":  {true, nil, []int{1, 2}},
		"crashed member": {true, []int{1}, []int{1, 2}},
		"crashed site":   {true, []int{2, 5}, []int{1}},
	} {
		f := newFixture(t)
		if test.isSeparated {
			f.separateSites()
		}
		for _, index := range test.crashedIndexes {
			f.nodes[peer.ID{Role: peer.Collector, Index: index}].Crash()
		}
		id := f.sendRequest(0, f.makeTransactions(1))
		f.runFor(200 * time.Millisecond)
		// The scripted assemblers send nothing, so this is the author's certificate.
		f.getCertifiedBatch(id)
		require.ElementsMatch(t, test.expected, f.listAssemblerSites(), name)
	}
}

// offerForeignBatch offers a new batch of author to the scripted holders, with the collector as assembler.
func (f *fixture) offerForeignBatch(author int) protocol.BatchHeader {
	batch := protocol.NewBatch(author, 100, f.makeTransactions(1))
	offer := &protocol.BatchOffer{Batch: batch, Assemblers: []protocol.Assembler{
		{Index: authorID.Index, Recipients: bitmap.New(0, 1, siteCount)},
	}}
	f.nodes[peer.ID{Role: peer.Collector, Index: author}].Env().Send(offer, f.collector.holders...)
	return offer.Batch.Header
}

func TestAssemblerSendsOneValidCertificateToItsRecipients(t *testing.T) {
	f := newFixture(t)
	f.setFault(forging, peer.Collector, 2, 3)
	f.setFault(forging, peer.Executor, 0, 1, 2)
	var recipients []int
	f.world.AddObserver(func(_, to peer.ID, message node.Message) {
		if _, isNotice := message.(*protocol.CertificateNotice); isNotice && to.Role == peer.Consensus {
			recipients = append(recipients, to.Index)
		}
	})
	header, expected := f.offerForeignBatch(1), []int{0, 1, siteCount}
	if f.requireIdle(); len(f.certificates) != 1 || f.certificates[0].Header != header || !slices.Equal(recipients, expected) {
		t.Fatalf("%d certificates went to %v, expected the offered batch's to %v", len(f.certificates), recipients, expected)
	}
	if err := f.committee.Batches().CheckHolders(&f.certificates[0], &protocol.ChainState{}); err != nil {
		t.Fatal(err)
	}
}

func TestAssemblerSendsACertificateThatOvertookItsOffer(t *testing.T) {
	f := newFixture(t)
	var held *protocol.BatchOffer
	f.world.SetFilter(func(_, to peer.ID, message node.Message) bool {
		offer, isOffer := message.(*protocol.BatchOffer)
		if isOffer && to == authorID {
			held = offer
		}
		return !isOffer || to != authorID
	})
	f.offerForeignBatch(1)
	f.runFor(100 * time.Millisecond)
	require.Empty(t, f.certificates)
	f.world.SetFilter(nil)
	f.nodes[peer.ID{Role: peer.Collector, Index: 1}].Env().Send(held, authorID)
	f.runFor(100 * time.Millisecond)
	require.Len(t, f.certificates, 1)
}

func TestAuthorReplacesAFailedAssembler(t *testing.T) {
	for _, isVoting := range []bool{false, true} {
		f := newFixture(t)
		f.separateSites()
		assemblers, _ := f.collector.assemblers.selectAssemblers()
		failedIndex := assemblers[0].Index
		// A scripted assembler that votes still fails to confirm, which shows after the last repeat of the notice.
		detectionTime := 3*noticeRepeatDelay + 200*time.Millisecond
		if !isVoting {
			f.setFault(silent, peer.Collector, failedIndex)
			detectionTime = 4 * siteDelay
		}
		f.sendRequest(0, f.makeTransactions(1))
		f.runFor(detectionTime)
		assemblers, _ = f.collector.assemblers.selectAssemblers()
		require.Len(t, assemblers, siteCount-1)
		require.Nil(t, protocol.FindAssembler(assemblers, failedIndex), "isVoting=%t", isVoting)
	}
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
