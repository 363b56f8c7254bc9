package consensus

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
)

// windowBatches is the number of batches of makeCertificate that fit the window of limitWindow.
const windowBatches = 4

func limitWindow(parameters *protocol.Parameters) { parameters.WindowTransactions = windowBatches * 64 }

// makeProposal returns a child of parent with consistent totals, whatever its certificates.
func makeProposal(parent *protocol.BlockHeader, batchCertificates ...protocol.Certificate) *simplex.Proposal {
	block := protocol.Block{Header: *parent}
	block.Header.Height++
	for _, certificate := range batchCertificates {
		block.Payload.Batches = append(block.Payload.Batches, certificate.Header)
		block.Header.OrderedTransactions += uint64(certificate.Header.TransactionCount)
		block.Header.OrderedBytes += uint64(certificate.Header.ByteCount)
	}
	return &simplex.Proposal{Block: block, Attachments: protocol.Attachments{BatchCertificates: batchCertificates}}
}

func TestBlockValidity(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, networkOptions{size: makeSize(4), configure: limitWindow})
	finalized := n.makeCertificate(100)
	n.sendNotice(finalized)
	n.RunFor(time.Second)
	// The node rebuilds the ordered set from its disk. Its tip then stays fixed.
	n.SetFilter(func(from, to peer.ID, _ node.Message) bool { return from.Role == peer.Collector && to.Index == 0 })
	n.machines[0].Restart()
	pending, fresh, pooled := n.makeCertificate(100), n.makeCertificate(100), n.makeCertificate(100)
	n.sendNotice(pooled)
	n.RunFor(100 * time.Millisecond)
	pooled.Executors = fresh.Executors
	ancestor := &makeProposal(n.nodes[0].chain.GetTip(), pending).Block
	parent := &ancestor.Header
	alter := func(change func(*simplex.Proposal)) *simplex.Proposal {
		proposal := makeProposal(parent, n.makeCertificate(100))
		change(proposal)
		return proposal
	}
	for _, test := range []struct {
		name, expectedError string
		proposal            *simplex.Proposal
	}{
		{"full window", "", makeProposal(parent, fresh, n.makeCertificate(parent.Height+1))},
		{"beyond the window", "window", makeProposal(parent, fresh, n.makeCertificate(100), n.makeCertificate(100))},
		{"duplicate in the block", "already ordered", makeProposal(parent, fresh, fresh)},
		{"duplicate of an ancestor", "already ordered", makeProposal(parent, pending)},
		{"duplicate of a finalized batch", "already ordered", makeProposal(parent, finalized)},
		{"expired", "ExpiryHeight", makeProposal(parent, n.makeCertificate(parent.Height))},
		{"distant expiry", "ExpiryHeight", makeProposal(parent, n.makeCertificate(parent.Height+2+protocol.MaxBatchLifetime))},
		{"no certificates", "0 certificates", alter(func(p *simplex.Proposal) { p.BatchCertificates = nil })},
		{"other certificate", "another batch", alter(func(p *simplex.Proposal) { p.BatchCertificates[0] = fresh })},
		{"too few holders", "executors signed", alter(func(p *simplex.Proposal) { p.BatchCertificates[0].Executors = p.BatchCertificates[0].Executors[:1] })},
		{"repeated holder", "ascending", alter(func(p *simplex.Proposal) { p.BatchCertificates[0].Executors[1] = p.BatchCertificates[0].Executors[0] })},
		{"wrong signature", "signature", alter(func(p *simplex.Proposal) { p.BatchCertificates[0].Executors = fresh.Executors })},
		{"wrong signature of a pooled batch", "", makeProposal(parent, pooled)},
		{"placeholder of a pooled batch", "", makeProposal(parent, protocol.Certificate{Header: pooled.Header})},
		{"placeholder of an uncertified batch", "no result", makeProposal(parent, protocol.Certificate{Header: fresh.Header})},
		{"placeholder with an invalid header", "Author", makeProposal(parent, protocol.Certificate{Header: protocol.BatchHeader{Author: 1 << 20, ExpiryHeight: 100}})},
		{"wrong total", "totals", alter(func(p *simplex.Proposal) { p.Block.Header.OrderedBytes-- })},
		{"sealed height without a seal", "ChainState", alter(func(p *simplex.Proposal) { p.Block.Header.ChainState.SealedHeight = 1 })},
		{"unsigned seal", "seal signature", alter(func(p *simplex.Proposal) {
			p.Block.Payload.Seal, p.Block.Header.ChainState = &protocol.Seal{Header: protocol.ResultHeader{Height: 1}}, parent.ChainState.ApplySeal(1)
		})},
	} {
		err := errors.New("no result")
		n.nodes[0].orderer.VerifyBlock([]*protocol.Block{ancestor}, &test.proposal.Block, test.proposal.Attachments, func() {}, func(result error) { err = result })
		n.RunFor(10 * time.Millisecond)
		if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%s: error=%v, expected %q", test.name, err, test.expectedError)
		}
	}
}

