package upstream

import (
	"cmp"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/selector"
)

const (
	// maxActiveCount upstreams are used at once, so that the failure of one delays no seal.
	maxActiveCount = 2
	probeInterval  = 250 * time.Millisecond
	// An upstream is silent after maxUnansweredCount probes. A timeout would also count a pause of this process.
	maxUnansweredCount = 4
	// roundTripStep is the difference in round trip within which followers spread at random.
	roundTripStep = 20 * time.Millisecond
	// An upstream that has withheld or delayed data is ejected for this long.
	minEjection, maxEjection = 4 * time.Second, 256 * time.Second
)

// candidate is a configured upstream.
type candidate struct {
	id peer.ID
	// path is that of its last announcement, since which it has got unansweredCount probes.
	path            []uint64
	unansweredCount int
}

// Set chooses among a gateway's upstreams and the members. It outlives epochs, and may be used only from the loop.
// A nil Set has no upstream.
type Set struct {
	env node.Env
	// selfID names this process in paths.
	selfID     uint64
	candidates []*candidate
	// active holds the upstreams in use, with the shortest path first.
	active    []*candidate
	ejections *selector.Selector[peer.ID]
	onChange  func()

	depthGauge prometheus.Gauge
}

// NewSet returns a Set of the gateways with ids, which may be none, and which needs FollowEpoch.
func NewSet(env node.Env, ids []peer.ID) *Set {
	s := &Set{
		env: env, selfID: env.Random().Uint64(),
		ejections: selector.New(selector.Config[peer.ID]{MinEjection: minEjection, MaxEjection: maxEjection}),
	}
	for _, index := range env.Random().Perm(len(ids)) {
		s.candidates = append(s.candidates, &candidate{id: ids[index], path: []uint64{0}})
	}
	s.active = s.selectActive()
	return s
}

// FollowEpoch continues in env. onChange is called after each change of ListActive. The upstreams are presumed to work until
// they could have answered, so that a start or a change of epoch sends no follower to the members.
func (s *Set) FollowEpoch(env node.Env, committee *protocol.Committee, getProgress func() Progress, onChange func()) {
	s.env, s.onChange = env, onChange
	for _, c := range s.candidates {
		c.unansweredCount = -maxUnansweredCount
	}
	node.Handle(env, func(sender peer.ID, _ *probe) {
		reply := &announcement{}
		if getProgress().IsReady {
			reply.Path = s.getPath()
		}
		env.Send(reply, sender)
	}, peer.Gateway)
	if len(s.candidates) == 0 {
		return
	}
	s.depthGauge = node.NewGauge(env, "remint_gateway_upstream_depth", "Gateways between this one and the members, which is 0 while it uses no upstream.")
	node.Handle(env, s.handleAnnouncement, peer.Gateway)
	sendProbes := func() {
		env.Send(&probe{}, s.ListConfigured()...)
		for _, c := range s.candidates {
			c.unansweredCount++
		}
		s.updateActive()
	}
	env.Connect(s.ListConfigured()...)
	env.After(0, sendProbes)
	node.Repeat(env, probeInterval, sendProbes)
	startWatchdog(s, committee, getProgress)
}

// ListConfigured returns all upstreams.
func (s *Set) ListConfigured() []peer.ID {
	if s == nil {
		return nil
	}
	return listIDs(s.candidates)
}

// ListActive returns the upstreams in use, or nil while the gateway follows the members.
func (s *Set) ListActive() []peer.ID {
	if s == nil {
		return nil
	}
	return listIDs(s.active)
}

// IsActive reports whether ListActive has id.
func (s *Set) IsActive(id peer.ID) bool { return slices.Contains(s.ListActive(), id) }

func listIDs(candidates []*candidate) (ids []peer.ID) {
	for _, c := range candidates {
		ids = append(ids, c.id)
	}
	return ids
}

// getPath returns the path to announce. In a cycle, it ends before the gateway's own ID would repeat.
func (s *Set) getPath() []uint64 {
	if len(s.active) == 0 {
		return []uint64{s.selfID}
	}
	return append([]uint64{s.selfID}, s.cutPath(s.active[0])...)
}

func (s *Set) cutPath(c *candidate) []uint64 {
	if index := slices.Index(c.path, s.selfID); index >= 0 {
		return c.path[:index]
	}
	return c.path
}

func (s *Set) handleAnnouncement(sender peer.ID, message *announcement) {
	if index := slices.Index(s.ListConfigured(), sender); index >= 0 {
		s.candidates[index].path, s.candidates[index].unansweredCount = message.Path, 0
		s.updateActive()
	}
}

func (s *Set) isAvailable(c *candidate) bool {
	return len(c.path) > 0 && len(c.path) < maxPathLength && c.unansweredCount <= maxUnansweredCount && !s.ejections.IsEjected(s.env.Now(), c.id)
}

// selectActive ranks the upstreams by the length of their paths and then by distance. Among equals, it keeps those in use.
func (s *Set) selectActive() []*candidate {
	ranked := slices.DeleteFunc(slices.Clone(s.candidates), func(c *candidate) bool { return !s.isAvailable(c) || slices.Contains(c.path, s.selfID) })
	if len(ranked) == 0 && len(s.active) > 0 && s.isAvailable(s.active[0]) {
		if cycle := s.cutPath(s.active[0]); len(cycle) > 0 && slices.Min(cycle) < s.selfID {
			return s.active[:1]
		}
	}
	getDistance := func(c *candidate) time.Duration {
		distance := s.env.GetLink(c.id).RoundTrip / roundTripStep * 2
		if !slices.Contains(s.active, c) {
			distance++
		}
		return distance
	}
	slices.SortStableFunc(ranked, func(a, b *candidate) int {
		return cmp.Or(cmp.Compare(len(a.path), len(b.path)), cmp.Compare(getDistance(a), getDistance(b)))
	})
	return ranked[:min(len(ranked), maxActiveCount)]
}

func (s *Set) updateActive() {
	previous := s.ListActive()
	s.active = s.selectActive()
	s.depthGauge.Set(float64(len(s.getPath()) - 1))
	if slices.Equal(previous, s.ListActive()) {
		return
	}
	if len(s.active) == 0 {
		s.env.Logger().Warn("following the members, because no upstream is current and delivering")
	} else if len(previous) == 0 {
		s.env.Logger().Info("following upstreams again")
	}
	s.onChange()
}

// ejectActive ejects all upstreams in use, any of which could have delivered.
func (s *Set) ejectActive(reason string) {
	for _, c := range s.active {
		s.env.Logger().Warn("ejecting an upstream", "upstream", c.id.String(), "reason", reason)
		s.ejections.Eject(s.env.Now(), c.id)
	}
	s.updateActive()
}
