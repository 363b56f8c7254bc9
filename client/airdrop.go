package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/internal/market"
)

const maxMintsInFlight = 8192

// Airdrop mints one item of Drop for each of Players.
type Airdrop struct {
	Drop uint64
	// Players holds account IDs. Their order and any duplicates have no effect.
	Players []uint64
	// Name separates airdrops of one drop, in at most 200 bytes. A player gets one item for each name, including the empty one.
	Name string
	// Sponsor, if not nil, pays the fees.
	Sponsor Sponsor
}

// Gift is the item that an Airdrop has minted for a player.
type Gift struct {
	Account uint64 `json:"account"`
	Serial  uint64 `json:"serial"`
	// IsEarlier is set if the mint had executed before this call could send it.
	IsEarlier bool `json:"earlier_run"`
}

// pendingGift is a Gift without a proven mint. Each failed mint consumes a nonce, and raises attempt.
type pendingGift struct {
	*Gift
	attempt, nonce uint64
	isDone         bool
}

type airdropRun struct {
	Airdrop
	client  *Client
	creator uint64
	key     Signer
}

// RunAirdrop gives each player of airdrop exactly one item, for one fee each, and returns the gifts by ascending account.
// It sends nothing if a player does not exist or the supply is too small.
//
// The ledger is its only record, so it can be repeated after any error or crash, concurrently, from another machine, or
// with more players. A repeated call reads the earlier mints from the creator's history, and returns ErrNonceUsed if the
// gateways no longer have them.
func (c *Client) RunAirdrop(ctx context.Context, creator uint64, key Signer, airdrop Airdrop) ([]Gift, error) {
	const maxNameBytes = 200
	if len(airdrop.Name) > maxNameBytes {
		return nil, fmt.Errorf("the name of the airdrop has %d bytes, expected at most %d", len(airdrop.Name), maxNameBytes)
	}
	run, players := airdropRun{airdrop, c, creator, key}, slices.Compact(slices.Sorted(slices.Values(airdrop.Players)))
	// The supply is read before the nonces, so that no mint counts both as minted and as pending.
	unmintedCount, err := run.checkDrop(ctx)
	if err == nil {
		err = run.checkPlayers(ctx, players)
	}
	if err != nil {
		return nil, err
	}
	gifts, pending := make([]Gift, len(players)), make([]*pendingGift, len(players))
	for index, player := range players {
		gifts[index].Account, pending[index] = player, &pendingGift{Gift: &gifts[index]}
	}
	for len(pending) > 0 {
		if pending, err = run.skipExecutedMints(ctx, pending); err != nil {
			return nil, err
		}
		if uint64(len(pending)) > unmintedCount {
			return nil, fmt.Errorf("sold_out: %d players lack an item, but drop %d has %d left", len(pending), run.Drop, unmintedCount)
		}
		// The first mint goes alone, so that a drop that cannot mint costs one fee.
		if err = run.sendMints(ctx, pending[:min(len(pending), 1)]); err == nil && len(pending) > 0 && pending[0].isDone {
			err = run.sendMints(ctx, pending[1:])
		}
		if err != nil {
			return nil, err
		}
		pending = slices.DeleteFunc(pending, func(gift *pendingGift) bool { return gift.isDone })
	}
	return gifts, nil
}

func (r *airdropRun) checkDrop(ctx context.Context) (unmintedCount uint64, _ error) {
	switch answer, err := r.client.Read(ctx, QueryDrop(r.Drop)); {
	case err != nil:
		return 0, err
	case answer.Drop == nil:
		return 0, fmt.Errorf("unknown_drop: drop %d does not exist at height %d", r.Drop, answer.Height)
	case answer.Drop.Creator != r.creator:
		return 0, fmt.Errorf("not_creator: drop %d has creator=%d, expected %d", r.Drop, answer.Drop.Creator, r.creator)
	default:
		return answer.Drop.Supply - answer.Drop.Minted, nil
	}
}

