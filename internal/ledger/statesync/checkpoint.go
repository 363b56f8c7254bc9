package statesync

import (
	"cmp"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
)

const (
	// A step captures up to stepBytes, under at most stepCaptures holds of the read lock. With stepInterval,
	// a sweep writes at most 25 MB/s, an eighth of a slow disk, unless the cache is full of changes.
	stepBytes, stepCaptures = 512 << 10, 8
	stepInterval            = 20 * time.Millisecond
	// maintenanceInterval is the time between evictions, and between checks whether a sweep is due.
	maintenanceInterval = 50 * time.Millisecond
	// defaultCheckpointBytes is the stored block data after which a sweep is due. It bounds the replay of a restart.
	defaultCheckpointBytes = 128 << 20
	// A sweep is also due when misses have loaded 1/MissDivisor of the cache or maxMissedBytes, which bounds
	// the reads of that replay, and when the cache is 1/excessDivisor over its limit.
	MissDivisor, excessDivisor = 12, 32
	maxMissedBytes             = 112 << 20
	// Writers wait for the sweep while the cache is 1/overflowDivisor over its limit.
	overflowDivisor = 8
)

// Chain tells a Checkpointer how far the node has committed. Its functions run on the loop.
type Chain struct {
	// GetLatest describes the latest height whose commit has completed, without a CompleteHeight.
	GetLatest func() Base
	// GetDurableHeight returns the latest height that is synced in the block store.
	GetDurableHeight func() uint64
}

// Checkpointer schedules the write-back, the eviction and the preload of a State, while sealing continues.
type Checkpointer struct {
	env   node.Env
	state *State
	chain Chain
	// latest is the durable manifest.
	latest Manifest
	// isStepping is true while a job owns the state's writeBack, and isEvicting while one evicts or preloads.
	isStepping, isEvicting, isPreloaded bool
	cancelStep, onPreloaded             func()
	// replayBytes is the block data stored since the last sweep began. The next begins at dueBytes.
	replayBytes, dueBytes, minBytes int
	// The next sweep also begins when misses have loaded dueMissedBytes since the last one began.
	dueMissedBytes int64
	// nextSnapshot, if not nil, becomes the base with the next sweep, after which onInstalled is called.
	nextSnapshot *Base
	onInstalled  func()
	waiters      []func()

	heightGauge prometheus.Gauge
	waitCounter prometheus.Counter
}

func startCheckpointer(env node.Env, source *State, chain Chain, config *Config) *Checkpointer {
	c := &Checkpointer{
		env: env, state: source, chain: chain, latest: source.writeBack.manifest,
		minBytes: cmp.Or(config.CheckpointBytes, defaultCheckpointBytes), cancelStep: func() {}, onPreloaded: config.OnPreloaded,
		heightGauge: node.NewGauge(env, "remint_state_checkpoint_height", "Height above which a restart replays the archive."),
		waitCounter: node.NewCounter(env, "remint_state_write_waits_total", "Commits and snapshot pages that waited for the write-back of changed state pages."),
	}
	c.drawDueBytes()
	c.heightGauge.Set(float64(c.latest.BaseHeight))
	registerStateMetrics(env, source.database)
	node.Repeat(env, maintenanceInterval, c.startEviction)
	c.scheduleStep(maintenanceInterval)
	return c
}

// drawDueBytes sets the thresholds of the next sweep. It adds up to half, so that the executors, which all
// have the same writes and misses, do not all load their disks at once.
func (c *Checkpointer) drawDueBytes() {
	factor, statistics := 1+c.env.Random().Float64()/2, c.state.database.GetStatistics()
	c.dueBytes = int(factor * float64(c.minBytes))
	c.dueMissedBytes = int64(factor * float64(min(statistics.CacheLimitBytes/MissDivisor, maxMissedBytes)))
}

func (c *Checkpointer) startEviction() {
	database, isPreloaded := c.state.database, c.isPreloaded
	if c.isEvicting || isPreloaded && !database.NeedsEviction() {
		return
	}
	c.isEvicting = true
	c.env.Go(func() {
		const preloadsPerEviction = 16
		for count := 0; count < preloadsPerEviction && !isPreloaded; count++ {
			isPreloaded = !database.Preload()
		}
		database.Evict()
	}, func() {
		if isPreloaded && !c.isPreloaded && c.onPreloaded != nil {
			c.onPreloaded()
		}
		if c.isEvicting, c.isPreloaded = false, isPreloaded; !isPreloaded {
			c.startEviction()
		}
	})
}

// exceedsLimit reports whether the cache is more than 1/divisor over its limit.
func (c *Checkpointer) exceedsLimit(divisor int64) bool {
	statistics := c.state.database.GetStatistics()
	return statistics.CachedBytes-statistics.CacheLimitBytes > statistics.CacheLimitBytes/divisor
}

