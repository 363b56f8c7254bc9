package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/ancestry"
	"github.com/remint/remint/internal/ledger/archive"
	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/upstream"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
)

const (
	// backfillBytesPerSecond, about 40,000 tx/s, leaves the cores, the links and the disk to the live heights.
	backfillBytesPerSecond = 12 << 20
	// maxStallCount is the number of holdingsIntervals after which a node that gets no block although
	// it is behind asks the holders for whole blocks.
	maxStallCount = 3
)

func getBackfillDelay(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / backfillBytesPerSecond
}

// backfillConfig holds the dependencies of a backfill.
type backfillConfig struct {
	committee *protocol.Committee
	ledger    *ledger
	window    *window
	// archiver is nil without an external archive.
	archiver *archive.Archiver
	// addNextSeals makes the next heights provable.
	addNextSeals     func()
	getNetworkHeight func() uint64
	// isLedgerIdle reports whether no ledgerUpdate is in progress.
	isLedgerIdle func() bool
	upstreams    *upstream.Set
	// isCurrent is that of the follower.
	isCurrent func() bool
	// nodeKey is that of Config. relayHoldings is called only on a gateway.
	nodeKey       *eddsa.PrivateKey
	relayHoldings func(*RelayedHoldings)
}

// backfill fetches whole blocks from the external archive or any peer that claims them: the missing
// heights, and the next heights if no executor serves their parts. It takes only heights that
// the node has traced from its own seals, and verifies each block's evidence too. It runs one job at a time, which bounds what a false claim costs.
type backfill struct {
	backfillConfig
	env     node.Env
	holders *holders
	// job is nil, or fetches blocks from peers: the next heights if isJobRestoring, and otherwise missing ones.
	job            *fetch.Job
	isJobRestoring bool
	// isBusy lasts for a read of the disk or the archive, and from a write to the end of its pause. The fetch began at startedAt.
	isBusy    bool
	startedAt time.Time
	// prefix is nil, or the verified start of a block, which any holder may continue.
	prefix *Sealed
	// stallCount counts the intervals that the node has spent behind the network at stalledHeight.
	stallCount    int
	stalledHeight uint64
	// restoreHeight is the height up to which the next heights are fetched.
	restoreHeight uint64
	missingGauge  prometheus.Gauge
}

func startBackfill(env node.Env, config backfillConfig) *backfill {
	b := &backfill{
		backfillConfig: config, env: env,
		missingGauge: node.NewGauge(env, "remint_replica_missing_heights", "Sealed heights that the node should hold and lacks."),
	}
	b.holders = newHolders(b.env, config, func() {
		// The time for which a job has waited without this executor says nothing about it.
		if b.job != nil && b.job.IsWaiting() && !b.isBusy {
			b.cancelJob()
		}
		b.startFetch()
	})
	node.Repeat(b.env, holdingsInterval, b.handleTick)
	return b
}

func (b *backfill) listMissingHeights() heights.Set {
	return b.ledger.store.ListMissingHeights(b.archiver.ListUnarchivedHeights())
}

func (b *backfill) handleTick() {
	height, networkHeight := b.ledger.getHeight(), b.getNetworkHeight()
	if b.stallCount++; height != b.stalledHeight || height >= networkHeight {
		b.stallCount, b.stalledHeight = 0, height
	} else if b.stallCount >= maxStallCount && !b.window.isLinkSaturated() {
		b.restoreHeight = networkHeight
		// A snapshot may have become due, and no message arrives while the network is halted.
		b.window.onChange()
	}
	missing := b.listMissingHeights()
	b.missingGauge.Set(float64(missing.CountHeights()))
	b.holders.exchangeHoldings(len(missing) > 0 || height < b.restoreHeight)
	b.startFetch()
}

// hasStalledFor reports whether the node has been behind the network at its present height for more than duration.
func (b *backfill) hasStalledFor(duration time.Duration) bool {
	return b.stalledHeight == b.ledger.getHeight() && time.Duration(b.stallCount)*holdingsInterval > duration
}

// countPrunedHolders returns the number of executors that are ahead of a stalled node and lack its next
// height. Such a node may get no seal record either, and so no refusal.
func (b *backfill) countPrunedHolders() (count int) {
	next := heights.Range{First: b.ledger.getHeight() + 1, Last: b.ledger.getHeight() + 1}
	if !b.hasStalledFor(maxStallCount * holdingsInterval) {
		return 0
	}
	for _, executor := range b.holders.executors {
		if claimed := executor.claimed; len(claimed) > 0 && claimed[len(claimed)-1].Last > next.Last && !claimed.ContainsRange(next) {
			count++
		}
	}
	return count
}

// selectNextRange returns the claimed heights that continue the ledger.
func (b *backfill) selectNextRange(claimed heights.Set) (heights.Range, bool) {
	height := b.ledger.getHeight()
	usable := claimed.IntersectSet(heights.Set{{First: height + 1, Last: min(height+maxRequestHeights, b.restoreHeight)}}).IntersectSet(b.ledger.ancestry.GetStored())
	if len(usable) == 0 || usable[0].First != height+1 {
		return heights.Range{}, false
	}
	return usable[0], true
}

// selectMissingRange returns the highest claimed heights that the archive lacks. Once the extent has many
// ranges they must touch one, so that scattered claims cannot make it outgrow a Holdings message.
func (b *backfill) selectMissingRange(claimed heights.Set) (heights.Range, bool) {
	held, missing := b.ledger.store.GetHeld(), b.listMissingHeights().IntersectSet(b.ledger.ancestry.GetStored())
	for _, usable := range slices.Backward(claimed.IntersectSet(missing)) {
		usable.First = usable.Last - min(usable.Last-usable.First, maxRequestHeights-1)
		if len(held.AddRange(usable)) <= max(len(held), blockstore.MaxBackfillRanges) {
			return usable, true
		}
	}
	return heights.Range{}, false
}

