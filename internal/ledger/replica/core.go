package replica

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/remint/remint/internal/ledger/ancestry"
	"github.com/remint/remint/internal/ledger/archive"
	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/follower"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/statesync"
	"github.com/remint/remint/internal/ledger/upstream"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/node"
)

// ledgerUpdate is the asynchronous change of the ledger that is in progress. There is at most one.
type ledgerUpdate uint8

const (
	noUpdate ledgerUpdate = iota
	// committingExecuted seals the node's own results. It is the only update that does not write the
	// trie, and so the only one that may overlap an execution.
	committingExecuted
	committingPulled
	rollingBack
	syncingSnapshot
)

// core is the part that Replica and Primary share.
type core struct {
	env      node.Env
	config   Config
	ledger   *ledger
	window   *window
	follower *follower.Follower
	records  *recordCursor
	backfill *backfill
	tracer   *ancestry.Tracer
	fetcher  *fetch.Fetcher
	server   *fetch.Server
	streams  *streamServer
	// upstreams and feed are nil on an executor.
	upstreams *upstream.Set
	feed      *upstream.Feed
	// getUnsealed, if not nil, returns the node's own result at a height that is not stored yet, or nil.
	getUnsealed func(height uint64) *protocol.ExecutedBlock
	// remote and archiver are nil without an external archive.
	remote   *archive.Bucket
	archiver *archive.Archiver
	// snapshots starts no sync before snapshotAllowedAt.
	snapshots         *statesync.Client
	snapshotAllowedAt time.Time
	// hasSealWaitStarted and hasSealWaitEnded are the state of the current epoch's wait in awaitEpochSeal.
	hasSealWaitStarted, hasSealWaitEnded bool
	// isReplayingSnapshot is true from the end of a snapshot until a commit is close to the network's height.
	isReplayingSnapshot bool
	// startHeight is the sealed height that the node had on disk.
	startHeight uint64
	update      ledgerUpdate
	// unlinkedHeights holds the heights that a gap in the trace separates from the node's seals.
	unlinkedHeights atomic.Pointer[heights.Set]
	// advance starts whatever work has become possible.
	advance func()
}

// open restores the ledger and starts the follower.
func (c *core) open(env node.Env, config Config, advance func(), onBlock func(*protocol.Block)) (err error) {
	c.config, c.advance = config, advance
	if c.ledger, err = openLedger(cmp.Or(config.ProcessEnv, env), &config); err != nil {
		return fmt.Errorf("open ledger: %w", err)
	}
	c.snapshots, c.startHeight = statesync.NewClient(c.ledger.checkpointer, c.ledger.installSnapshot), c.ledger.getHeight()
	if config.History.Archive != nil {
		c.remote = archive.NewBucket(config.History.Archive, c.ledger.store, c.ledger.ancestry)
	}
	c.followEpoch(env, onBlock)
	return nil
}

