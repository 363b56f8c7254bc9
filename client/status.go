package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// statusGracePeriod is how long GetStatus waits for other gateways after the first ready one.
const statusGracePeriod = 200 * time.Millisecond

// NetworkStatus is one gateway's view of the network. Only SealedHeight, SealedTime and StateRoot
// are proven.
type NetworkStatus struct {
	Gateway string `json:"gateway"`
	// IsReady is false while the gateway catches up or its seal is older than Config.MaxStaleness.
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

// GetStatus asks every gateway once and returns the status with the highest verified seal.
func (c *Client) GetStatus(ctx context.Context) (*NetworkStatus, error) {
	if len(c.gateways) == 0 {
		return nil, ErrNoGateways
	}
	type reply struct {
		status *NetworkStatus
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := make(chan reply, len(c.gateways))
	for _, g := range c.gateways {
		go func() {
			status, err := g.getStatus(ctx)
			if err != nil && !errors.Is(ctx.Err(), context.Canceled) {
				err = g.recordFailure(err)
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

func (g *gateway) getStatus(ctx context.Context) (*NetworkStatus, error) {
	c := g.client
	watchdog := startWatchdog(ctx, maxSilenceFactor*c.config.SilenceTimeout)
	response, err := g.service.GetStatus(watchdog.ctx, connect.NewRequest(&remintv1.GetStatusRequest{}))
	if err := watchdog.stop(err); err != nil {
		return nil, err
	}
	message := response.Msg
	if !bytes.Equal(message.GetGenesisHash(), c.genesis.GenesisHash[:]) {
		return nil, newProofError("it serves the network with genesis hash %.32x, expected %s", message.GetGenesisHash(), c.genesis.GenesisHash)
	}
	var seal protocol.Seal
	if err := wire.Decode(message.GetSeal(), &seal); err != nil {
		return nil, newProofError("seal: %w", err)
	}
	if err := c.verifySeal(&seal); err != nil {
		return nil, err
	}
	sealedTime := time.UnixMilli(int64(seal.Header.TimeMs)).UTC()
	return &NetworkStatus{
		Gateway: g.address, IsReady: message.GetReady() && time.Since(sealedTime) <= c.config.MaxStaleness,
		OrderedHeight: max(message.GetOrderedHeight(), seal.Header.Height),
		SealedHeight:  seal.Header.Height, SealedTime: sealedTime, StateRoot: seal.Header.StateRoot,
		OrderedTransactions: message.GetOrderedTransactions(), SealedTransactions: message.GetSealedTransactions(),
		ConvictedExecutors: append([]uint32{}, message.GetConvictedExecutors()...),
		ConvictedVerifiers: append([]uint32{}, message.GetConvictedVerifiers()...),
		DemotedVerifiers:   append([]uint32{}, message.GetDemotedVerifiers()...),
	}, nil
}