// isRestoring reports whether the next heights are fetched as whole blocks.
func (b *backfill) isRestoring() bool { return b.ledger.getHeight() < b.restoreHeight }

// startFetch leaves a job alone while it makes progress. Otherwise the disk and the archive are tried again.
func (b *backfill) startFetch() {
	if b.isBusy {
		return
	}
	if b.job != nil && (b.isJobRestoring != b.isRestoring() || !b.isJobRestoring && len(b.listMissingHeights()) == 0) {
		b.cancelJob()
	}
	if b.job == nil {
		b.startedAt = b.env.Now()
	}
	switch height := b.ledger.getHeight(); {
	case b.job != nil && !b.job.IsWaiting() && b.job.GetIdleTime() < blocksTimeout:
	case b.isRestoring():
		if b.isLedgerIdle() && height >= b.window.restoredHeight {
			b.requestNextBlocks()
		}
	case len(b.listMissingHeights()) > 0 && b.ledger.state.IsComplete() && b.getNetworkHeight() <= height+maxReadyLag:
		b.requestBlocks(b.selectMissingRange, b.archiver.ListAvailableHeights())
	}
}

// resumeRestore fetches the next heights after a commit, if no executor has served their parts.
func (b *backfill) resumeRestore() {
	if b.ledger.getHeight() > b.window.restoredHeight {
		b.restoreHeight = 0
	} else {
		// The peers may prune the heights that are sealed meanwhile.
		b.restoreHeight = b.getNetworkHeight()
		b.startFetch()
	}
}

// requestNextBlocks prefers the node's own disk, which has the next heights if it has lost a later state.
func (b *backfill) requestNextBlocks() {
	b.addNextSeals()
	store := b.ledger.store
	span, found := b.selectNextRange(store.GetStored().RemoveRanges(store.GetUnchecked()...))
	if !found {
		b.requestBlocks(b.selectNextRange, b.archiver.ListAvailableHeights())
		return
	}
	b.cancelJob()
	b.isBusy = true
	var blocks []*Sealed
	var err error
	b.env.Go(func() { blocks, err = blockstore.LoadBlocks(span, b.ledger.store.GetCheckedBlock) }, func() {
		// A snapshot may have passed the heights meanwhile, and pruning may then have deleted them.
		if b.isBusy = err == nil; !b.isBusy {
			return
		}
		if err := b.checkResults(blocks); err != nil {
			b.env.Fail(fmt.Errorf("replay the blocks on the disk: %w", err))
		} else {
			b.storeBlocks(blocks)
		}
	})
}

// requestBlocks asks a peer unless the external archive delivers a block of archived, whatever the reason for its failure.
func (b *backfill) requestBlocks(selectRange rangeSelector, archived heights.Set) {
	span, found := selectRange(archived)
	if !found {
		b.requestFromPeer(selectRange)
		return
	}
	b.isBusy = true
	job := b.job
	b.archiver.FetchBlocks(span, func(blocks []*Sealed) {
		if b.job != job {
			return
		}
		if b.isBusy = len(blocks) > 0 && b.checkResults(blocks) == nil; b.isBusy {
			b.cancelJob()
			b.storeBlocks(blocks)
		} else {
			b.requestFromPeer(selectRange)
		}
	})
}

// checkResults returns an error unless blocks are of the node's chain, and match the seal records in the window (I21). Every
// block must pass it before storeBlocks.
func (b *backfill) checkResults(blocks []*Sealed) error {
	for _, header := range listResults(blocks) {
		if err := b.ledger.ancestry.CheckResult(&header); err != nil {
			return err
		}
		if b.window.getRecord(header.Height) != nil && b.window.slots[header.Height].resultID != header.ComputeID() {
			return fmt.Errorf("%w: height %d has a seal record of another result", ancestry.ErrOtherChain, header.Height)
		}
	}
	return nil
}

// storeBlocks passes consecutive blocks above the sealed height to the window. It adds older ones to
// the archive, and pauses before the next fetch.
func (b *backfill) storeBlocks(blocks []*Sealed) {
	done := func() {
		b.isBusy = false
		b.startFetch()
	}
	l, firstHeight := b.ledger, blocks[0].Block.Block.Header.Height
	span := heights.Range{First: firstHeight, Last: firstHeight + uint64(len(blocks)) - 1}
	if span.Last > l.getHeight() {
		for _, sealed := range blocks {
			b.window.addBlock(sealed)
		}
		b.window.onChange()
		done()
		return
	}
	var byteCount int
	var err error
	b.env.Go(func() {
		// The extent is published before it is synced, and readiness follows from it.
		if byteCount, err = l.store.AppendBlocks(blocks); err == nil {
			err = l.store.Records.Sync()
		}
	}, func() {
		if err != nil {
			b.env.Fail(err)
			return
		}
		// Pruning may have deleted the heights that are no longer required.
		stored := l.store.GetStored()
		for _, added := range b.listMissingHeights().IntersectSet(heights.Set{span}) {
			stored = stored.AddRange(added)
		}
		var batch storage.Batch
		for _, dropped := range (heights.Set{span}).RemoveRanges(stored...) {
			batch.DeleteRange(blockstore.MakeHeadKey(dropped.First), blockstore.MakeHeadKey(dropped.Last+1))
		}
		l.store.StoreExtent(stored, &batch, nil)
		b.env.After(max(getBackfillDelay(byteCount)-b.env.Now().Sub(b.startedAt).Abs(), 0), done)
	})
}
