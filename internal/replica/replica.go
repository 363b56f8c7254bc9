package replica

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/remint/remint/internal/follower"
	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/state"
)

const (
	// maxReadyLag is the number of heights that a ready replica may be behind the latest seal.
	maxReadyLag = 64
	// consumerRetryDelay is the time after which a busy consumer is asked again.
	consumerRetryDelay = 5 * time.Millisecond
)

// ErrIncomplete reports that a snapshot is being applied, so that there is no state to read.
var ErrIncomplete = errors.New("the state is being synchronized from a snapshot")

// Config configures a Replica or a Primary. Callbacks run on the loop, and nil ones are skipped.
type Config struct {
	Committee *protocol.Committee
	// LoadGenesis returns the state at height 0. It is called only if there is no checkpoint.
	LoadGenesis func() (*state.Trie, error)
	// RetainedHeights is the least number of recent heights that the archive keeps. 0 keeps all.
	RetainedHeights uint64
	// OnSealed receives each height above the one that GetSeal returns after the constructor, in
	// order. The state and the archive already include it.
	OnSealed func(*Sealed)
	// OnSkipped receives, in place of OnSealed, each height that a snapshot has replaced.
	OnSkipped func(height uint64)
	// OnBlock receives finalized blocks in ascending order. A Replica skips old ones.
	OnBlock func(*protocol.Block)
	// IsConsumerBusy makes a Replica postpone the next heights while it returns true.
	IsConsumerBusy func() bool

	// ProcessEnv, which outlives the epoch, is required for Replica.EnterEpoch.
	ProcessEnv node.Env
	// Memory, if not nil, passes the state from a stopped Primary to the next in the same process.
	Memory *Memory
	// checkpointBytes, if not 0, replaces defaultCheckpointBytes.
	checkpointBytes int
	// snapshotOverhead, if not 0, replaces defaultSnapshotOverhead.
	snapshotOverhead time.Duration
}

// Sealed is a verified sealed block. It is read-only.
type Sealed struct {
	Block *protocol.SealedBlock
	// Checked has one element per chunk. It is nil if a Primary executed the block itself.
	Checked []protocol.CheckedEffects
	// encodedEffects, if not nil, holds the encoding of each of Block.Effects.
	encodedEffects [][]byte
}

func (s *Sealed) getEncodedEffects(chunkIndex int) []byte {
	if s.encodedEffects != nil {
		return s.encodedEffects[chunkIndex]
	}
	return encodeEffects(&s.Block.Effects[chunkIndex])
}

// core is the part that Replica and Primary share.
type core struct {
	env      node.Env
	config   Config
	ledger   *ledger
	window   *window
	follower *follower.Follower
	// snapshots starts no sync before snapshotAllowedAt.
	snapshots         *snapshotClient
	snapshotAllowedAt time.Time
	// committedAt is the time of the last commit, or of the epoch's start on this node.
	committedAt time.Time
	// nextRecordHeight is the height of the next seal record from the follower.
	nextRecordHeight uint64
	// isCommitting is true during a commit, a rollback or a snapshot sync.
	isCommitting bool
	// advance starts whatever work has become possible.
	advance func()
}

// open restores the ledger and starts the follower. onSlot, if not nil, sees each new record.
func (c *core) open(env node.Env, config Config, advance func(), onBlock func(*protocol.Block), onSlot func(*slot)) (err error) {
	c.config, c.advance = config, advance
	if c.ledger, err = openLedger(cmp.Or(config.ProcessEnv, env), &config); err != nil {
		return fmt.Errorf("open ledger: %w", err)
	}
	c.snapshots = &snapshotClient{ledger: c.ledger}
	c.followEpoch(env, onBlock, onSlot)
	return nil
}

