package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
)

const (
	// statusGracePeriod is how long GetStatus waits for other gateways after the first ready one.
	statusGracePeriod = 200 * time.Millisecond
	// maxStatusRounds exceeds maxFailedRounds, because a challenge takes some turns of a round-robin balancer.
	maxStatusRounds = maxFailedRounds + 2
)

// NetworkStatus is one gateway's view of the network. Only SealedHeight, SealedTime and StateRoot
// are proven.
type NetworkStatus struct {
	Gateway string `json:"gateway"`
	// IsReady is false while the gateway catches up, lags or its seal is older than Config.MaxStaleness.
	IsReady             bool      `json:"ready"`
	OrderedHeight       uint64    `json:"ordered_height"`
	SealedHeight        uint64    `json:"sealed_height"`
	SealedTime          time.Time `json:"sealed_time"`
	StateRoot           Hash      `json:"state_root"`
	OrderedTransactions uint64    `json:"ordered_transactions"`
	SealedTransactions  uint64    `json:"sealed_transactions"`
	ConvictedExecutors  []uint32  `json:"convicted_executors"`
	ConvictedVerifiers  []uint32  `json:"convicted_verifiers"`
	DemotedVerifiers    []uint32  `json:"demoted_verifiers"`
}

// GetStatus asks every gateway and returns the status with the highest verified seal. That seal may be
// old, so that the status of a halted ledger is visible, but is never below one that the Client had
// verified before the call.
func (c *Client) GetStatus(ctx context.Context) (*NetworkStatus, error) {
	if len(c.gateways) == 0 {
		return nil, ErrNoGateways
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	minHeight, startTime := c.SealedHeight(), time.Now()
	var staleErr error
	for roundCount := 1; ; roundCount++ {
		status, err := c.findBestStatus(ctx)
		if err == nil {
			if !status.IsReady {
				// This call may have found a higher seal behind the same URL.
				minHeight = c.SealedHeight()
			}
			staleErr = c.checkHeight(status.SealedHeight, minHeight)
		}
		switch {
		case c.ctx.Err() != nil:
			return nil, context.Cause(c.ctx)
		case staleErr != nil && (ctx.Err() != nil || time.Since(startTime) > c.config.MaxStaleness):
			return nil, errors.Join(ctx.Err(), staleErr)
		case staleErr == nil && (err == nil && status.IsReady || roundCount >= maxStatusRounds || ctx.Err() != nil ||
			errors.Is(err, errSilent)):
			return status, err
		}
		_ = sleep(ctx, computeRetryDelay(roundCount))
	}
}

// findBestStatus asks every gateway once.
func (c *Client) findBestStatus(ctx context.Context) (*NetworkStatus, error) {
	type reply struct {
		status *NetworkStatus
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := make(chan reply, len(c.gateways))
	for _, g := range c.gateways {
		go func() {
			connection := g.getConnection()
			status, err := connection.getStatus(ctx)
			if err != nil && !errors.Is(ctx.Err(), context.Canceled) {
				err = connection.recordFailure(err)
			}
			replies <- reply{status, err}
		}()
	}
	var best *NetworkStatus
	var failures []error
	for range c.gateways {
		next := <-replies
		if next.err != nil {
			failures = append(failures, next.err)
			continue
		}
		if next.status.IsReady {
			time.AfterFunc(statusGracePeriod, cancel)
		}
		if best == nil || next.status.SealedHeight > best.SealedHeight {
			best = next.status
		}
	}
	if best == nil {
		return nil, fmt.Errorf("get status: %w", errors.Join(failures...))
	}
	return best, nil
}

// getStatus is requestStatus, but reports a stale gateway as not ready and replaces its connection.
func (g *connection) getStatus(ctx context.Context) (*NetworkStatus, error) {
	c, settledHeight := g.client, g.client.heights.getSettledHeight()
	status, err := g.requestStatus(ctx, c.getArchiveTimeout())
	if err == nil {
		status.IsReady = status.IsReady && status.SealedHeight >= settledHeight && c.checkAge(ctx, status.SealedTime) == nil
	}
	if (err != nil || !status.IsReady) && ctx.Err() == nil {
		g.reconnect()
	}
	return status, err
}

// requestStatus returns a status whose IsReady is the gateway's claim.
func (g *connection) requestStatus(ctx context.Context, timeout time.Duration) (*NetworkStatus, error) {
	c := g.client
	watchdog := startWatchdog(ctx, timeout)
	response, err := g.service.GetStatus(watchdog.ctx, connect.NewRequest(&remintv1.GetStatusRequest{}))
	if err := watchdog.stop(err); err != nil {
		return nil, err
	}
	message := response.Msg
	if !bytes.Equal(message.GetGenesisHash(), c.genesis.GenesisHash[:]) {
		return nil, newProofError("it serves the network with genesis hash %.32x, expected %s", message.GetGenesisHash(), c.genesis.GenesisHash)
	}
	seal, err := c.verifyEncodedSeal(message.GetSeal())
	if err != nil {
		return nil, err
	}
	header := &seal.Header
	sealedTime := time.UnixMilli(int64(header.TimeMs)).UTC()
	return &NetworkStatus{
		Gateway: g.url.Name, IsReady: message.GetReady(),
		OrderedHeight: max(message.GetOrderedHeight(), header.Height),
		SealedHeight:  header.Height, SealedTime: sealedTime, StateRoot: header.StateRoot,
		OrderedTransactions: message.GetOrderedTransactions(), SealedTransactions: message.GetSealedTransactions(),
		ConvictedExecutors: append([]uint32{}, message.GetConvictedExecutors()...),
		ConvictedVerifiers: append([]uint32{}, message.GetConvictedVerifiers()...),
		DemotedVerifiers:   append([]uint32{}, message.GetDemotedVerifiers()...),
	}, nil
}
