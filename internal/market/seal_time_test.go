package market_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/market"
	p "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/droptraffic"
)

// makeSeal returns a valid seal. Unless the ledger's block at height has timeMs, it is that of a clone.
func (l *packLedger) makeSeal(height, timeMs uint64) *p.Seal {
	return new(droptraffic.SealResult(l.Committee, &p.ResultHeader{Height: height, TimeMs: timeMs}))
}

func TestSealOfACloneDecidesNoPack(t *testing.T) {
	l := newPackLedger(t)
	l.createPacks(4, 100)
	l.TimeMs = nowMs - 1
	cloned := client.RevealPacks(packDrop, l.makeSeal(l.Height, l.TimeMs-1))
	l.execute(market.CodeWrongSeal, buyer, cloned)
	l.execute(market.CodeWrongSeal, buyer, client.RevealPacks(packDrop, l.makeSeal(l.Height, 0)))
	height := l.openRound(2)
	l.execute(market.CodeWrongSeal, buyer, cloned)

	own := l.makeSeal(height, l.TimeMs)
	l.TimeMs++
	l.execute(p.CodeNone, seller, client.RevealPacks(packDrop, own))
	require.Equal(t, market.ComputeSeed(packDrop, own), droptraffic.ReadRound(l.Values, packDrop, height).Seed)
}

func TestSealOfACloneDrawsNoRaffle(t *testing.T) {
	const raffle, endTimeMs = 20, nowMs - 1
	for _, closeRules := range []p.RulesVersion{p.Rules5, p.Rules6} {
		l := newPackLedger(t)
		l.TimeMs, l.Parameters.RulesVersion = endTimeMs-1, closeRules
		l.execute(p.CodeNone, creator, market.Operation{Kind: market.CreateRaffle, Drop: raffle, Supply: 1, EndTimeMs: endTimeMs})
		l.TimeMs = endTimeMs
		l.execute(p.CodeNone, seller, client.CloseRaffle(raffle))
		own, cloned := l.makeSeal(l.Height, endTimeMs), l.makeSeal(l.Height, endTimeMs+1)
		l.Height, l.TimeMs, l.Parameters.RulesVersion = l.Height+1, endTimeMs+1, p.Rules6
		if closeRules == p.Rules6 {
			l.execute(market.CodeWrongSeal, buyer, client.DrawRaffle(raffle, cloned))
		}
		l.execute(p.CodeNone, seller, client.DrawRaffle(raffle, own))
	}
}
