package audit

import (
	"context"
	"fmt"
	"time"

	"github.com/remint/remint/client"
)

const (
	// catchUpTimeout is how long a gateway may take to become current.
	catchUpTimeout     = 30 * time.Second
	statusPollInterval = 250 * time.Millisecond
)

// selectLastHeight returns toHeight if that is sealed. If it is nil, the result is the sealed height of a gateway that is ready,
// and whose seal is within the client's staleness bound.
func selectLastHeight(ctx context.Context, ledger *client.Client, toHeight *uint64) (*client.NetworkStatus, uint64, error) {
	status, err := ledger.GetStatus(ctx)
	if err != nil {
		return nil, 0, err
	}
	if toHeight != nil {
		if *toHeight > status.SealedHeight {
			return nil, 0, fmt.Errorf("last height is %d, expected at most the sealed height %d", *toHeight, status.SealedHeight)
		}
		return status, *toHeight, nil
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	for !status.IsReady {
		select {
		case <-ctx.Done():
			return nil, 0, fmt.Errorf("%w: no gateway is ready with a recent seal, so later heights may exist: the highest is %d of %s, "+
				"so use another gateway, or name the last height with --to",
				client.ErrStale, status.SealedHeight, status.SealedTime.Format(time.RFC3339))
		case <-time.After(statusPollInterval):
		}
		if next, err := ledger.GetStatus(ctx); err == nil {
			status = next
		}
	}
	return status, status.SealedHeight, nil
}
