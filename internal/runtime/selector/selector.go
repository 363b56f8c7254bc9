package selector

import (
	"cmp"
	"slices"
	"time"
)

// The gains of the average and of the mean deviation, and the deviation's factor in a timeout, are those of
// TCP's retransmission timer (RFC 6298).
const (
	latencyGainDivisor   = 8
	deviationGainDivisor = 4
	deviationFactor      = 4
)

// Config configures a Selector.
type Config[P comparable] struct {
	// The first ejection lasts MinEjection, and each further one twice as long, up to MaxEjection. The doubling
	// starts again once the peer has been readmitted for MaxEjection. A success does not reset it, so a peer
	// gains nothing by alternating.
	MinEjection, MaxEjection time.Duration
	// EjectionFactor, if not 0, replaces the factor of 2 between consecutive ejections.
	EjectionFactor int
	// GetJitter, if not nil, returns a fraction that is added to each ejection of a peer but the first, also beyond
	// MaxEjection. Peers that keep failing together then return one by one.
	GetJitter func(P) float64
	// LatencyLifetime is how long an average outlives its last sample. A peer that lost all its traffic for
	// being slow is thus tried again. 0 keeps averages forever.
	LatencyLifetime time.Duration
	// EstimateLatency returns the latency of a peer without an average, such as its round trip. If it is nil,
	// that latency is 0, so every peer is tried.
	EstimateLatency func(P) time.Duration
}

type peerState struct {
	latency, deviation time.Duration
	// sampledAt is the time of the last sample, or zero.
	sampledAt        time.Time
	outstandingCount int
	// ejection is the length of the last ejection, which began at ejectedAt.
	ejection  time.Duration
	ejectedAt time.Time
}

// Selector tracks peers of type P. It keeps an entry for each peer that it was told about, until Forget.
type Selector[P comparable] struct {
	config Config[P]
	peers  map[P]peerState
}

// New returns a Selector that knows no peer.
func New[P comparable](config Config[P]) *Selector[P] {
	return &Selector[P]{config: config, peers: map[P]peerState{}}
}

// Pick returns the first of candidates in the order of Rank. It returns an ejected peer only if all are
// ejected, and false only if candidates is empty.
func (s *Selector[P]) Pick(now time.Time, candidates []P) (best P, found bool) {
	if len(candidates) == 0 {
		return best, false
	}
	return slices.MinFunc(candidates, func(a, b P) int { return s.comparePeers(now, a, b) }), true
}

// Rank sorts candidates by cost, which is the latency times one more than the outstanding requests. A peer that
// stops answering thus loses its traffic before any timeout. Ejected peers come last, by the end of their
// ejection. Equal peers keep their order, which is therefore the caller's preference.
func (s *Selector[P]) Rank(now time.Time, candidates []P) {
	slices.SortStableFunc(candidates, func(a, b P) int { return s.comparePeers(now, a, b) })
}

func (s *Selector[P]) comparePeers(now time.Time, a, b P) int {
	countA, countB := s.CountOutstanding(a), s.CountOutstanding(b)
	return cmp.Or(
		cmp.Compare(s.GetRemainingEjection(now, a), s.GetRemainingEjection(now, b)),
		cmp.Compare(s.GetLatency(now, a)*time.Duration(countA+1), s.GetLatency(now, b)*time.Duration(countB+1)),
		cmp.Compare(countA, countB),
	)
}

// StartRequest counts one more outstanding request to peer.
func (s *Selector[P]) StartRequest(peer P) { s.addOutstanding(peer, 1) }

// FinishRequest ends one StartRequest, whether the request was answered, failed or was abandoned.
func (s *Selector[P]) FinishRequest(peer P) { s.addOutstanding(peer, -1) }

func (s *Selector[P]) addOutstanding(peer P, change int) {
	state := s.peers[peer]
	state.outstandingCount = max(state.outstandingCount+change, 0)
	s.peers[peer] = state
}

// CountOutstanding returns the number of requests to peer that have started and not finished.
func (s *Selector[P]) CountOutstanding(peer P) int { return s.peers[peer].outstandingCount }

// RecordLatency adds a sample to the average of peer. Record late answers too, so that timeouts grow when all
// peers become slower.
func (s *Selector[P]) RecordLatency(now time.Time, peer P, latency time.Duration) {
	latency = max(latency, 0)
	state := s.peers[peer]
	if s.hasAverage(now, &state) {
		state.deviation += ((latency - state.latency).Abs() - state.deviation) / deviationGainDivisor
		state.latency += (latency - state.latency) / latencyGainDivisor
	} else {
		state.latency, state.deviation = latency, 0
	}
	state.sampledAt = now
	s.peers[peer] = state
}

func (s *Selector[P]) hasAverage(now time.Time, state *peerState) bool {
	if state.sampledAt.IsZero() {
		return false
	}
	return s.config.LatencyLifetime == 0 || now.Sub(state.sampledAt).Abs() < s.config.LatencyLifetime
}

// GetLatency returns the average latency of peer, or Config.EstimateLatency if it has none.
func (s *Selector[P]) GetLatency(now time.Time, peer P) time.Duration {
	state := s.peers[peer]
	switch {
	case s.hasAverage(now, &state):
		return state.latency
	case s.config.EstimateLatency != nil:
		return s.config.EstimateLatency(peer)
	}
	return 0
}

// GetTimeout returns the time after which a request to peer is late: its latency plus four mean deviations, or
// plus minMargin if that is more. A faulty peer can lengthen its own timeout, but only by falling in rank.
func (s *Selector[P]) GetTimeout(now time.Time, peer P, minMargin time.Duration) time.Duration {
	state := s.peers[peer]
	margin := minMargin
	if s.hasAverage(now, &state) {
		margin = max(margin, deviationFactor*state.deviation)
	}
	return s.GetLatency(now, peer) + margin
}

// Eject ranks peer last for a time. It does nothing while peer is ejected, so requests that fail together count once.
func (s *Selector[P]) Eject(now time.Time, peer P) {
	if s.IsEjected(now, peer) {
		return
	}
	state := s.peers[peer]
	if now.Sub(state.ejectedAt).Abs()-state.ejection >= s.config.MaxEjection {
		state.ejection = 0
	}
	state.ejection *= time.Duration(cmp.Or(s.config.EjectionFactor, 2))
	state.ejection = min(state.ejection, s.config.MaxEjection)
	if s.config.GetJitter != nil {
		state.ejection += time.Duration(s.config.GetJitter(peer) * float64(state.ejection))
	}
	state.ejection = max(state.ejection, s.config.MinEjection)
	state.ejectedAt = now
	s.peers[peer] = state
}

// IsEjected reports whether the last ejection of peer still lasts.
func (s *Selector[P]) IsEjected(now time.Time, peer P) bool {
	return s.GetRemainingEjection(now, peer) > 0
}

// GetRemainingEjection returns the time until peer is readmitted, or 0. A clock that is set back extends an
// ejection to at most twice its length.
func (s *Selector[P]) GetRemainingEjection(now time.Time, peer P) time.Duration {
	state := s.peers[peer]
	return max(state.ejection-now.Sub(state.ejectedAt).Abs(), 0)
}

// Forget deletes all that is known of peer, its outstanding requests included.
func (s *Selector[P]) Forget(peer P) { delete(s.peers, peer) }
