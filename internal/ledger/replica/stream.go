package replica

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/selector"
)

const (
	streamRenewalInterval = streamLease / 3
	// A source that misses a height is ejected for this long.
	minStreamEjection, maxStreamEjection = 4 * time.Second, 32 * time.Second
	// streamJitter spreads the gateways of a site over its executors.
	streamJitter = 5 * time.Millisecond
	// signerPreference ranks the signers of the missed result first, however far: the executors of a site often lag together, and
	// a push from any site precedes the seal.
	signerPreference = time.Second
	// rampUpRoundTrips covers the request for a lease, and the slow start of an idle connection.
	rampUpRoundTrips = 4
)

// stream keeps a lease on one source, which pushes each block before its seal.
//
// The first sealed height that the source has not pushed ejects it. The nearest signer of that result then pushes all heights from that one on,
// and the window pulls that height from a third. At most f sources are faulty, so more ejections at once mean that the gateway's own link
// or all executors are overloaded. Pushes would then arrive late and be pulled as well, so no lease is taken until an ejection ends,
// nor while a pull is late.
type stream struct {
	window    *window
	ejections *selector.Selector[peer.ID]
	// source is the peer whose pushes are accepted, or nil. It stays after the cancellation of its lease.
	source   *peer.ID
	isLeased bool
	// The source must have pushed each height from firstHeight on whose seal arrives after dueAt.
	firstHeight      uint64
	dueAt, renewedAt time.Time
}

func newStream(w *window) *stream {
	return &stream{window: w, ejections: selector.New(selector.Config[peer.ID]{MinEjection: minStreamEjection, MaxEjection: maxStreamEjection})}
}

// maintainLease renews the lease, or takes one for the heights from nextHeight on. It cancels the lease if isLagging.
func (s *stream) maintainLease(nextHeight uint64, isLagging bool) {
	if s.isLeased && (isLagging || !s.isUsable(*s.source)) {
		s.cancelLease()
	}
	if env := s.window.env; !s.isLeased && !isLagging {
		s.takeLease(nextHeight, nil)
	} else if s.isLeased && env.Now().Sub(s.renewedAt).Abs() >= streamRenewalInterval {
		s.renewedAt = env.Now()
		env.Send(&StreamRequest{FromHeight: nextHeight}, *s.source)
	}
}

// recordMiss notes that a part of the sealed height of missed must be pulled.
func (s *stream) recordMiss(missed *slot) {
	approved := &missed.record.Approved
	if height := approved.Result.Header.Height; s.isLeased && height >= s.firstHeight && !missed.recordedAt.Before(s.dueAt) {
		s.ejections.Eject(s.window.env.Now(), *s.source)
		s.cancelLease()
		s.takeLease(height, approved.Executors)
	}
}

func (s *stream) isUsable(id peer.ID) bool {
	w := s.window
	return slices.Contains(w.sources.listPeers(), id) && w.env.GetLink(id).Up && !w.fetcher.IsBanned(fetch.Part, id)
}

func (s *stream) isEjected(id peer.ID) bool { return s.ejections.IsEjected(s.window.env.Now(), id) }

// isOverloaded reports whether more sources are ejected than may be faulty, so that their ejections say nothing about them.
func (s *stream) isOverloaded() bool {
	ejected := slices.DeleteFunc(s.window.sources.listPeers(), func(id peer.ID) bool { return !s.isEjected(id) })
	return len(ejected) > s.window.committee.GetFaultBound(peer.Executor)
}

// listLastResorts returns the peers that a pull should avoid: those that have missed a height, and the one that is pushing.
func (s *stream) listLastResorts() []peer.ID {
	if s.isOverloaded() {
		return nil
	}
	return slices.DeleteFunc(s.window.sources.listPeers(), func(id peer.ID) bool {
		return !s.isEjected(id) && (!s.isLeased || id != *s.source)
	})
}

func (s *stream) cancelLease() {
	s.isLeased = false
	s.window.env.Send(&StreamRequest{}, *s.source)
}

// takeLease prefers signers, which are an unverified hint.
func (s *stream) takeLease(firstHeight uint64, signers []protocol.NodeSignature) {
	w := s.window
	if s.isOverloaded() {
		return
	}
	var next *peer.ID
	var nextCost time.Duration
	for _, id := range w.sources.listPeers() {
		if !s.isUsable(id) || s.isEjected(id) {
			continue
		}
		cost := w.env.GetLink(id).RoundTrip + time.Duration(w.env.Random().Int64N(int64(streamJitter)))
		if !slices.ContainsFunc(signers, func(signer protocol.NodeSignature) bool {
			return id == peer.ID{Role: peer.Executor, Index: signer.Index}
		}) {
			cost += signerPreference
		}
		if !w.fetcher.IsResponsive(id) {
			cost += maxStreamEjection
		}
		if next == nil || cost < nextCost {
			next, nextCost = &id, cost
		}
	}
	if next == nil {
		return
	}
	roundTrip := w.env.GetLink(*next).RoundTrip
	if w.getPullAge() > partTimeout+roundTrip {
		return
	}
	// The previous source may have filled the buffer with results that will not be sealed.
	w.dropUnsealedParts()
	s.source, s.isLeased, s.firstHeight, s.renewedAt = next, true, firstHeight, w.env.Now()
	s.dueAt = s.renewedAt.Add(partTimeout + rampUpRoundTrips*roundTrip)
	w.env.Send(&StreamRequest{FromHeight: firstHeight}, *next)
}

// handlePush passes the parts of the source to the window.
func (s *stream) handlePush(sender peer.ID, message *BlockPart) {
	if !s.isLeased || sender != *s.source {
		// The cancellation may have been lost.
		s.window.env.Send(&StreamRequest{}, sender)
	}
	if s.source != nil && sender == *s.source {
		s.window.addPushedPart(sender, message)
	}
}