// followEpoch starts everything that depends on the members of config.Committee.
func (c *core) followEpoch(env node.Env, onBlock func(*protocol.Block), onSlot func(*slot)) {
	config, advance := &c.config, c.advance
	c.env, c.committedAt = env, env.Now()
	counters := newPartCounters(env)
	c.window = newWindow(env, config.Committee, counters, maxPulledChunks, advance)
	c.window.resetBase(c.ledger.getHeight())
	c.snapshots.followEpoch(env, config.Committee)
	startBackfill(env, config.Committee, c.ledger, counters, func() bool {
		return c.ledger.state.isComplete() && c.GetNetworkHeight() <= c.ledger.getHeight()+maxReadyLag
	})
	c.nextRecordHeight = c.ledger.getHeight() + 1
	evidence := newEvidenceChecker(env, config.Committee, c.window)
	onSeal := func(record *protocol.SealRecord) {
		c.nextRecordHeight = record.Approved.Result.Header.Height + 1
		if s := c.window.addRecord(record); s != nil && onSlot != nil {
			onSlot(s)
		}
		evidence.startChecks()
		advance()
	}
	c.follower = follower.New(env, follower.Config{Committee: config.Committee, OnBlock: onBlock, OnSeal: onSeal, OnStatus: advance})
	if c.updateSealRange(); c.isBeforeEpoch() {
		startHistoryFetcher(c)
	}
}

// isBeforeEpoch reports whether the ledger lacks heights of earlier epochs.
func (c *core) isBeforeEpoch() bool { return c.ledger.getHeight() < c.config.Committee.GetBaseHeight() }

func (c *core) updateSealRange() {
	if c.nextRecordHeight > c.config.Committee.GetBaseHeight() {
		c.follower.SetSealRange(c.nextRecordHeight, c.ledger.getHeight()+windowHeights)
	}
}

// commitBlocks makes blocks the next sealed heights, calls onCommitted and then delivers them.
func (c *core) commitBlocks(blocks []*Sealed, isExecuted bool, onCommitted func()) {
	c.isCommitting = true
	c.ledger.commitBlocks(blocks, isExecuted, func() {
		c.committedAt = c.env.Now()
		c.window.advanceBase(c.ledger.getHeight())
		if onCommitted != nil {
			onCommitted()
		}
		if c.config.OnSealed != nil {
			for _, sealed := range blocks {
				c.config.OnSealed(sealed)
			}
		}
		c.isCommitting = false
		c.updateSealRange()
		c.advance()
	})
}

// GetNetworkHeight returns the highest height that is known to be sealed.
func (c *core) GetNetworkHeight() uint64 {
	return max(c.follower.GetLatestSeal().Header.Height, c.follower.GetTip().Standing.SealedHeight, c.nextRecordHeight-1)
}

// Follower returns the follower of the consensus chain. The caller must not set its seal range.
func (c *core) Follower() *follower.Follower { return c.follower }

// GetSeal returns the seal of the local sealed state. It is safe for concurrent use.
func (c *core) GetSeal() protocol.Seal { return *c.ledger.state.seal.Load() }

// GetFirstHeight returns the height from which the archive is complete. It is safe for concurrent use.
func (c *core) GetFirstHeight() uint64 { return c.ledger.archive.firstHeight.Load() }

// GetBlock returns the sealed block at height. Its error wraps ErrNotFound for height 0 and heights
// that are not archived yet, and ErrNotRetained for older ones. It is safe for concurrent use.
func (c *core) GetBlock(height uint64) (*protocol.SealedBlock, error) {
	block, err := c.ledger.archive.getHead(height)
	if err != nil {
		return nil, err
	}
	for index := range block.Record.Approved.Result.Chunks {
		effects, err := c.ledger.archive.getEffects(height, index)
		if err != nil {
			return nil, err
		}
		block.Effects = append(block.Effects, *effects)
	}
	return block, nil
}

// GetHead is GetBlock without the Effects.
func (c *core) GetHead(height uint64) (*protocol.SealedBlock, error) {
	return c.ledger.archive.getHead(height)
}

// GetChunk is GetBlock for one chunk, without reading the others.
func (c *core) GetChunk(height uint64, chunkIndex int) (*protocol.SealRecord, *protocol.ChunkEffects, error) {
	head, err := c.ledger.archive.getHead(height)
	if err != nil {
		return nil, nil, err
	}
	effects, err := c.ledger.archive.getEffects(height, chunkIndex)
	if err != nil {
		return nil, nil, err
	}
	return &head.Record, effects, nil
}

