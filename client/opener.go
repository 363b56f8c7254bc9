package client

import (
	"context"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

const (
	// revealStandby is the time for which an Opener expects another one's reveal.
	revealStandby = time.Second
	// roundPollInterval is short, because it adds to every player's wait.
	roundPollInterval = 40 * time.Millisecond
	// maxRevealsInFlight bounds the rounds that an Opener reveals at once for absent players.
	maxRevealsInFlight    = 16
	maxDeliveriesInFlight = 4096
)

// Opener opens packs and delivers their contents, and pays the fees. Any account can deliver any opened pack, and the
// contents do not depend on who does that, or when. Its methods may run concurrently, also with those of other Openers.
type Opener struct {
	Client  *Client
	Account uint64
	Key     Signer
	// Sponsor, if not nil, pays the fees instead.
	Sponsor Sponsor
}

// OpenPack opens the pack with serial of drop, verifies its contents and delivers them. That costs two fees, and one more for
// each round that it reveals. An error with an Opening means that the pack is consumed: call DeliverPack with its Index.
// After any other error, repeat the call. If the account has opened the pack before, it completes and returns that opening.
func (o *Opener) OpenPack(ctx context.Context, drop, serial uint64) (*Opening, error) {
	receipt, err := o.submitOperation(ctx, OpenPack(drop, serial), market.CodeUnknownItem)
	if err != nil {
		return nil, err
	}
	if receipt.Status != StatusOK {
		opening, err := o.findOpening(ctx, drop, serial, receipt)
		if err != nil {
			return nil, err
		}
		return opening, o.CompleteOpening(ctx, opening)
	}
	opening := &Opening{Drop: drop, Index: receipt.Allocated}
	opening.Account, opening.Serial, opening.Height = o.Account, serial, receipt.Height
	return opening, o.CompleteOpening(ctx, opening)
}

// findOpening returns the account's earlier opening of the pack, which explains failure. It is the last event of that item.
func (o *Opener) findOpening(ctx context.Context, drop, serial uint64, failure *Receipt) (*Opening, error) {
	history, err := o.Client.ListItemHistory(ctx, drop, serial, PageRequest{Limit: 1})
	if err != nil {
		return nil, fmt.Errorf("find an earlier opening of pack %d/%d: %w", drop, serial, err)
	}
	for _, event := range history.Rows {
		for _, step := range listEventSteps(event) {
			if operation := step.Operation; step.Account == o.Account && operation.Kind == KindOpenPack && operation.Drop == drop && operation.Serial == serial {
				return o.Client.readOpening(ctx, drop, step.Receipt.Allocated)
			}
		}
	}
	return nil, fmt.Errorf("%s of drop %d: the transaction is %s with %s", KindOpenPack, drop, failure.Status, failure.Code)
}

// CompleteOpening is the part of OpenPack that follows the receipt. It sets the Contents and IsDelivered of opening.
// The first two openings of a round reveal it at once, and the others stand by.
func (o *Opener) CompleteOpening(ctx context.Context, opening *Opening) error {
	round, err := o.drawRound(ctx, opening.Drop, opening.Height, false, func(round *Round) time.Duration {
		return time.Duration(bits.Len64((opening.Index-round.FirstOpening)/2)) * revealStandby
	})
	if err == nil {
		_, err = o.deliverContents(ctx, opening, round)
	}
	if err != nil {
		return fmt.Errorf("the pack is consumed, but opening %d of drop %d is not delivered: %w", opening.Index, opening.Drop, err)
	}
	return nil
}

// DeliverPack delivers the opening with index, unless that has been done, and returns it with its verified contents.
func (o *Opener) DeliverPack(ctx context.Context, drop, index uint64) (*Opening, error) {
	opening, err := o.Client.readOpening(ctx, drop, index)
	if err != nil {
		return nil, err
	}
	round, err := o.drawRound(ctx, drop, opening.Height, true, nil)
	if err == nil {
		_, err = o.deliverContents(ctx, opening, round)
	}
	return opening, err
}

// DeliverPacks delivers every pending opening of drop from firstIndex on, for one fee each. It returns their number, and the
// firstIndex with which a later call reads only new openings.
func (o *Opener) DeliverPacks(ctx context.Context, drop, firstIndex uint64) (deliveredCount, nextIndex uint64, _ error) {
	pack, err := o.readPack(ctx, drop)
	if err != nil {
		return 0, firstIndex, err
	}
	var ownCount atomic.Uint64
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(maxDeliveriesInFlight)
	for nextIndex = firstIndex; nextIndex < pack.OpeningCount && err == nil; {
		var round *Round
		if round, err = o.drawRoundOf(groupCtx, drop, nextIndex); err != nil {
			break
		}
		for ; nextIndex < round.FirstOpening+round.OpeningCount; nextIndex++ {
			index := nextIndex
			group.Go(func() error {
				opening, err := o.Client.readOpening(groupCtx, drop, index)
				if err != nil {
					return err
				}
				isOwn, err := o.deliverContents(groupCtx, opening, round)
				if isOwn {
					ownCount.Add(1)
				}
				return err
			})
		}
	}
	if groupErr := group.Wait(); groupErr != nil {
		err = groupErr
	}
	if err != nil {
		nextIndex = firstIndex
	}
	return ownCount.Load(), nextIndex, err
}

// drawRoundOf returns the drawn round of the opening with index. It reveals the later rounds too, so that a caller who
// proceeds in order does not wait for each of them.
func (o *Opener) drawRoundOf(ctx context.Context, drop, index uint64) (*Round, error) {
	opening, err := o.Client.readOpening(ctx, drop, index)
	for err == nil {
		var round *Round
		if round, err = o.Client.readRound(ctx, drop, opening.Height); err != nil || round.IsDrawn() {
			return round, err
		}
		var pack *Pack
		if pack, err = o.readPack(ctx, drop); err == nil {
			err = o.revealPendingRounds(ctx, drop, pack.PendingHeight, protocol.MaxLocationHeight)
		}
	}
	return nil, err
}

// DrawRound reveals the round of drop at height, and returns it once it is drawn, with a verified seed. A storefront that
// calls it once for each round can compute the contents of all of its players' packs.
func (o *Opener) DrawRound(ctx context.Context, drop, height uint64) (*Round, error) {
	return o.drawRound(ctx, drop, height, false, nil)
}

// drawRound is DrawRound after the wait that getStandby, if not nil, returns. It reveals the earlier rounds too: at once
// if isLeader, and otherwise when they have made no progress for that wait and one or two revealStandby. After each such wait
// it looks twice as far back, and leaves them to the player there if that round is revealed.
func (o *Opener) drawRound(
	ctx context.Context, drop, height uint64, isLeader bool, getStandby func(*Round) time.Duration,
) (*Round, error) {
	startTime := time.Now()
	seal, err := o.Client.GetSeal(ctx, height)
	if err != nil {
		return nil, err
	}
	progressTime, takeoverDelay, pendingHeight := startTime, revealStandby+rand.N(revealStandby), uint64(0)
	for standby, distance := time.Duration(0), uint64(1); ; {
		round, err := o.Client.readRound(ctx, drop, height)
		if err == nil && getStandby != nil {
			standby = getStandby(round)
		}
		switch {
		case err != nil:
		case round.IsDrawn():
			return round, checkSeed(drop, seal, round)
		case !round.IsRevealed && time.Since(startTime) >= standby:
			_, err = o.submitOperation(ctx, RevealPacks(drop, seal))
		case isLeader || time.Since(startTime) >= standby+revealStandby/2:
			var pack *Pack
			if pack, err = o.readPack(ctx, drop); err != nil {
				break
			}
			if pack.PendingHeight != pendingHeight {
				progressTime, pendingHeight, distance = time.Now(), pack.PendingHeight, 1
			}
			if !isLeader && time.Since(progressTime) >= standby+takeoverDelay {
				var isWaiting bool
				if isWaiting, err = o.isWaitingForDraw(ctx, round, drop, distance); err != nil {
					break
				}
				isLeader, progressTime, distance = !isWaiting, time.Now().Add(-standby), 2*distance
			}
			if isLeader {
				err = o.revealPendingRounds(ctx, drop, pendingHeight, height)
				break
			}
			fallthrough
		default:
			time.Sleep(roundPollInterval)
		}
		if err != nil {
			return nil, err
		}
	}
}

// isWaitingForDraw reports whether there is an opening at distance before round whose own round is revealed but not drawn.
func (o *Opener) isWaitingForDraw(ctx context.Context, round *Round, drop, distance uint64) (bool, error) {
	if distance > round.FirstOpening {
		return false, nil
	}
	opening, err := o.Client.readOpening(ctx, drop, round.FirstOpening-distance)
	if err != nil {
		return false, err
	}
	earlier, err := o.Client.readRound(ctx, drop, opening.Height)
	return err == nil && earlier.IsRevealed && !earlier.IsDrawn(), err
}

func (o *Opener) readPack(ctx context.Context, drop uint64) (*Pack, error) {
	answer, err := o.Client.Read(ctx, QueryPack(drop))
	if err == nil && answer.Pack == nil {
		err = fmt.Errorf("wrong_drop_kind: drop %d has no packs at height %d", drop, answer.Height)
	}
	return answer.Pack, err
}

// revealPendingRounds reveals the first maxRevealsInFlight rounds from pendingHeight, the oldest that is not drawn, up to
// lastHeight. It repeats the reveal of that round if necessary, because one reveal draws only market.RoundsPerReveal rounds.
func (o *Opener) revealPendingRounds(ctx context.Context, drop, pendingHeight, lastHeight uint64) error {
	var group errgroup.Group
	for height, count := pendingHeight, 0; height > 0 && height <= lastHeight && count < maxRevealsInFlight; count++ {
		round, err := o.Client.readRound(ctx, drop, height)
		if err != nil {
			group.Go(func() error { return err })
			break
		}
		if revealedHeight := height; !round.IsDrawn() && (!round.IsRevealed || count == 0) {
			group.Go(func() error { return o.revealRound(ctx, drop, revealedHeight) })
		}
		height = round.NextHeight
	}
	return group.Wait()
}

func (o *Opener) revealRound(ctx context.Context, drop, height uint64) error {
	seal, err := o.Client.GetSeal(ctx, height)
	if err == nil {
		_, err = o.submitOperation(ctx, RevealPacks(drop, seal))
	}
	return err
}

// deliverContents completes opening, which belongs to the drawn round. It reports whether its own transaction delivered it.
func (o *Opener) deliverContents(ctx context.Context, opening *Opening, round *Round) (isOwn bool, _ error) {
	if opening.Contents = round.FindContents(opening.Index); opening.IsDelivered {
		return false, nil
	}
	receipt, err := o.submitOperation(ctx, DeliverPack(opening), market.CodeAlreadyDelivered)
	opening.IsDelivered = err == nil
	return err == nil && receipt.Status == StatusOK, err
}

// submitOperation returns an error unless operation succeeds or fails with one of expectedCodes.
func (o *Opener) submitOperation(ctx context.Context, operation Operation, expectedCodes ...protocol.Code) (*Receipt, error) {
	return submitStep(ctx, o.Client, o.Account, o.Key, o.Sponsor, operation, expectedCodes)
}

type stepSubmitter interface {
	SubmitWithOptions(ctx context.Context, account uint64, key Signer, operation Operation, options SignOptions) (*Transaction, *Receipt, error)
}

// submitStep sends one operation of a Settler or an Opener as a conditional transaction, which costs no fee if another sender
// was first. That skip is no error, nor is a failure with one of expectedCodes.
func submitStep(
	ctx context.Context, ledger stepSubmitter, account uint64, key Signer, sponsor Sponsor, operation Operation, expectedCodes []protocol.Code,
) (*Receipt, error) {
	_, receipt, err := ledger.SubmitWithOptions(ctx, account, key, operation, SignOptions{Sponsor: sponsor, isConditional: true})
	if err == nil && receipt.Status != StatusOK && receipt.reason != protocol.CodeAlreadyDone && !slices.Contains(expectedCodes, receipt.reason) {
		err = fmt.Errorf("the transaction is %s with %s", receipt.Status, receipt.Code)
	}
	if err != nil {
		return nil, fmt.Errorf("%s of drop %d: %w", operation.Kind, operation.Drop, err)
	}
	return receipt, nil
}
