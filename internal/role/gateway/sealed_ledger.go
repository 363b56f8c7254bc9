package gateway

import (
	"context"
	"sync/atomic"

	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/node"
)

// sealedLedger is a gateway's copy of the sealed chain, with its index. It proves values and receipts, and knows
// whether it is current.
type sealedLedger struct {
	env        node.Env
	storefront Storefront
	// committee is that of epoch 0, and latest that of the current epoch.
	committee      *protocol.Committee
	latest         atomic.Pointer[protocol.Committee]
	replica        *replica.Replica
	index          Index
	archiveLookups *archiveLookups
	metrics        metrics
	forger         forger

	// readinessErr is the reason for which IsReady last returned false, or points to nil.
	readinessErr atomic.Pointer[error]
	// answered is the highest block of which receipts may have been sent before its commit.
	answered atomic.Pointer[answeredBlock]
	// nextSeal is closed and replaced at each sealed height.
	nextSeal atomic.Pointer[chan struct{}]
}

// initialize sets every field but replica and index.
func (l *sealedLedger) initialize(env node.Env, config *Config) {
	l.env, l.storefront, l.committee = env, config.Storefront, config.Committee.FindByEpoch(0)
	l.metrics, l.archiveLookups = newMetrics(env), newArchiveLookups()
	l.latest.Store(config.Committee)
	l.readinessErr.Store(&ErrNotReady)
	l.answered.Store(&answeredBlock{})
	l.nextSeal.Store(new(make(chan struct{})))
}

// Status is a gateway's view of the network.
type Status struct {
	IsReady bool
	// Tip is the latest finalized block.
	Tip protocol.BlockHeader
	// Seal is that of the local sealed state.
	Seal protocol.Seal
}

// GetStatus returns the current status.
func (l *sealedLedger) GetStatus() Status {
	return Status{IsReady: l.IsReady(), Tip: *l.replica.Follower().GetTip(), Seal: l.replica.GetSeal()}
}

// GetLedger returns the gateway's sealed chain.
func (l *sealedLedger) GetLedger() *replica.Replica { return l.replica }

func (l *sealedLedger) getSealedHeight() uint64 { return l.replica.GetSeal().Header.Height }

// handleSkipped publishes the height of a snapshot, which no further seal follows while sealing is halted.
func (l *sealedLedger) handleSkipped(height uint64) {
	if height == l.getSealedHeight() {
		l.index.SkipTo(height)
		l.index.Flush()
		l.publishSeal()
	}
}

// publishSeal updates the readiness, and wakes the callers of waitForSeal.
func (l *sealedLedger) publishSeal() {
	l.IsReady()
	close(*l.nextSeal.Swap(new(make(chan struct{}))))
}

// waitForSeal returns once height is sealed or ctx ends. It is safe for concurrent use.
func (l *sealedLedger) waitForSeal(ctx context.Context, height uint64) error {
	// The channel is loaded before the height, so a seal between the two still closes it.
	for next := l.nextSeal.Load(); l.getSealedHeight() < height; next = l.nextSeal.Load() {
		select {
		case <-*next:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// getSealedHead returns the block at height without its effects. It is safe for concurrent use.
func (l *sealedLedger) getSealedHead(height uint64) (*protocol.SealedBlock, error) {
	if err := l.checkSealed(height, l.getSealedHeight()); err != nil {
		return nil, err
	}
	return l.replica.GetHead(height)
}

// GetBlock returns the sealed block at height, or an error that wraps replica.ErrNotFound. It is
// safe for concurrent use.
func (l *sealedLedger) GetBlock(height uint64) (*protocol.SealedBlock, error) {
	return l.replica.GetBlock(height)
}
