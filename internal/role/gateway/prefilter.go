package gateway

import (
	"context"
	"time"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
)

// prefilter answers, outside the loop and without a signature check, the transactions of an address
// that has exhausted its unpaid budget. They then take no admission slot and do not delay screening.
// It returns the indexes of the transactions that remain to be submitted, and passes the updates of
// the others to deliver, possibly later.
func (s *service) prefilter(ctx context.Context, client string, transactions []protocol.RawTransaction, deliver func([]Update)) (remaining []int, err error) {
	g := s.gateway
	verdicts, finder := make([]verdict, len(transactions)), &proofFinder{ledger: &g.sealedLedger}
	err = s.runWork(ctx, client, stateWork, func() error {
		parsed := make([]contract.DeclaredTransaction, len(transactions))
		for index, raw := range transactions {
			parsed[index].ParseRaw(g.screener.application, g.committee.ChainID, raw)
		}
		finder.height = g.screener.checkAgainstState(parsed, verdicts)
		return nil
	})
	if err != nil {
		return nil, err
	}
	var refusals []Update
	var repeated []int
	limits, now := g.clients.getClientLimits(client), g.env.Now()
	conditionalCount := int(limits.conditional.TokensAt(now)) + int(limits.priorityTokenCount.Load())
	for index, v := range verdicts {
		switch {
		case v.code == protocol.CodeNone:
			remaining = append(remaining, index)
			continue
		case v.isConditional() && conditionalCount > 0:
			conditionalCount--
			remaining = append(remaining, index)
			continue
		case v.isNonceUsed:
			repeated = append(repeated, index)
		default:
			refusal := v.makeRefusal()
			refusal.Index = index
			refusals = append(refusals, refusal)
		}
		chargeBudget(limits.unpaid, now)
	}
	g.metrics.submitted.Add(float64(len(transactions) - len(remaining)))
	g.responder.deliverDirectly(deliver, refusals...)
	if len(repeated) > 0 {
		go s.answerRepeated(ctx, client, finder, verdicts, repeated, deliver)
	}
	return remaining, nil
}

// answerRepeated looks up the first receipts of the transactions at indexes, until ctx ends.
func (s *service) answerRepeated(ctx context.Context, client string, finder *proofFinder, verdicts []verdict, indexes []int, deliver func([]Update)) {
	for _, index := range indexes {
		update := Update{Refusal: verdicts[index].code.String()}
		if s.runWork(ctx, client, archiveWork, func() error {
			if first := finder.findFirstAnswer(verdicts[index].id); first != nil {
				update = *first
			}
			return nil
		}) != nil {
			return
		}
		update.Index = index
		s.gateway.responder.deliverDirectly(deliver, update)
	}
}

// needsPrefilter reports whether client has exhausted its unpaid budget. It is safe for concurrent use.
func (s *service) needsPrefilter(client string, now time.Time) bool {
	return s.gateway.checkCaughtUp() == nil && s.gateway.clients.getClientLimits(client).unpaid.TokensAt(now) < 0
}
