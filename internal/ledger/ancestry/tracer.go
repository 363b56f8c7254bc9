package ancestry

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/health"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

const (
	// traceInterval is the time after which a source that lacked a header is tried again.
	traceInterval = time.Second
	// maxReadHeaders bounds the blocks that one step reads from the disk or the archive.
	maxReadHeaders     = 1024
	expectedReplyBytes = 256 << 10
	// syncIntervalCount is the number of traceIntervals between two syncs of the store.
	syncIntervalCount = 30
)

// ErrTracing reports that the node cannot use some blocks of its disk or its archive yet. It still serves.
var ErrTracing = health.MarkError(health.Serving, errors.New("tracing old heights from this node's seals"))

// TracerConfig holds the dependencies of a Tracer. Its functions run on the loop, except for ReadArchived.
type TracerConfig struct {
	Store   *Store
	Blocks  *blockstore.Store
	Fetcher *fetch.Fetcher
	// ListPeers returns the nodes that may be asked, in the order in which they are.
	ListPeers func() []peer.ID
	// ListArchived returns the heights that ReadArchived can be called for, in the work of ArchiveEnv.
	ListArchived func() heights.Set
	ReadArchived HeaderReader
	ArchiveEnv   node.Env
	// OnProgress is called after headers were added.
	OnProgress func()
}

// Tracer fills each gap of a Store from its top, whose result ID is known. It reads the blocks that are on the disk, and asks
// peers for the other headers. It reads the archive, which has only whole blocks, while no peer delivers maxReadHeaders at once,
// so that a faulty peer cannot set the pace with small replies.
type Tracer struct {
	TracerConfig
	env node.Env
	// job is nil, or asks the peers.
	job                    *fetch.Job
	isReading, isRepairing bool
	// idleCount counts the intervals since the last reply of at least maxReadHeaders. It also makes the gaps take turns.
	idleCount, intervalCount int
	// refusingPeers and unreadable hold the peers and the tops of gaps that have failed in this interval.
	refusingPeers []peer.ID
	unreadable    heights.Set

	untracedGauge prometheus.Gauge
}

// StartTracer starts the Tracer of an epoch.
func StartTracer(env node.Env, config TracerConfig) *Tracer {
	t := &Tracer{
		TracerConfig: config, env: env,
		untracedGauge: node.NewGauge(env, "remint_replica_untraced_heights", "Sealed heights that the node has not traced from its own seals."),
	}
	env.After(0, t.Advance)
	node.Repeat(env, traceInterval, t.handleTick)
	return t
}

func (t *Tracer) handleTick() {
	t.refusingPeers, t.unreadable = nil, nil
	if t.job != nil {
		t.idleCount++
	}
	if t.intervalCount++; t.intervalCount%syncIntervalCount == 0 {
		t.env.Go(func() { _ = t.Store.Sync() }, func() {})
	}
	t.untracedGauge.Set(float64(t.Store.ListGaps().CountHeights()))
	t.Advance()
}

// CheckComplete returns an ErrTracing while the top of a gap is on the disk or in the archive, or the accumulator is being repaired (I15).
func (t *Tracer) CheckComplete() error {
	if t.Store.needsRepair() {
		return fmt.Errorf("%w: their accumulator is being repaired", ErrTracing)
	}
	readable := slices.Concat(t.Blocks.ListStoredHeights(), t.ListArchived())
	for _, gap := range t.Store.ListGaps() {
		if slices.ContainsFunc(readable, func(span heights.Range) bool { return span.First <= gap.Last && gap.Last <= span.Last }) {
			return fmt.Errorf("%w: heights %s remain", ErrTracing, heights.Set{gap})
		}
	}
	return nil
}

// listTops returns, highest first, the part of available that ends at the top of each gap.
func (t *Tracer) listTops(available heights.Set) (tops []heights.Range) {
	for _, gap := range slices.Backward(t.Store.ListGaps()) {
		if usable := available.IntersectSet(heights.Set{gap}); len(usable) > 0 && usable[len(usable)-1].Last == gap.Last {
			tops = append(tops, usable[len(usable)-1])
		}
	}
	return tops
}

// listRemoteTops is listTops for the heights that the disk lacks. Those on it are read there, which also checks them.
func (t *Tracer) listRemoteTops() []heights.Range {
	return t.listTops(heights.MakeSet(1, blockstore.MaxHeight).RemoveRanges(t.Blocks.GetStored().RemoveRanges(t.unreadable...)...))
}