// Replica is a copy of the sealed state and of all sealed blocks, built without execution. Its
// methods may be called only from the loop, unless documented otherwise.
type Replica struct {
	core
	stream  stream
	onBlock func(*protocol.Block)
	// readyHeight is the height to reach before answering. It is valid once hasReadyHeight.
	readyHeight     uint64
	hasReadyHeight  bool
	nextBlockHeight uint64
	retryScheduled  bool
}

// Follow restores the sealed state from disk and then keeps it at the latest seal.
func Follow(env node.Env, config Config) (*Replica, error) {
	r := &Replica{}
	if config.OnBlock != nil {
		r.onBlock = func(block *protocol.Block) {
			r.nextBlockHeight = block.Header.Height + 1
			config.OnBlock(block)
			r.updateBlockRange()
		}
	}
	if err := r.open(env, config, r.advanceReplica, r.onBlock, r.stream.recordSeal); err != nil {
		return nil, err
	}
	r.startStream()
	return r, nil
}

// EnterEpoch follows committee in env. The Env of the previous epoch must have stopped.
func (r *Replica) EnterEpoch(env node.Env, committee *protocol.Committee) {
	r.config.Committee, r.nextBlockHeight, r.retryScheduled = committee, 0, false
	r.followEpoch(env, r.onBlock, r.stream.recordSeal)
	r.startStream()
	r.advanceReplica()
}

func (r *Replica) startStream() {
	r.stream = stream{env: r.env, window: r.window, replacedAt: map[*source]time.Time{}}
	node.Repeat(r.env, streamRenewalInterval/2, r.advanceReplica)
}

// IsReady reports whether the replica has caught up with the network and is still close to it.
func (r *Replica) IsReady() bool {
	return r.hasReadyHeight && r.follower.IsCurrent() && r.ledger.getHeight() >= r.readyHeight && r.ledger.state.isComplete()
}

// ReadSealed calls read with the sealed state and its seal, under a read lock that delays the next
// height, or returns ErrIncomplete. It is safe for concurrent use.
func (r *Replica) ReadSealed(read func(trie *state.Trie, seal *protocol.Seal)) error {
	err := ErrIncomplete
	r.ledger.state.Read(func(trie *state.Trie) {
		if r.ledger.state.isComplete() {
			err = nil
			read(trie, r.ledger.state.seal.Load())
		}
	})
	return err
}

func (r *Replica) advanceReplica() {
	r.commitComplete()
	networkHeight := r.GetNetworkHeight()
	isLagging := networkHeight > r.ledger.getHeight()+maxReadyLag
	if r.follower.IsCurrent() && (!r.hasReadyHeight || isLagging) {
		r.readyHeight, r.hasReadyHeight = networkHeight, true
	}
	r.window.pullParts()
	if !isLagging {
		r.stream.maintainLease()
	}
	if r.config.OnBlock != nil {
		r.updateBlockRange()
	}
}

func (r *Replica) commitComplete() {
	if r.isCommitting || r.retryScheduled || r.startSnapshot() {
		return
	}
	blocks := r.window.listComplete()
	switch {
	case len(blocks) == 0:
	case r.config.IsConsumerBusy != nil && r.config.IsConsumerBusy():
		r.retryScheduled = true
		r.env.After(consumerRetryDelay, func() {
			r.retryScheduled = false
			r.commitComplete()
		})
	default:
		r.commitBlocks(blocks, false, nil)
	}
}

// updateBlockRange follows the blocks near the tip only.
func (r *Replica) updateBlockRange() {
	tipHeight := r.follower.GetTip().Height
	if r.nextBlockHeight == 0 || r.nextBlockHeight+maxReadyLag < tipHeight {
		r.nextBlockHeight = max(tipHeight, 1)
	}
	r.follower.SetBlockRange(r.nextBlockHeight, r.nextBlockHeight+maxReadyLag)
}
