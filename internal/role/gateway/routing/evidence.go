package routing

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
)

// suspicion describes the request that a retry replaces. It is zero for a first attempt.
type suspicion struct {
	sentAt      time.Time
	isCertified bool
}

// evidence is what shows that an author has not failed along with another. The strongest comes first.
type evidence int

const (
	orderedLater evidence = iota
	certifiedLater
	isIdle
	noEvidence
	// missedProbe is evidence of the opposite.
	missedProbe
)

// probeCandidates is called while a request is about to be late. Authors share machines and fail together, and a probe takes
// only a round trip, so the others need not each be found by the timeout of a request.
func (p *authorPool) probeCandidates() {
	for _, a := range p.candidates {
		if a.isAccepting && !a.isProbeOpen && p.env.Now().Sub(a.probedAt).Abs() >= timeoutMargin {
			a.probedAt, a.isProbeOpen = p.env.Now(), true
			p.env.Send(&protocol.SubmitRequest{}, a.id)
		}
	}
}

// getEvidence rates a for a request. If the failed request had a reply, replies and their absence prove nothing.
func (p *authorPool) getEvidence(a *author, cause suspicion) evidence {
	switch {
	case a.isProbeOpen && p.env.Now().Sub(a.probedAt) > a.roundTrip+roundTripStep:
		return missedProbe
	case cause.sentAt.IsZero() || a.lastOrderedSentAt.After(cause.sentAt):
		return orderedLater
	case cause.isCertified:
		return noEvidence
	case a.lastCertifiedSentAt.After(cause.sentAt):
		return certifiedLater
	// A distant author shares no machine with the nearest ones, so it is tried before those.
	case p.certification.CountOutstanding(a) == 0 && (p.isDistant(a) || !slices.ContainsFunc(p.candidates, p.isDistantAndResponsive)):
		return isIdle
	}
	return noEvidence
}

func (p *authorPool) isDistant(a *author) bool {
	return a.roundTrip/roundTripStep > p.candidates[0].roundTrip/roundTripStep
}

func (p *authorPool) isDistantAndResponsive(a *author) bool {
	return p.isDistant(a) && a.isResponsive()
}

// canHedge reports whether any usable author has evidence against a general delay.
func (p *authorPool) canHedge(cause suspicion) bool {
	a := p.pickAuthor(cause)
	return a != nil && p.getEvidence(a, cause) < noEvidence
}
