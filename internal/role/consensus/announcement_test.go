package consensus

import (
	"maps"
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
func (n *network) recordPlaceholders() map[protocol.BatchHeader]uint64 {
	views := map[protocol.BatchHeader]uint64{}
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
	views, failedViews := n.recordPlaceholders(), map[uint64]bool{}
	uncertified := n.announceBatches(600, func(index int) bool { return index%5 != 0 })
	if n.RunFor(2 * time.Second); len(n.orderedAt) != 1+600-len(uncertified) {
		t.Errorf("%d batches were ordered, expected %d", len(n.orderedAt), 1+600-len(uncertified))
	}
	for _, certificate := range uncertified {
		if height := n.orderedAt[certificate.Header]; height != 0 {
			t.Errorf("an uncertified batch was ordered at height %d", height)
		}
		if view, isProposed := views[certificate.Header]; isProposed {
			failedViews[view] = true
		}
	}
	if len(failedViews) != 1 {
		t.Errorf("views %v had an uncertified batch, expected one view", failedViews)
	}
}

// certifyForMinority sends 600 announcements and certificates to two nodes, and returns the views that then fail.
func (n *network) certifyForMinority() map[uint64]bool {
	failedViews, minority := map[uint64]bool{}, n.committee.ListIDs(peer.Consensus)[:2]
	n.AddObserver(func(_, _ peer.ID, message node.Message) {
		if proposal, isProposal := message.(*simplex.Proposal); isProposal {
			failedViews[proposal.Block.Header.View] = true
		}
	})
	for range 600 {
		certificate := n.makeCertificate(n.tipHeight + protocol.MaxBatchLifetime/2)
		env := n.collectors[certificate.Header.Author].Env()
		env.Send(&protocol.BatchAnnouncement{Header: certificate.Header}, minority...)
		n.After(certificationDelay, func() { env.Send(&protocol.CertificateNotice{Certificate: certificate}, minority...) })
		n.RunFor(10 * time.Millisecond)
	}
	n.RunFor(2 * time.Second)
	// A proposal on top of the failed one is replaced within its view, which does not fail.
	for _, block := range n.blocks {
		delete(failedViews, block.Header.View)
	}
	// If the leader has the next view too, the same Nullify message skips that one.
	schedule := simplex.NewLeaderSchedule(n.committee)
	maps.DeleteFunc(failedViews, func(view uint64, _ bool) bool {
		return view > n.blocks[n.tipHeight].Header.View || failedViews[view-1] && schedule.GetLeader(view-1) == schedule.GetLeader(view)
	})
	return failedViews
}

// The leaders that get every certificate never wait for one, but their proposals lack a quorum.
func TestCertificatesForAMinorityFailOneViewIfRequestsAreLost(t *testing.T) {
	forEachSeed(t, 2, func(t *testing.T, seed uint64) {
		n := newNetwork(t, seed, networkOptions{size: makeSize(4)})
		n.requireProgress()
		n.SetFilter(func(_, _ peer.ID, message node.Message) bool {
			_, isRequest := message.(*protocol.CertificateRequest)
			return !isRequest
		})
		if failedViews := n.certifyForMinority(); len(failedViews) != 1 {
			t.Errorf("views %v have a proposal and no block, expected one view", failedViews)
		}
	})
}

func TestCertificatesForAMinorityAreFetchedAndPauseAnticipation(t *testing.T) {
	forEachSeed(t, 2, func(t *testing.T, seed uint64) {
		n := newNetwork(t, seed, networkOptions{size: makeSize(4)})
		n.requireProgress()
		var requestTimes []time.Time
		n.AddObserver(func(_, _ peer.ID, message node.Message) {
			if _, isRequest := message.(*protocol.CertificateRequest); isRequest {
				requestTimes = append(requestTimes, n.Now())
			}
		})
		require.Empty(t, n.certifyForMinority(), "views with a proposal and no block")
		require.NotEmpty(t, requestTimes)
		require.WithinDuration(t, requestTimes[0], requestTimes[len(requestTimes)-1], time.Second, "first and last CertificateRequest")
	})
}
