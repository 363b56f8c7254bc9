package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
)

const certificationDelay = 80 * time.Millisecond

// announceBatches announces batchCount batches, 10 ms apart, and certifies those that isCertified selects.
// It returns the others.
func (n *network) announceBatches(batchCount int, isCertified func(index int) bool) (uncertified []protocol.Certificate) {
	for index := range batchCount {
		certificate := n.makeCertificate(n.tipHeight + protocol.MaxBatchLifetime/2)
		n.collectors[certificate.Header.Author].Env().Send(&protocol.BatchAnnouncement{Header: certificate.Header}, n.committee.ListIDs(peer.Consensus)...)
		if isCertified(index) {
			n.After(certificationDelay, func() { n.sendNotice(certificate) })
		} else {
			uncertified = append(uncertified, certificate)
		}
		n.RunFor(10 * time.Millisecond)
	}
	return uncertified
}

// recordPlaceholders returns the views in which each batch is proposed without its certificate.
func (n *network) recordPlaceholders() map[protocol.BatchHeader]protocol.View {
	views := map[protocol.BatchHeader]protocol.View{}
	n.AddObserver(func(_, _ peer.ID, message node.Message) {
		if proposal, isProposal := message.(*simplex.Proposal); isProposal {
			for _, certificate := range proposal.BatchCertificates {
				if len(certificate.Executors) == 0 {
					views[certificate.Header] = proposal.Block.Header.View
				}
			}
		}
	})
	return views
}

func TestAnnouncedBatchIsProposedBeforeItsCertificate(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, networkOptions{size: makeSize(4)})
	n.requireProgress()
	views := n.recordPlaceholders()
	n.announceBatches(200, func(int) bool { return true })
	if n.requireProgress(); len(views) < 50 {
		t.Errorf("%d of 200 batches were proposed before their certificate, expected at least 50", len(views))
	}
	for header, view := range views {
		if height := n.orderedAt[header]; height == 0 || n.blocks[height].Header.View != view {
			t.Errorf("a batch that was proposed in view %d was ordered at height %d, which is not that view's", view, height)
		}
	}
}

func TestFalseAnnouncementsAreNeverOrderedAndFailOneView(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, networkOptions{size: makeSize(4)})
	n.requireProgress()
	proposals := n.recordProposals()
	uncertified := n.announceBatches(600, func(index int) bool { return index%5 != 0 })
	if n.RunFor(2 * time.Second); len(n.orderedAt) != 1+600-len(uncertified) {
		t.Errorf("%d batches were ordered, expected %d", len(n.orderedAt), 1+600-len(uncertified))
	}
	for _, certificate := range uncertified {
		if height := n.orderedAt[certificate.Header]; height != 0 {
			t.Errorf("an uncertified batch was ordered at height %d", height)
		}
	}
	require.Len(t, n.listFailedViews(proposals), 1)
}

// recordProposals returns the headers of all later proposals, by ID.
func (n *network) recordProposals() map[protocol.Hash]protocol.BlockHeader {
	headers := map[protocol.Hash]protocol.BlockHeader{}
	n.AddObserver(func(_, _ peer.ID, message node.Message) {
		proposal, isProposal := message.(*simplex.Proposal)
		if isProposal {
			headers[proposal.Block.Header.ComputeID()] = proposal.Block.Header
		}
	})
	return headers
}

// listFailedViews returns the views of the abandoned proposals that have a finalized parent. Their descendants
// fail with them, in the same round of votes.
func (n *network) listFailedViews(proposals map[protocol.Hash]protocol.BlockHeader) (views []protocol.View) {
	for id, header := range proposals {
		parent, sibling := n.blocks[header.Height-1].Header, n.blocks[header.Height].Header
		if header.Height <= n.tipHeight && parent.ComputeID() == header.Parent && sibling.ComputeID() != id {
			views = append(views, header.View)
		}
	}
	return views
}

// certifyForMinority sends 600 announcements and certificates to nodeCount nodes, and returns the views that then fail.
// Ordinary batches keep the other leaders from their idle interval. The minority's backlog would otherwise exceed the
// burst budget in some leader schedules, and it would then propose no placeholder.
func (n *network) certifyForMinority(nodeCount int) []protocol.View {
	proposals, minority := n.recordProposals(), n.committee.ListIDs(peer.Consensus)[:nodeCount]
	placeholders := n.recordPlaceholders()
	for index := range 600 {
		if index%5 == 0 {
			n.submitBatch()
		}
		certificate := n.makeCertificate(n.tipHeight + protocol.MaxBatchLifetime/2)
		env := n.collectors[certificate.Header.Author].Env()
		env.Send(&protocol.BatchAnnouncement{Header: certificate.Header}, minority...)
		n.After(certificationDelay, func() { env.Send(&protocol.CertificateNotice{Certificate: certificate}, minority...) })
		n.RunFor(10 * time.Millisecond)
	}
	n.RunFor(2 * time.Second)
	require.NotEmpty(n.t, placeholders)
	return n.listFailedViews(proposals)
}

// The leaders that get every certificate never wait for one, but their proposals need f+1 such nodes.
func TestCertificatesForAtMostFNodesFailOneViewIfRequestsAreLost(t *testing.T) {
	forEachSeed(t, 4, func(t *testing.T, seed uint64) {
		for nodeCount, expectedCount := range map[int]int{1: 1, 2: 0} {
			n := newNetwork(t, seed, networkOptions{size: makeSize(4)})
			n.requireProgress()
			n.SetFilter(func(_, _ peer.ID, message node.Message) bool {
				_, isRequest := message.(*protocol.CertificateRequest)
				return !isRequest
			})
			require.Len(t, n.certifyForMinority(nodeCount), expectedCount, "failed views with nodeCount=%d", nodeCount)
		}
	})
}

func TestCertificatesForAMinorityAreFetchedAndPauseAnticipation(t *testing.T) {
	forEachSeed(t, 4, func(t *testing.T, seed uint64) {
		n := newNetwork(t, seed, networkOptions{size: makeSize(4)})
		n.requireProgress()
		var requestTimes []time.Time
		n.AddObserver(func(_, _ peer.ID, message node.Message) {
			if _, isRequest := message.(*protocol.CertificateRequest); isRequest {
				requestTimes = append(requestTimes, n.Now())
			}
		})
		require.Empty(t, n.certifyForMinority(1), "views with a proposal and no block")
		require.NotEmpty(t, requestTimes)
		require.WithinDuration(t, requestTimes[0], requestTimes[len(requestTimes)-1], time.Second, "first and last CertificateRequest")
	})
}
