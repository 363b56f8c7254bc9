package storefront

import (
	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/market"
)

// decodePackAnswer is DecodeAnswer for an existing pack, opening or round.
func decodePackAnswer(query *remintv1.Query, records [][]byte) (*remintv1.Answer, error) {
	switch {
	case query.GetOpening() != nil:
		opening, err := market.DecodeOpening(records[0])
		return &remintv1.Answer{Value: &remintv1.Answer_Opening{Opening: &remintv1.Opening{
			Account: opening.Account, Serial: opening.Serial, OpenHeight: opening.Height, Delivered: opening.IsDelivered,
		}}}, err
	case query.GetRound() != nil:
		round, err := market.DecodeRound(records)
		message := &remintv1.Round{
			FirstOpening: round.FirstOpening, OpeningCount: round.OpeningCount, NextHeight: round.NextHeight, Revealed: round.IsRevealed,
		}
		if round.IsDrawn() {
			message.Seed = round.Seed[:]
		}
		return &remintv1.Answer{Value: &remintv1.Answer_Round{Round: message}}, err
	}
	pack, err := market.DecodePack(records)
	message := &remintv1.Pack{Slots: uint64(pack.SlotCount), OpeningCount: pack.OpeningCount, PendingHeight: pack.PendingHeight}
	for _, edition := range pack.Editions {
		message.Editions = append(message.Editions, &remintv1.Edition{
			Drop: edition.Drop, Supply: edition.Supply, Weights: edition.Weights, Drawn: edition.DrawnCount,
		})
	}
	return &remintv1.Answer{Value: &remintv1.Answer_Pack{Pack: message}}, err
}
