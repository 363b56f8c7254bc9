package sealing

import (
	"time"

	"github.com/remint/remint/internal/runtime/backoff"
)

const (
	// retriedHeights is the number of lowest unsealed heights whose messages are repeated.
	retriedHeights = 32
	// probeInterval is the time without a seal after which messages are repeated. Those of the lowest
	// height have no backoff, which would delay the end of a partition.
	probeInterval = 400 * time.Millisecond
	// maxRetryDelay caps the backoff of repeated messages.
	maxRetryDelay = 4 * time.Second
)

// stallTimer decides when messages are repeated while the sealed height does not rise.
type stallTimer struct {
	// The lowest unsealed height is repeated at probeAt, and the others too from retryAt on.
	probeAt, retryAt time.Time
	retryCount       int
}

// restart follows each seal, and any time without an unsealed block.
func (t *stallTimer) restart(now time.Time) {
	t.probeAt = now.Add(probeInterval)
	t.retryAt, t.retryCount = t.probeAt, 0
}

func (t *stallTimer) isStalled(now time.Time) bool { return t.retryCount > 0 || !now.Before(t.probeAt) }

// takeDueHeights returns the number of lowest unsealed heights whose messages must be repeated now.
func (t *stallTimer) takeDueHeights(now time.Time) uint64 {
	if now.Before(t.probeAt) {
		return 0
	}
	t.probeAt = now.Add(probeInterval)
	if now.Before(t.retryAt) {
		return 1
	}
	t.retryAt = now.Add(backoff.ComputeDelay(probeInterval, t.retryCount, maxRetryDelay))
	t.retryCount++
	return retriedHeights
}
