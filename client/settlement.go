package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

const (
	defaultSettlementsInFlight = 8192
	sealPollInterval           = 100 * time.Millisecond
)

// Settler sends the transactions that settle raffles, and pays their fees. Any account can be one. Its methods
// skip the steps that have been done, so they can be repeated after an error or run concurrently with another Settler's.
type Settler struct {
	Client  *Client
	Account uint64
	Key     Signer
	// Sponsor, if not nil, pays the fees instead.
	Sponsor Sponsor
	// MaxInFlight bounds the entries that are being settled at once. The default is 8,192.
	MaxInFlight int
}

// submitStep reports whether operation succeeded. A failure with one of expectedCodes is no error.
func (s *Settler) submitStep(ctx context.Context, operation Operation, expectedCodes ...protocol.Code) (bool, error) {
	_, receipt, err := s.Client.SubmitSponsored(ctx, s.Account, s.Key, operation, s.Sponsor)
	if err == nil && receipt.Status != StatusOK && !slices.Contains(expectedCodes, receipt.reason) {
		err = fmt.Errorf("the transaction is %s with %s", receipt.Status, receipt.Code)
	}
	if err != nil {
		return false, fmt.Errorf("%s of drop %d: %w", operation.Kind, operation.Drop, err)
	}
	return receipt.Status == StatusOK, nil
}

func (s *Settler) sendOperation(ctx context.Context, operation Operation, expectedCodes ...protocol.Code) error {
	_, err := s.submitStep(ctx, operation, expectedCodes...)
	return err
}

// DrawRaffle closes and draws the raffle drop, and returns its drawn or canceled state. It fails before the end time,
// and cancels a raffle that is still undrawn 30 days after it.
func (s *Settler) DrawRaffle(ctx context.Context, drop uint64) (*Raffle, error) {
	for {
		answer, err := s.Client.readRaffle(ctx, drop)
		if err != nil || answer.Raffle.IsDrawn() || answer.Raffle.IsCanceled {
			return answer.Raffle, err
		}
		if err := s.advanceRaffle(ctx, drop, answer); err != nil {
			return nil, err
		}
	}
}

// advanceRaffle takes the next step of the raffle in answer. It closes only after a seal has passed the end time.
func (s *Settler) advanceRaffle(ctx context.Context, drop uint64, answer Answer) error {
	switch endTime := convertExpiry(answer.Raffle.EndTimeMs); {
	case answer.sealedTime.Sub(endTime) >= market.DrawWindowMs*time.Millisecond:
		return s.sendOperation(ctx, EndDrop(drop), market.CodeDropEnded)
	case answer.Raffle.CloseHeight > 0:
		seal, err := s.Client.GetSeal(ctx, answer.Raffle.CloseHeight)
		if err != nil {
			return err
		}
		return s.sendOperation(ctx, DrawRaffle(drop, seal), market.CodeAlreadyDrawn, market.CodeDropEnded)
	case !answer.sealedTime.Before(endTime):
		return s.sendOperation(ctx, CloseRaffle(drop), market.CodeRaffleClosed, market.CodeDropEnded)
	case s.Client.Now().Before(endTime):
		return fmt.Errorf("raffle_open: drop %d takes entries until %s", drop, endTime.Format(time.RFC3339Nano))
	}
	time.Sleep(sealPollInterval)
	return nil
}

// SettleEntry awards or refunds entry. raffle is the result of DrawRaffle.
func (s *Settler) SettleEntry(ctx context.Context, drop uint64, raffle *Raffle, entry uint64) error {
	if entry >= raffle.EntryCount {
		return fmt.Errorf("unknown_entry: entry=%d, but drop %d has %d entries", entry, drop, raffle.EntryCount)
	}
	_, err := s.settleIfPending(ctx, drop, raffle, entry, raffle.SettledCount > 0)
	return err
}

// settleIfPending reports whether its own transaction settled entry. If mayBeSettled, a read precedes the fee.
func (s *Settler) settleIfPending(
	ctx context.Context, drop uint64, raffle *Raffle, entry uint64, mayBeSettled bool,
) (bool, error) {
	if mayBeSettled {
		answer, err := s.Client.Read(ctx, QueryEntry(drop, entry))
		if err != nil || answer.Entry != nil && answer.Entry.Status != EntryPending {
			return false, err
		}
	}
	return s.submitStep(ctx, SettleEntry(drop, raffle, entry), market.CodeAlreadySettled)
}

// SettleRaffle calls DrawRaffle, settles every entry at the cost of one fee each, and returns the final state.
// Concurrent Settlers divide the entries among them, and together pay up to about a quarter more for them, if
// there are at least 8 for each Settler. Each may also pay for the close and the draw.
func (s *Settler) SettleRaffle(ctx context.Context, drop uint64) (*Raffle, error) {
	if s.MaxInFlight < 0 {
		return nil, fmt.Errorf("MaxInFlight=%d, expected at least 0", s.MaxInFlight)
	}
	raffle, err := s.DrawRaffle(ctx, drop)
	if err != nil {
		return nil, err
	}
	plan := newSettlementPlan(raffle.EntryCount, uint64(cmp.Or(s.MaxInFlight, defaultSettlementsInFlight)))
	var totalOwnCount uint64
	for raffle.SettledCount < raffle.EntryCount && plan.remainingCount > 0 {
		ownCount, err := s.settleBatch(ctx, drop, raffle, plan.takeBatch(), raffle.SettledCount > totalOwnCount)
		if err != nil {
			return nil, err
		}
		previousCount := raffle.SettledCount
		raffle, err = s.DrawRaffle(ctx, drop)
		if err != nil {
			return nil, err
		}
		totalOwnCount += ownCount
		plan.recordBatch(ownCount, raffle.SettledCount-previousCount)
	}
	return raffle, nil
}

// settleBatch settles entries concurrently, and returns the number that its own transactions settled.
func (s *Settler) settleBatch(
	ctx context.Context, drop uint64, raffle *Raffle, entries []uint64, mayBeSettled bool,
) (uint64, error) {
	var ownCount atomic.Uint64
	group, ctx := errgroup.WithContext(ctx)
	for _, entry := range entries {
		group.Go(func() error {
			isOwn, err := s.settleIfPending(ctx, drop, raffle, entry, mayBeSettled)
			if isOwn {
				ownCount.Add(1)
			}
			return err
		})
	}
	err := group.Wait()
	return ownCount.Load(), err
}