func TestFullWindowAdmitsOnlyEmptyBlocks(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, networkOptions{size: makeSize(4), configure: limitWindow})
	n.runLoad(50*time.Millisecond, time.Second)
	height := n.tipHeight
	n.RunFor(time.Second)
	if backlog := n.nodes[0].GetStatus().Backlog; len(n.orderedAt) != windowBatches || n.tipHeight == height || backlog != n.batchNumber*64 {
		t.Fatalf("ordered %d batches, heights %d to %d, Backlog=%d; expected %d, new blocks and %d",
			len(n.orderedAt), height, n.tipHeight, backlog, windowBatches, n.batchNumber*64)
	}
}

func TestInvalidNoticeAffectsOnlyItsAuthor(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 1, 4)
	forged, valid := n.makeCertificate(100), n.makeCertificate(100)
	forged.Executors = valid.Executors
	n.sendNotice(forged)
	n.sendNotice(valid)
	if n.RunFor(time.Second); n.orderedAt[forged.Header] != 0 || n.orderedAt[valid.Header] == 0 {
		t.Fatalf("heights: forged=%d, valid=%d; expected only the valid batch", n.orderedAt[forged.Header], n.orderedAt[valid.Header])
	}
}

func TestAssemblerAnswersForItsOwnNotices(t *testing.T) {
	t.Parallel()
	size := makeSize(4)
	size.ClusterSize = 3
	n := newNetwork(t, 1, networkOptions{size: size})
	n.requireProgress()
	first, second := n.makeCertificate(100), n.makeCertificate(100)
	sendFrom := func(sender int, certificate protocol.Certificate) {
		n.collectors[sender].Env().Send(&protocol.CertificateNotice{Certificate: certificate}, n.committee.ListIDs(peer.Consensus)...)
	}
	listAssemblers := func(author int) []int {
		return slices.DeleteFunc(slices.Clone(n.committee.GetCluster(author)), func(index int) bool { return index == author })
	}
	forged := first
	forged.Executors = second.Executors
	sendFrom(listAssemblers(first.Header.Author)[0], forged)
	// The authors are in different clusters.
	sendFrom(first.Header.Author, second)
	if n.RunFor(time.Second); n.orderedAt[first.Header]+n.orderedAt[second.Header] != 0 {
		t.Fatal("a forged certificate or one from another cluster was ordered")
	}
	n.sendNotice(first)
	sendFrom(listAssemblers(second.Header.Author)[0], second)
	if n.RunFor(time.Second); n.orderedAt[first.Header] == 0 || n.orderedAt[second.Header] == 0 {
		t.Fatalf("heights: %d from the author and %d from an assembler, expected both to be ordered", n.orderedAt[first.Header], n.orderedAt[second.Header])
	}
}

func TestFeedPushesBlocksForOneLease(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 1, 4)
	var heights []uint64
	statusCount, source := 0, n.machines[0].ID()
	gateway := n.AddNode(peer.ID{Role: peer.Gateway}, func(env node.Env) error {
		node.Handle(env, func(peer.ID, *protocol.ChainStatus) { statusCount++ }, peer.Consensus)
		node.Handle(env, func(_ peer.ID, run *protocol.FinalizedBlocks) {
			if err := n.committee.Signatures().VerifyFinalization(&run.Blocks[len(run.Blocks)-1].Header, run.Finalization); err != nil {
				t.Error(err)
			}
			for _, block := range run.Blocks {
				heights = append(heights, block.Header.Height)
			}
		}, peer.Consensus)
		env.Send(&protocol.Subscribe{Blocks: true, Status: true}, source)
		return nil
	})
	n.RunFor(protocol.SubscriptionLease + time.Second)
	pushedCount := len(heights)
	if pushedCount == 0 || heights[pushedCount-1]-heights[0] != uint64(pushedCount-1) || statusCount < 5 {
		t.Fatalf("heights=%v and statusCount=%d, expected consecutive heights and at least 5", heights, statusCount)
	}
	if n.RunFor(time.Second); len(heights) != pushedCount {
		t.Fatalf("received heights %v after the lease", heights[pushedCount:])
	}
	heights = nil
	tipHeight := n.nodes[0].chain.GetTip().Height
	gateway.Env().Send(&protocol.BlockRequest{FromHeight: 1}, source)
	if n.RunFor(time.Second); uint64(len(heights)) < tipHeight || heights[0] != 1 {
		t.Fatalf("heights=%v, expected 1 to %d", heights, tipHeight)
	}
}
