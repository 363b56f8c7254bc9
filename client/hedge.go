package client

import (
	"slices"
	"time"
)

// A gateway that censors reports the same progress as an honest one on a busy ledger, and copies make a
// busy ledger slower. So an overdue stream first sends only one of its transactions elsewhere, as a trial.
const (
	// trialDelayFactor is the wait before the first trial of a stream, in units of Config.HedgeDelay.
	trialDelayFactor     = 2
	trialHedgesPerSecond = 20
	trialHedgeBurst      = 20
)

// hedger is the fallback of one Submit stream against censorship. Its times are those of a streamMonitor.
type hedger struct {
	gateway *gateway
	// withheldCount is that of the gateway when the stream began.
	withheldCount int64
	// trial is the submission of the latest trial, or nil, and nextTrialTime the earliest time of another.
	trial         *submission
	nextTrialTime time.Duration
	// sealedTime is when the trial was first seen with a receipt, or 0.
	sealedTime time.Duration
}

func newHedger(g *gateway) hedger {
	return hedger{gateway: g, withheldCount: g.withheldCount.Load(), nextTrialTime: trialDelayFactor * g.client.config.HedgeDelay}
}

// hedgeOverdue sends copies of some of pending, the submissions that the stream has not answered. It
// returns errWithheld if the gateway has been caught withholding an outcome.
func (h *hedger) hedgeOverdue(now time.Duration, pending []*submission) error {
	c := h.gateway.client
	switch {
	case now >= trialDelayFactor*c.config.HedgeDelay && h.gateway.withheldCount.Load() > h.withheldCount:
		return errWithheld
	case h.isTrialSealed() && h.sealedTime == 0:
		h.sealedTime = now
	case h.isTrialSealed() && now-h.sealedTime < c.config.HedgeDelay:
	case h.isTrialWithheld(pending):
		h.gateway.withheldCount.Add(1)
		return errWithheld
	case h.isTrialSealed():
		// The others were sent with the trial, so the ledger's queue no longer explains their delay.
		h.trial, h.sealedTime = nil, 0
		h.postponeTrial(now)
		for _, s := range pending {
			if s.isOpen() {
				s.hedge()
			}
		}
	case now >= h.nextTrialTime:
		if index := slices.IndexFunc(pending, (*submission).isOpen); index >= 0 && c.trialBudget.Allow() {
			h.trial = pending[index]
			h.postponeTrial(now)
			if len(c.gateways) == 1 {
				h.gateway.getConnection().reconnect()
			}
			h.trial.hedge()
		}
	}
	return nil
}

func (h *hedger) postponeTrial(now time.Duration) {
	h.nextTrialTime = now + min(now, maxIntervalFactor*h.gateway.client.config.HedgeDelay)
}

func (h *hedger) isTrialSealed() bool { return h.trial != nil && h.trial.isExecuted.Load() }

// isTrialWithheld reports whether only another stream has supplied the outcome of the trial.
func (h *hedger) isTrialWithheld(pending []*submission) bool {
	return h.isTrialSealed() && slices.Contains(pending, h.trial)
}

// isOpen reports whether s, which may be nil, needs an answer.
func (s *submission) isOpen() bool { return s != nil && !s.isDone.Load() }

// hedge sends another copy, to a gateway that has none. A sole URL may balance several gateways, so it
// gets up to maxFailedRounds copies.
func (s *submission) hedge() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	excluded := s.active
	if len(s.client.gateways) == 1 && s.openCopyCount < maxFailedRounds {
		excluded = 0
	}
	s.isHedged = true
	s.startAttemptOutside(excluded)
}
