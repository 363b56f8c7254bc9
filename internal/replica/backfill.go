package replica

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
)

const (
	// segmentHeights is the number of heights by which the archive is extended at a time.
	segmentHeights = 64
	// backfillChunks and backfillBytesPerSecond, about 40,000 tx/s, leave the cores, the links and the
	// disk to the live heights.
	backfillChunks         = 64
	backfillBytesPerSecond = 12 << 20
	// recordTimeout is the time after which another consensus node is asked for seal records.
	recordTimeout = time.Second
)

// backfill fetches the heights below the archive's first one, down to the retention floor. It takes
// one segment at a time, the highest first, and verifies it as a catch-up does.
type backfill struct {
	env       node.Env
	committee *protocol.Committee
	ledger    *ledger
	window    *window
	// isCaughtUp is false while the live heights need the node's resources.
	isCaughtUp func() bool
	// The current segment has the heights from firstHeight to below endHeight.
	firstHeight, endHeight uint64
	// isBusy is true during a check of records, a write and the pause after it.
	isBusy bool
	// recordSource may send records until recordDeadline.
	recordSource   peer.ID
	recordDeadline time.Time
}

func startBackfill(env node.Env, committee *protocol.Committee, l *ledger, counters partCounters, isCaughtUp func() bool) {
	b := &backfill{env: env, committee: committee, ledger: l, isCaughtUp: isCaughtUp}
	b.window = newWindow(env, committee, counters, backfillChunks, b.advanceBackfill)
	b.window.resetBase(unknownHeight)
	node.Handle(env, b.handleRecords, peer.Consensus, peer.Executor)
	node.Repeat(env, recordTimeout/2, b.advanceBackfill)
}

func (b *backfill) advanceBackfill() {
	if b.isBusy || !b.isCaughtUp() || !b.selectSegment() {
		return
	}
	if blocks := b.window.listComplete(); len(blocks) > 0 {
		b.storeBlocks(blocks)
	}
	b.window.pullParts()
	if height := b.findMissingRecord(); height < b.endHeight && !b.env.Now().Before(b.recordDeadline) {
		role := peer.Consensus
		if height <= b.committee.GetBaseHeight() {
			role = peer.Executor
		}
		b.recordSource = peer.ID{Role: role, Index: b.env.Random().IntN(len(b.committee.GetMembers(role)))}
		b.recordDeadline = b.env.Now().Add(recordTimeout)
		b.env.Send(&protocol.SealRequest{FromHeight: height}, b.recordSource)
	}
}

// selectSegment finishes a stored segment, and reports whether there is one to fetch. A snapshot or
// pruning moves the archive's first height, and so discards the current segment.
func (b *backfill) selectSegment() bool {
	held := &b.ledger.extent
	if b.endHeight == held.FirstHeight && b.window.baseHeight+1 == b.endHeight {
		b.ledger.extendArchive(b.firstHeight)
	}
	if b.endHeight == held.FirstHeight {
		return true
	}
	floor := max(b.ledger.getRetentionFloor(), held.OldLastHeight+1)
	if held.FirstHeight <= floor {
		b.endHeight = 0
		b.window.resetBase(unknownHeight)
		return false
	}
	b.firstHeight, b.endHeight = held.FirstHeight-min(held.FirstHeight-floor, segmentHeights), held.FirstHeight
	b.window.resetBase(b.firstHeight - 1)
	return true
}

func (b *backfill) findMissingRecord() uint64 {
	height := b.window.baseHeight + 1
	for b.window.getRecord(height) != nil {
		height++
	}
	return height
}

// handleRecords verifies the records that continue the segment. A seal and its evidence prove a
// height alone, so the parent is not compared.
func (b *backfill) handleRecords(sender peer.ID, message *protocol.SealRecords) {
	if b.isBusy || sender != b.recordSource || !b.env.Now().Before(b.recordDeadline) {
		return
	}
	var records []protocol.SealRecord
	for height := b.findMissingRecord(); len(records) < len(message.Records) && height < b.endHeight; height++ {
		if message.Records[len(records)].Approved.Result.Header.Height != height {
			return
		}
		records = append(records, message.Records[len(records)])
	}
	if len(records) == 0 {
		return
	}
	b.isBusy, b.recordDeadline = true, time.Time{}
	b.env.Go(func() {
		if invalidIndex := slices.IndexFunc(records, func(record protocol.SealRecord) bool {
			return b.committee.VerifyRecord(&record) != nil
		}); invalidIndex >= 0 {
			records = records[:invalidIndex]
		}
	}, func() {
		for index := range records {
			b.window.addRecord(&records[index]).evidence.isValid = true
		}
		b.isBusy = false
		b.advanceBackfill()
	})
}

func (b *backfill) storeBlocks(blocks []*Sealed) {
	b.isBusy = true
	var byteCount int
	var err error
	b.env.Go(func() { byteCount, err = b.ledger.archive.appendBlocks(blocks) }, func() {
		if err != nil {
			b.env.Fail(err)
			return
		}
		b.window.advanceBase(b.window.baseHeight + uint64(len(blocks)))
		b.env.After(time.Duration(byteCount)*time.Second/backfillBytesPerSecond, func() {
			b.isBusy = false
			b.advanceBackfill()
		})
	})
}