func (r *airdropRun) checkPlayers(ctx context.Context, players []uint64) error {
	const maxReportedCount = 20
	var unknown []uint64
	err := visitAnswers(ctx, r.client, players, QueryAccount, func(player uint64, answer Answer) {
		if answer.Account == nil {
			unknown = append(unknown, player)
		}
	})
	if err == nil && len(unknown) > 0 {
		err = fmt.Errorf("unknown_recipient: %d of the accounts do not exist, starting with %v", len(unknown), unknown[:min(len(unknown), maxReportedCount)])
	}
	return err
}

// visitAnswers reads the query of each of elements, and visits the answers in order.
func visitAnswers[T any](ctx context.Context, c *Client, elements []T, makeQuery func(T) Query, visit func(T, Answer)) error {
	for part := range slices.Chunk(elements, maxMintsInFlight) {
		queries := make([]Query, len(part))
		for index, element := range part {
			queries[index] = makeQuery(element)
		}
		answers, errs := c.readEach(ctx, queries)
		for index, element := range part {
			if errs[index] != nil {
				return errs[index]
			}
			visit(element, answers[index])
		}
	}
	return nil
}

// assignNonces gives neighbouring accounts neighbouring nonces, because 256 of those share one entry of the state.
func (r *airdropRun) assignNonces(gifts []*pendingGift) error {
	for _, gift := range gifts {
		first, err := DeriveNonce(fmt.Sprintf("remint/airdrop/%d/%d/%d/%s", r.Drop, gift.attempt, gift.Account>>8, r.Name))
		if err != nil {
			return fmt.Errorf("the name of the airdrop: %w", err)
		}
		gift.nonce = first&^0xff | gift.Account&0xff
	}
	return nil
}

// skipExecutedMints completes the gifts that have been minted, and returns the others, each with an unused nonce.
func (r *airdropRun) skipExecutedMints(ctx context.Context, gifts []*pendingGift) (unsent []*pendingGift, _ error) {
	for len(gifts) > 0 {
		if err := r.assignNonces(gifts); err != nil {
			return nil, err
		}
		used, useHeights := map[uint64]*pendingGift{}, map[uint64]uint64{}
		makeQuery := func(gift *pendingGift) Query { return QueryNonce(r.creator, gift.nonce) }
		err := visitAnswers(ctx, r.client, gifts, makeQuery, func(gift *pendingGift, answer Answer) {
			if answer.IsNonceUsed {
				used[gift.nonce], useHeights[gift.nonce] = gift, answer.getMaxUseHeight()
			} else {
				unsent = append(unsent, gift)
			}
		})
		if err != nil {
			return nil, err
		}
		gifts = nil
		err = r.client.visitNonceUses(ctx, r.creator, useHeights, func(nonce uint64, event Event) error {
			gift := used[nonce]
			switch {
			case !bytes.Equal(event.Operation.Encode(), new(MintItem(r.Drop, gift.Account)).Encode()):
				return fmt.Errorf("%w: transaction %s has the nonce of the mint for account %d", ErrIdempotencyConflict, event.Transaction.id, gift.Account)
			case event.Receipt.Status == StatusOK:
				gift.Serial, gift.IsEarlier = event.Receipt.Allocated, true
			default:
				gift.attempt, gifts = gift.attempt+1, append(gifts, gift)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return unsent, nil
}

// sendMints leaves a gift pending if another call has used its nonce.
func (r *airdropRun) sendMints(ctx context.Context, gifts []*pendingGift) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(maxMintsInFlight)
	for _, gift := range gifts {
		if groupCtx.Err() != nil {
			break
		}
		group.Go(func() error {
			options := SignOptions{Nonce: &gift.nonce, Sponsor: r.Sponsor}
			switch _, receipt, err := r.client.signAndSubmit(groupCtx, r.creator, r.key, MintItem(r.Drop, gift.Account), options); {
			case errors.Is(err, ErrNonceUsed):
			case err != nil:
				return fmt.Errorf("%s for account %d: %w", market.MintItem, gift.Account, err)
			case receipt.Status != StatusOK:
				return fmt.Errorf("%s for account %d is %s with %s", market.MintItem, gift.Account, receipt.Status, receipt.Code)
			default:
				gift.Serial, gift.isDone = receipt.Allocated, true
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