// Advance starts the reads and the fetch that have become possible.
func (t *Tracer) Advance() {
	if !t.isRepairing && t.Store.needsRepair() {
		t.isRepairing = true
		t.env.Go(t.Store.repairTree, func() {
			t.isRepairing = false
			t.Advance()
		})
	}
	if len(t.listRemoteTops()) == 0 {
		t.job.Cancel()
		t.job, t.idleCount = nil, 0
	} else if t.job == nil {
		t.startFetch()
	}
	if t.isReading {
		return
	}
	onDisk := t.Blocks.GetStored().RemoveRanges(t.unreadable...)
	if tops := t.listTops(onDisk); len(tops) > 0 {
		t.startRead(t.env, tops[0], t.readLocal)
	} else if tops := t.listTops(t.ListArchived().RemoveRanges(onDisk...).RemoveRanges(t.unreadable...)); len(tops) > 0 && t.idleCount > 1 {
		t.startRead(t.ArchiveEnv, tops[0], t.ReadArchived)
	}
}

func (t *Tracer) readLocal(height uint64) (*protocol.ResultHeader, error) {
	head, err := t.Blocks.GetHead(height)
	if err != nil {
		return nil, err
	}
	return &head.Record.Approved.Result.Header, head.CheckHead(height)
}

// startRead adds each header before it reads the next, so that read is called only for proven heights.
func (t *Tracer) startRead(env node.Env, span heights.Range, read HeaderReader) {
	t.isReading = true
	height := span.Last
	var err error
	env.Go(func() {
		for ; height >= span.First && span.Last-height < maxReadHeaders; height-- {
			var header *protocol.ResultHeader
			if header, err = read(height); err == nil {
				_, err = t.Store.AddAncestors([]protocol.ResultHeader{*header})
			}
			if err != nil {
				return
			}
		}
	}, func() {
		next := heights.Range{First: height, Last: height}
		if t.isReading = false; err != nil {
			t.unreadable = t.unreadable.AddRange(next)
		}
		// An earlier release may have backfilled the block of a clone.
		if errors.Is(err, ErrOtherChain) && t.Blocks.ListStoredHeights().ContainsRange(next) {
			t.env.Logger().Warn("deleting a block of another ledger with this genesis", "error", err)
			t.Blocks.DeleteHeights(next)
		}
		t.finishStep()
	})
}

func (t *Tracer) finishStep() {
	t.Advance()
	t.OnProgress()
}

func (t *Tracer) startFetch() {
	t.job = fetch.Start(t.Fetcher, fetch.Spec{
		Kind: fetch.Headers, Timeout: traceInterval, KeepsOrder: true, ExpectedBytes: expectedReplyBytes, MaxBytes: maxReplyHeaders * maxHeaderBytes,
		ListSources: func() []peer.ID {
			if len(t.listRemoteTops()) == 0 {
				return nil
			}
			return slices.DeleteFunc(t.ListPeers(), func(id peer.ID) bool { return slices.Contains(t.refusingPeers, id) })
		},
		GetName: func(peer.ID) wire.Coder {
			// A commit, off the loop, may have closed the last gap.
			tops := append(t.listRemoteTops(), heights.Range{First: 1, Last: 1})
			return &tops[t.idleCount%max(len(tops)-1, 1)]
		},
		OnFailure: func(source peer.ID, _ *fetch.Refusal) { t.refusingPeers = append(t.refusingPeers, source) },
	}, t.addReply, func(_ peer.ID, addedCount int) {
		if t.job = nil; addedCount >= maxReadHeaders {
			t.idleCount = 0
		}
		t.finishStep()
	})
}

// addReply adds the headers in data, which answers the request with name.
func (t *Tracer) addReply(name, data []byte) (addedCount int, err error) {
	var span heights.Range
	if err := wire.Decode(name, &span); err != nil {
		return 0, err
	}
	headers, err := decodeHeaders(span, data)
	if err != nil {
		return 0, err
	}
	if addedCount, err = t.Store.AddAncestors(headers); errors.Is(err, ErrUnproven) {
		return 0, fetch.ErrUnusable
	}
	return addedCount, err
}
