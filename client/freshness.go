package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
)

// errBehind reports a gateway that lacks a height which the Client verified only recently. Seals reach
// gateways at slightly different times, so this is no reason to eject it.
var errBehind = fmt.Errorf("%w: the gateway is behind this client", ErrStale)

// heightLog remembers when the highest verified height rose. It is safe for concurrent use.
type heightLog struct {
	// maxLag is the time after which a verified height is settled: every healthy gateway has it.
	maxLag  time.Duration
	highest atomic.Uint64

	mutex     sync.Mutex
	settled   uint64
	unsettled []verifiedHeight
}

type verifiedHeight struct {
	height     uint64
	verifiedAt time.Time
}

func (l *heightLog) recordHeight(height uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.settleHeights(); height > l.highest.Load() {
		l.highest.Store(height)
		l.unsettled = append(l.unsettled, verifiedHeight{height, time.Now()})
	}
}

func (l *heightLog) getSettledHeight() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.settleHeights()
	return l.settled
}

// settleHeights requires mutex.
func (l *heightLog) settleHeights() {
	for len(l.unsettled) > 0 && time.Since(l.unsettled[0].verifiedAt) >= l.maxLag {
		l.settled, l.unsettled = l.unsettled[0].height, l.unsettled[1:]
	}
}

// checkHeight returns ErrStale if a gateway's height is below minHeight.
func (c *Client) checkHeight(height, minHeight uint64) error {
	if height >= minHeight {
		return nil
	}
	cause := errBehind
	if height < c.heights.getSettledHeight() {
		cause = ErrStale
	}
	return fmt.Errorf("%w: height %d, expected at least %d", cause, height, minHeight)
}

// checkAge returns ErrStale unless a gateway's latest seal, with sealedTime, is no older than Config.MaxStaleness.
// If earlier time proofs leave that open, it waits for another.
func (c *Client) checkAge(ctx context.Context, sealedTime time.Time) error {
	now := readInstant()
	switch {
	case c.clock.isOutdated(sealedTime, now):
	case c.config.TrustLocalClock:
		if now.wall.Sub(sealedTime) <= c.config.MaxStaleness {
			return nil
		}
	case c.clock.isRecent(sealedTime, now):
		return nil
	default:
		err := c.proveTime(ctx)
		if err != nil {
			// The cause is only described, so that errors.As does not mistake it for this gateway's answer.
			return fmt.Errorf("%w: the latest seal has time %s and the local clock %s, and no gateway "+
				"proves the time: %s",
				ErrStale, sealedTime.UTC().Format(time.RFC3339), now.wall.UTC().Format(time.RFC3339), err.Error())
		}
		if c.clock.isRecent(sealedTime, readInstant()) {
			return nil
		}
	}
	age := c.Now().Sub(sealedTime).Round(time.Millisecond)
	return fmt.Errorf("%w: the latest seal is %s old, expected at most MaxStaleness=%s",
		ErrStale, age, c.config.MaxStaleness)
}

// checkProgress applies checkAge and checkHeight to a gateway's report, which an old gateway omits.
// The report needs no proof, because it counts only against its sender.
func (c *Client) checkProgress(ctx context.Context, progress *remintv1.Progress, minHeight uint64) error {
	if progress == nil {
		return nil
	}
	if err := c.checkAge(ctx, time.UnixMilli(int64(progress.GetTimeMs()))); err != nil {
		return err
	}
	return c.checkHeight(progress.GetHeight(), minHeight)
}

// freshness is what a call requires of a gateway before it believes that data does not exist.
type freshness struct {
	minHeight uint64
	// ignoresAge is set for calls that must also end on a halted ledger.
	ignoresAge bool
}

// requireLatest returns the freshness of a call that starts now.
func (c *Client) requireLatest() freshness { return freshness{minHeight: c.SealedHeight()} }

// checkAbsence returns ErrStale if err is a stale gateway's claim that data does not exist, or a gateway's
// answer that it cannot supply the data yet. Otherwise it returns err.
func (c *Client) checkAbsence(ctx context.Context, err error, required freshness) error {
	rejection, isRejection := errors.AsType[*connect.Error](err)
	if connect.IsWireError(err) && rejection.Code() == connect.CodeUnavailable && !required.ignoresAge &&
		rejection.Meta().Get(remintv1.OutageHeader) == "" {
		return fmt.Errorf("%w: %w", ErrStale, err)
	}
	if !isRejection || (rejection.Code() != connect.CodeNotFound && rejection.Code() != connect.CodeOutOfRange) {
		return err
	}
	var staleErr error
	if progress := remintv1.ParseProgress(rejection.Meta()); !required.ignoresAge {
		staleErr = c.checkProgress(ctx, progress, required.minHeight)
	} else if progress != nil {
		staleErr = c.checkHeight(progress.GetHeight(), required.minHeight)
	}
	if staleErr != nil {
		return staleErr
	}
	return err
}
