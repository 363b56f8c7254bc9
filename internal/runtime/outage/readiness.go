package outage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire/bitmap"
)

// sharedProbe runs one probe at a time. Callers share a result only if its probe began after their call.
type sharedProbe struct {
	startCount atomic.Uint64
	mutex      sync.Mutex
	err        error
}

func (s *sharedProbe) runProbe(probe func() error) error {
	startCount := s.startCount.Load()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.startCount.CompareAndSwap(startCount, startCount+1) {
		s.err = probe()
	}
	return s.err
}

// ProbeReady returns an error while it is not safe to stop or empty this node (I15): a stage waits for its role, the epoch
// may be ending, or f other nodes of the role are convicted or do not serve. It asks those nodes themselves, after the
// call has begun.
func (m *Monitor) ProbeReady(ctx context.Context) error {
	if err := m.checkStalls(); err != nil || m.config.Role == peer.Gateway {
		return err
	}
	return m.peerProbe.runProbe(func() error {
		p := m.makeProber()
		if protocol.FindKey(p.committee.GetMembers(m.config.Role), m.config.NodeKey) < 0 {
			return fmt.Errorf("this node is not a member in epoch %d", p.committee.Epoch)
		}
		// Other callers may share the result, and queryTimeout bounds each query.
		ctx := context.WithoutCancel(ctx)
		convicted, endingCount, continuingCount := p.pollChainState(ctx)
		if endingCount > p.committee.GetFaultBound(peer.Consensus) {
			return fmt.Errorf("epoch %d is ending, and its change was checked with this node running: "+
				"if this lasts, a consensus node may have lost its approval, which remint membership show lists", p.committee.Epoch)
		}
		absent := p.listAbsentPeers(ctx, m.config.Role, m.listPeers(p.committee), convicted[m.config.Role])
		if m.config.GetCommittee().Epoch != p.committee.Epoch {
			return fmt.Errorf("epoch %d has just ended", p.committee.Epoch)
		}
		err := m.checkAbsentPeers(p.committee, absent)
		if err == nil && continuingCount < p.committee.GetQuorum() {
			return fmt.Errorf("epoch %d may be ending: %d consensus nodes have answered that they have not voted for a change, expected %d",
				p.committee.Epoch, continuingCount, p.committee.GetQuorum())
		}
		return err
	})
}

// CheckReady is ProbeReady by the last periodic diagnosis. It sends no query.
func (m *Monitor) CheckReady() error {
	current, committee := m.published.Load(), m.config.GetCommittee()
	if err := m.checkStalls(); err != nil || m.config.Role == peer.Gateway || current.Epoch != committee.Epoch {
		return err
	}
	return m.checkAbsentPeers(committee, slices.DeleteFunc(m.listPeers(committee), func(id peer.ID) bool {
		return current.Absent == nil || !current.Absent[id.Role].Has(id.Index)
	}))
}

func (m *Monitor) checkStalls() error {
	for _, stall := range m.published.Load().stalls {
		if stall.Role == m.config.Role {
			return errors.New(stall.Message)
		}
	}
	return nil
}

// listPeers returns the other members of this node's role.
func (m *Monitor) listPeers(committee *protocol.Committee) []peer.ID {
	members := committee.GetMembers(m.config.Role)
	return slices.DeleteFunc(committee.ListIDs(m.config.Role), func(id peer.ID) bool { return members[id.Index].NodeKey == m.config.NodeKey })
}

func (m *Monitor) checkAbsentPeers(committee *protocol.Committee, absent []peer.ID) error {
	if len(absent) <= getToleratedPeerCount(committee, m.config.Role) {
		return nil
	}
	return fmt.Errorf("stopping another %s node would exceed f=%d, because these are absent: %v",
		m.config.Role, committee.GetFaultBound(m.config.Role), absent[:min(len(absent), maxLoggedNodes)])
}

// getToleratedPeerCount returns the number of other nodes of role that may be absent while one is ready.
func getToleratedPeerCount(committee *protocol.Committee, role peer.Role) int {
	return max(committee.GetFaultBound(role)-1, 0)
}

// listAbsentPeers returns those of peers that are convicted or have not confirmed that they serve. It stops asking once
// the result is tolerated.
func (p prober) listAbsentPeers(ctx context.Context, role peer.Role, peers []peer.ID, convicted bitmap.Bitmap) (absent []peer.ID) {
	requiredCount := len(peers) - getToleratedPeerCount(p.committee, role)
	absent = slices.DeleteFunc(slices.Clone(peers), func(id peer.ID) bool { return !convicted.Has(id.Index) })
	peers = slices.DeleteFunc(slices.Clone(peers), func(id peer.ID) bool { return convicted.Has(id.Index) })
	for offset, status := range fetchUntil(ctx, peers, p.fetchServingStatus, (*ServingStatus).isServing, requiredCount) {
		if !status.isServing() {
			absent = append(absent, peers[offset])
		}
	}
	slices.SortFunc(absent, func(a, b peer.ID) int { return a.Index - b.Index })
	return absent
}

// pollChainState returns the convictions that more than f consensus nodes report, the number of those that report that the
// epoch is ending or over, and the number of the other answers. It waits for a quorum of nodes that follow the chain and have not
// voted to end the epoch: those include f+1 honest ones, so the others cannot have decided that.
func (p prober) pollChainState(ctx context.Context) (convicted *Absences, endingCount, continuingCount int) {
	isCurrent := func(answer *report) bool { return answer != nil && answer.Absent != nil && !answer.IsEnding }
	var claims []*Absences
	for _, answer := range fetchUntil(ctx, p.committee.ListIDs(peer.Consensus), p.fetchReport, isCurrent, p.committee.GetQuorum()) {
		if answer == nil {
			continue
		}
		if claims = append(claims, answer.Convicted); answer.IsEnding || answer.Epoch > p.committee.Epoch {
			endingCount++
		}
	}
	return computeAgreedAbsences(p.committee, claims), endingCount, len(claims) - endingCount
}
