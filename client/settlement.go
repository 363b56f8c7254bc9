package client

import (
	"cmp"
	"context"
	"fmt"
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

// DrawRaffle closes and draws the raffle drop, and returns its drawn or canceled state. It fails before the end time,
// and cancels a raffle that is still undrawn 30 days after it.
func (s *Settler) DrawRaffle(ctx context.Context, drop uint64) (*Raffle, error) {
	return s.newSettlement(drop).drawRaffle(ctx)
}

// SettleEntry awards or refunds entry. raffle is the result of DrawRaffle.
func (s *Settler) SettleEntry(ctx context.Context, drop uint64, raffle *Raffle, entry uint64) error {
	if entry >= raffle.EntryCount {
		return fmt.Errorf("unknown_entry: entry=%d, but drop %d has %d entries", entry, drop, raffle.EntryCount)
	}
	_, err := s.newSettlement(drop).settleIfPending(ctx, raffle, entry, raffle.SettledCount > 0)
	return err
}

// SettleRaffle calls DrawRaffle, settles every entry at the cost of one fee each, and returns the final state.
// Concurrent Settlers divide the entries. From rules version 6 on, only the first one to send a step pays for it.
func (s *Settler) SettleRaffle(ctx context.Context, drop uint64) (*Raffle, error) {
	if s.MaxInFlight < 0 {
		return nil, fmt.Errorf("MaxInFlight=%d, expected at least 0", s.MaxInFlight)
	}
	return s.newSettlement(drop).settleRaffle(ctx)
}

// settlementLedger is the part of Client that a settlement uses.
type settlementLedger interface {
	Now() time.Time
	Read(context.Context, Query) (Answer, error)
	readRaffle(ctx context.Context, drop uint64) (Answer, error)
	GetSeal(ctx context.Context, height uint64) (*Seal, error)
	stepSubmitter
}

// settlement is one call of a Settler for the raffle drop.
type settlement struct {
	settler *Settler
	ledger  settlementLedger
	drop    uint64
}

func (s *Settler) newSettlement(drop uint64) *settlement {
	return &settlement{settler: s, ledger: s.Client, drop: drop}
}

// submitStep reports whether operation succeeded. A failure with one of expectedCodes is no error.
func (s *settlement) submitStep(ctx context.Context, operation Operation, expectedCodes ...protocol.Code) (bool, error) {
	receipt, err := submitStep(ctx, s.ledger, s.settler.Account, s.settler.Key, s.settler.Sponsor, operation, expectedCodes)
	return err == nil && receipt.Status == StatusOK, err
}

func (s *settlement) sendOperation(ctx context.Context, operation Operation, expectedCodes ...protocol.Code) error {
	_, err := s.submitStep(ctx, operation, expectedCodes...)
	return err
}

func isDrawnOrCanceled(raffle *Raffle) bool { return raffle.IsDrawn() || raffle.IsCanceled }

func isExpired(answer Answer) bool {
	return answer.sealedTime.Sub(convertExpiry(answer.Raffle.EndTimeMs)) >= market.DrawWindowMs*time.Millisecond
}

func isReadyToClose(answer Answer) bool {
	return answer.Raffle.CloseHeight == 0 && !answer.sealedTime.Before(convertExpiry(answer.Raffle.EndTimeMs))
}

func isSettled(raffle *Raffle) bool { return raffle.SettledCount >= raffle.EntryCount }

func (s *settlement) drawRaffle(ctx context.Context) (*Raffle, error) {
	for {
		answer, err := s.ledger.readRaffle(ctx, s.drop)
		if err != nil || isDrawnOrCanceled(answer.Raffle) {
			return answer.Raffle, err
		}
		if err := s.advanceRaffle(ctx, answer); err != nil {
			return nil, err
		}
	}
}

// advanceRaffle takes the next step of the raffle in answer. It closes only after a seal has passed the end time.
func (s *settlement) advanceRaffle(ctx context.Context, answer Answer) error {
	switch endTime := convertExpiry(answer.Raffle.EndTimeMs); {
	case isExpired(answer):
		return s.sendOperation(ctx, EndDrop(s.drop), market.CodeDropEnded)
	case answer.Raffle.CloseHeight > 0:
		seal, err := s.ledger.GetSeal(ctx, answer.Raffle.CloseHeight)
		if err != nil {
			return err
		}
		return s.sendOperation(ctx, DrawRaffle(s.drop, seal), market.CodeAlreadyDrawn, market.CodeDropEnded)
	case isReadyToClose(answer):
		return s.sendOperation(ctx, CloseRaffle(s.drop), market.CodeRaffleClosed, market.CodeDropEnded)
	case s.ledger.Now().Before(endTime):
		return fmt.Errorf("raffle_open: drop %d takes entries until %s", s.drop, endTime.Format(time.RFC3339Nano))
	}
	time.Sleep(sealPollInterval)
	return nil
}

// settleIfPending reports whether its own transaction settled entry. If mayBeSettled, a read precedes the transaction.
func (s *settlement) settleIfPending(ctx context.Context, raffle *Raffle, entry uint64, mayBeSettled bool) (bool, error) {
	if mayBeSettled {
		answer, err := s.ledger.Read(ctx, QueryEntry(s.drop, entry))
		if err != nil || answer.Entry != nil && answer.Entry.Status != EntryPending {
			return false, err
		}
	}
	return s.submitStep(ctx, SettleEntry(s.drop, raffle, entry), market.CodeAlreadySettled)
}

func (s *settlement) settleRaffle(ctx context.Context) (*Raffle, error) {
	raffle, err := s.drawRaffle(ctx)
	if err != nil {
		return nil, err
	}
	plan := newSettlementPlan(raffle.EntryCount, uint64(cmp.Or(s.settler.MaxInFlight, defaultSettlementsInFlight)))
	var totalOwnCount uint64
	for !isSettled(raffle) && plan.remainingCount > 0 {
		ownCount, err := s.settleBatch(ctx, raffle, plan.takeBatch(), raffle.SettledCount > totalOwnCount)
		if err != nil {
			return nil, err
		}
		previousCount := raffle.SettledCount
		raffle, err = s.drawRaffle(ctx)
		if err != nil {
			return nil, err
		}
		totalOwnCount += ownCount
		plan.recordBatch(ownCount, raffle.SettledCount-previousCount)
	}
	return raffle, nil
}

// settleBatch settles entries concurrently, and returns the number that its own transactions settled.
func (s *settlement) settleBatch(ctx context.Context, raffle *Raffle, entries []uint64, mayBeSettled bool) (uint64, error) {
	var ownCount atomic.Uint64
	group, ctx := errgroup.WithContext(ctx)
	for _, entry := range entries {
		group.Go(func() error {
			isOwn, err := s.settleIfPending(ctx, raffle, entry, mayBeSettled)
			if isOwn {
				ownCount.Add(1)
			}
			return err
		})
	}
	err := group.Wait()
	return ownCount.Load(), err
}