func (c *Checkpointer) isSweepDue() bool {
	statistics := c.state.database.GetStatistics()
	missedBytes := statistics.MissedBytes - c.state.writeBack.sweepMissedBytes
	return c.nextSnapshot != nil || c.replayBytes >= c.dueBytes ||
		c.replayBytes > 0 && (missedBytes > c.dueMissedBytes || c.exceedsLimit(excessDivisor))
}

func (c *Checkpointer) beginSweep() {
	base := new(c.chain.GetLatest())
	base.CompleteHeight = c.GetSnapshotHeight()
	c.state.writeBack.sweepBase, c.nextSnapshot = cmp.Or(c.nextSnapshot, base), nil
	c.state.writeBack.sweepMissedBytes = c.state.database.GetStatistics().MissedBytes
	c.replayBytes = 0
	c.drawDueBytes()
}

func (c *Checkpointer) scheduleStep(delay time.Duration) {
	c.cancelStep = c.env.After(delay, c.startStep)
}

// startStep captures and writes the next changes.
func (c *Checkpointer) startStep() {
	if c.isStepping {
		return
	}
	c.cancelStep()
	w, durableHeight := c.state.writeBack, c.chain.GetDurableHeight()
	if w.sweepBase == nil && c.isSweepDue() {
		c.beginSweep()
	}
	queuedBytes, isWritable := w.measureQueue(durableHeight)
	isCapturing := w.sweepBase != nil && queuedBytes < maxQueuedBytes
	if !isCapturing && !isWritable {
		c.scheduleStep(maintenanceInterval)
		c.releaseWaiters()
		return
	}
	c.isStepping = true
	var err error
	c.env.Go(func() {
		for count, byteCount := 0, 0; isCapturing && w.sweepBase != nil && count < stepCaptures && byteCount < stepBytes; count++ {
			byteCount += c.state.captureNext()
		}
		err = w.writeQueued(durableHeight)
	}, func() {
		if err != nil {
			c.env.Fail(fmt.Errorf("write state pages: %w", err))
			return
		}
		c.finishStep()
	})
}

func (c *Checkpointer) finishStep() {
	w := c.state.writeBack
	if w.manifest.BaseHeight > c.latest.BaseHeight {
		c.env.Logger().Debug("wrote checkpoint", "base_height", w.manifest.BaseHeight)
	}
	c.isStepping, c.latest = false, w.manifest
	c.heightGauge.Set(float64(c.latest.BaseHeight))
	if w.sweepBase != nil && (c.exceedsLimit(overflowDivisor) || c.onInstalled != nil) {
		c.scheduleStep(0)
	} else {
		c.scheduleStep(stepInterval)
		c.releaseWaiters()
	}
	if done := c.onInstalled; c.latest.BaseHeight > c.chain.GetLatest().Seal.Header.Height && done != nil {
		c.onInstalled = nil
		done()
	}
}

// WaitForSpace calls proceed at once, unless the cache overflows. It then waits for as much of the sweep as
// needs no later seal, so a writer never outruns the disk and never waits for itself.
func (c *Checkpointer) WaitForSpace(proceed func()) {
	if !c.exceedsLimit(overflowDivisor) {
		proceed()
		return
	}
	c.waitCounter.Inc()
	c.waiters = append(c.waiters, proceed)
	c.startStep()
}

func (c *Checkpointer) releaseWaiters() {
	waiters := c.waiters
	c.waiters = nil
	for _, proceed := range waiters {
		proceed()
	}
}

// InstallSnapshot writes the pages of the snapshot with record, makes it the checkpoint and calls done.
func (c *Checkpointer) InstallSnapshot(record *Base, done func()) {
	c.nextSnapshot, c.onInstalled = record, func() {
		// The seal comes first, so that no reader pairs a complete trie with the old one.
		c.state.seal.Store(&record.Seal)
		c.state.completeHeight.Store(record.CompleteHeight)
		done()
	}
	c.startStep()
}

// GetSnapshotHeight returns the CompleteHeight of the last installed snapshot, or 0.
func (c *Checkpointer) GetSnapshotHeight() uint64 {
	return cmp.Or(c.latest.Base, &Base{}).CompleteHeight
}

// HasPartialSnapshot reports whether the state is incomplete for another reason than an installed snapshot:
// one that was abandoned or interrupted, or a block store that lost heights.
func (c *Checkpointer) HasPartialSnapshot() bool {
	return !c.state.IsComplete() && c.GetSnapshotHeight() < c.state.completeHeight.Load()
}

// State returns the state that c writes back.
func (c *Checkpointer) State() *State { return c.state }

// Store returns the store of the checkpoint.
func (c *Checkpointer) Store() storage.Store { return c.state.writeBack.store }

// GetManifest returns the durable manifest.
func (c *Checkpointer) GetManifest() Manifest { return c.latest }

// AddReplayBytes counts blocks that a restart would replay.
func (c *Checkpointer) AddReplayBytes(byteCount int) { c.replayBytes += byteCount }