// followEpoch starts everything that depends on the members of config.Committee.
func (c *core) followEpoch(env node.Env, onBlock func(*protocol.Block)) {
	config, advance := &c.config, c.advance
	c.env, c.fetcher = env, fetch.NewFetcher(env)
	c.ledger.ancestry.EnterEpoch(config.Committee, c.ledger.seal.Header)
	c.window = newWindow(env, c.fetcher, config.Committee, newSourceSet(env, config.Committee, c.upstreams), c.ledger.getHeight(), advance)
	c.hasSealWaitStarted, c.hasSealWaitEnded = false, false
	c.snapshots.FollowEpoch(env, c.fetcher, config.Committee, c.window.sources.listPeers)
	c.records = &recordCursor{committee: config.Committee, ledger: c.ledger, nextHeight: c.ledger.getHeight() + 1}
	if c.update == syncingSnapshot {
		c.records.snapshotHeight = config.Committee.GetBaseHeight() + 1
	}
	archiveEnv := env
	if c.remote != nil {
		archiveEnv = detachedEnv{Env: env, workEnv: cmp.Or(config.History.WorkEnv, env)}
		c.archiver = archive.StartArchiver(archiveEnv, c.remote, config.Committee, c.ledger.getPruneHeight)
	}
	c.checkFirstRecords(archiveEnv)
	c.startServer(archiveEnv)
	c.backfill = startBackfill(env, backfillConfig{
		committee: config.Committee, ledger: c.ledger, window: c.window, archiver: c.archiver, addNextSeals: c.addNextSeals,
		upstreams: c.upstreams, isCurrent: func() bool { return c.follower.IsCurrent() },
		nodeKey: config.NodeKey, relayHoldings: func(relayed *RelayedHoldings) { c.feed.Broadcast(relayed) },
		getNetworkHeight: c.records.getNetworkHeight, isLedgerIdle: func() bool { return c.update == noUpdate },
	})
	c.startTracer(archiveEnv)
	evidence := newEvidenceChecker(env, config, c.window)
	onSeal := func(record *protocol.SealRecord) {
		if header := &record.Approved.Result.Header; c.records.snapshotHeight > 0 {
			c.records.snapshotHeight = header.Height + 1
			c.snapshots.AddResult(header)
			return
		}
		c.records.nextHeight = record.Approved.Result.Header.Height + 1
		c.window.addRecord(record)
		evidence.startChecks()
		advance()
	}
	onStatus := func() {
		if err := c.checkOwnChain(); err != nil {
			env.Fail(err)
			return
		}
		// The consensus nodes may have pruned the records that precede this seal.
		c.snapshots.AddResult(new(c.follower.GetLatestSeal().Header))
		advance()
	}
	c.follower = follower.New(env, follower.Config{
		Committee: config.Committee, OnBlock: onBlock, OnRun: config.OnRun, OnSeal: onSeal, OnStatus: onStatus,
		OnSealsRevoked: func() { c.discardRecords(evidence) }, Upstreams: config.Upstreams, ActiveUpstreams: c.upstreams.ListActive(),
	})
	evidence.follower = c.follower
	follower.HandleFeed(c.follower, evidence.handleRecords)
	c.records.follower = c.follower
	if c.records.updateSealRange(); c.isBeforeEpoch() {
		startHistoryFetcher(env, config.Committee, c.ledger, c.window, c.records)
	}
}

// discardRecords drops the uncommitted records of this epoch, and asks the follower for them again.
func (c *core) discardRecords(evidence *evidenceChecker) {
	keptHeight := max(c.ledger.getHeight(), c.config.Committee.GetBaseHeight())
	for height := keptHeight + 1; height <= c.window.baseHeight+windowHeights; height++ {
		c.window.releaseSlot(height)
	}
	c.records.nextHeight, evidence.nextHeight = min(c.records.nextHeight, keptHeight+1), keptHeight+1
	c.records.updateSealRange()
}

// isBeforeEpoch reports whether the ledger lacks heights of earlier epochs.
func (c *core) isBeforeEpoch() bool { return c.ledger.getHeight() < c.config.Committee.GetBaseHeight() }

// commitBlocks makes blocks the next sealed heights, calls onCommitted and then delivers them.
// update is committingExecuted or committingPulled.
func (c *core) commitBlocks(blocks []*Sealed, update ledgerUpdate, onCommitted func()) {
	c.update = update
	startedAt := c.env.Now()
	for _, sealed := range blocks {
		c.ledger.commitWaitTimer.Observe(startedAt.Sub(c.window.slots[sealed.Block.Block.Header.Height].recordedAt))
	}
	c.ledger.commitBlocks(blocks, update == committingExecuted, func() {
		c.ledger.commitTimer.Observe(c.env.Now().Sub(startedAt))
		c.window.advanceBase(c.ledger.getHeight())
		c.isReplayingSnapshot = c.isReplayingSnapshot && c.ledger.getHeight()+rejoinLag < c.GetNetworkHeight()
		if onCommitted != nil {
			onCommitted()
		}
		if c.config.OnSealed != nil {
			for _, sealed := range blocks {
				c.config.OnSealed(sealed)
			}
		}
		c.update = noUpdate
		c.records.skipCommittedHeights()
		c.records.updateSealRange()
		c.advance()
		c.backfill.resumeRestore()
		c.pruneStore()
	})
}

// GetNetworkHeight returns the highest height that is known to be sealed.
func (c *core) GetNetworkHeight() uint64 { return c.records.getNetworkHeight() }

// Follower returns the follower of the consensus chain. The caller must not set its seal range.
func (c *core) Follower() *follower.Follower { return c.follower }

// Fetcher returns the fetcher of the current epoch.
func (c *core) Fetcher() *fetch.Fetcher { return c.fetcher }

// GetSeal returns the seal of the local sealed state. It is safe for concurrent use.
func (c *core) GetSeal() protocol.Seal { return c.ledger.state.GetSeal() }
