package chaincopy

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/remint/remint/internal/ledger/blocktable"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
)

const (
	// noticeInterval is the time between an executor's repeats of its SyncNotice.
	noticeInterval = 400 * time.Millisecond
	// maxWaitingHeights bounds the blocks that wait for a gap below them to close. A dropped one is requested again.
	maxWaitingHeights = 512
	// defaultRetainedHeights is the number of sealed heights whose blocks are kept, as on a consensus node. The older ones are
	// deleted pruneStepCount times in that range.
	defaultRetainedHeights = 100_000
	pruneStepCount         = 100
)

// Origin is what an executor knows about its directory. The epochs of a process share it.
type Origin struct {
	// MayBeRestored is true if the directory may come from a backup, and so may lack later epochs. It ends, with one call
	// of OnCurrent, once the executor has synced a block that was proposed after its start.
	MayBeRestored bool
	OnCurrent     func()
}

// BlockCopyConfig configures a BlockCopy. Its functions run on the loop.
type BlockCopyConfig struct {
	Committee *protocol.Committee
	// GetSeal returns the seal of the executor's state, and GetSealedHeight the highest height known to be sealed.
	GetSeal         func() protocol.Seal
	GetSealedHeight func() uint64
	// RequestRun asks for the finalized blocks from height on, if there are any, so that they reach AddRun.
	RequestRun func(height uint64)
	// ReadSealedBlock, if not nil, supplies the blocks that were sealed while the executor was absent. It runs off the loop.
	ReadSealedBlock blocktable.GapReader
	// Origin may be nil for a directory that was not restored.
	Origin *Origin
	// RetainedHeights, if not 0, replaces defaultRetainedHeights in a simulation.
	RetainedHeights uint64
}

// BlockCopy is an executor's copy of the finalized chain. It has every block from the sealed height to its tip, and
// may lack those that were sealed while the executor was absent. It answers the BlockRequest of consensus nodes, also
// for the latest of those.
type BlockCopy struct {
	env     node.Env
	config  BlockCopyConfig
	tips    *TipCopy
	sender  *tipSender
	notices *noticeSender
	// firstHeight is that of the epoch's first block, which every node can construct.
	firstHeight uint64
	startedAt   time.Time
	// waiting holds verified runs above a gap, in ascending order of their first heights.
	waiting                    []*protocol.FinalizedBlocks
	syncedHeight, prunedHeight uint64
}

// OpenBlockCopy opens the store "chain", and starts to report its height.
func OpenBlockCopy(env node.Env, config BlockCopyConfig) (*BlockCopy, error) {
	store, err := node.OpenEpochStore(env, "chain", storage.Small, config.Committee.Epoch, nil)
	if err != nil {
		return nil, fmt.Errorf("open the copy of the chain: %w", err)
	}
	tips, err := OpenTipCopy(env, store, config.GetSeal)
	if err != nil {
		return nil, err
	}
	// Opening a store syncs it.
	c := &BlockCopy{env: env, config: config, tips: tips, syncedHeight: tips.tip.GetHeight(), startedAt: env.Now()}
	tips.origin = cmp.Or(config.Origin, &Origin{})
	c.firstHeight = config.Committee.MakeFirstBlock().Header.Height
	blocktable.StartServer(env, store, func() uint64 { return tips.tip.GetHeight() }, config.ReadSealedBlock, peer.Consensus)
	c.notices = &noticeSender{env: env, consensus: config.Committee.ListIDs(peer.Consensus), heights: protocol.SyncedHeights{Height: c.syncedHeight}}
	c.sender = startTipSender(env, config.Committee, c.sendNotice)
	var previousSealedHeight uint64
	node.Repeat(env, noticeInterval, func() {
		c.storeWaitingRuns()
		// Execution fetches only the blocks near its own height, but a seal also waits for the block that decided a void.
		config.RequestRun(c.getCoveredHeight() + 1)
		// Sealing may wait for a lost offer, or for the verifiers to have the block that decided a void.
		sealedHeight := config.GetSealedHeight()
		if sealedHeight == previousSealedHeight {
			c.sender.offerTip(tips.tip)
		}
		previousSealedHeight = sealedHeight
		c.notices.repeatNotice()
	})
	return c, nil
}

// AddRun stores a verified, non-empty run, which it retains read-only until the blocks below it are stored or sealed.
func (c *BlockCopy) AddRun(run *protocol.FinalizedBlocks) {
	if getFirstHeight(run) > c.getCoveredHeight()+maxWaitingHeights {
		return
	}
	index, isKnown := slices.BinarySearchFunc(c.waiting, getFirstHeight(run), compareFirstHeight)
	if !isKnown {
		c.waiting = slices.Insert(c.waiting, index, run)
	} else if len(run.Blocks) > len(c.waiting[index].Blocks) {
		c.waiting[index] = run
	}
	c.storeWaitingRuns()
}

func getFirstHeight(run *protocol.FinalizedBlocks) uint64 { return run.Blocks[0].Header.Height }

func compareFirstHeight(run *protocol.FinalizedBlocks, height uint64) int {
	return cmp.Compare(getFirstHeight(run), height)
}

// getCoveredHeight returns the height through which each block is stored, sealed or the epoch's first.
func (c *BlockCopy) getCoveredHeight() uint64 {
	return max(c.tips.tip.GetHeight(), c.config.GetSealedHeight(), c.firstHeight)
}

func (c *BlockCopy) storeWaitingRuns() {
	for len(c.waiting) > 0 && getFirstHeight(c.waiting[0]) <= c.getCoveredHeight()+1 {
		c.storeRun(c.waiting[0])
		c.waiting = slices.Delete(c.waiting, 0, 1)
	}
}

// storeRun syncs the blocks of run that are above the tip, and then reports them.
func (c *BlockCopy) storeRun(run *protocol.FinalizedBlocks) {
	var blocks []*protocol.Block
	for index := range run.Blocks {
		if run.Blocks[index].Header.Height > c.tips.tip.GetHeight() {
			blocks = append(blocks, &run.Blocks[index])
		}
	}
	if len(blocks) == 0 {
		return
	}
	tip := &Tip{blocks[len(blocks)-1].Header, run.Finalization}
	var batch storage.Batch
	blocktable.PutBlocks(&batch, blocks, run.Finalization)
	sealedHeight, retainedHeights := tip.Header.ChainState.SealedHeight, cmp.Or(c.config.RetainedHeights, defaultRetainedHeights)
	if sealedHeight >= c.prunedHeight+retainedHeights+retainedHeights/pruneStepCount {
		c.prunedHeight = sealedHeight - retainedHeights
		blocktable.DeleteBelow(&batch, c.prunedHeight)
	}
	// The draw of a block with batches shows that block and its ancestors to the verifiers.
	if len(blocks[len(blocks)-1].Payload.Batches) == 0 {
		c.sender.offerTip(tip)
	}
	c.tips.persistTip(tip, &batch, func() {
		c.syncedHeight = tip.Header.Height
		c.sendNotice()
		if origin := c.tips.origin; origin.MayBeRestored && time.UnixMilli(int64(tip.Header.TimeMs)).After(c.startedAt) {
			origin.MayBeRestored = false
			origin.OnCurrent()
		}
	})
}

func (c *BlockCopy) sendNotice() {
	c.notices.sendNotice(protocol.SyncedHeights{Height: c.syncedHeight, VerifierHeight: c.sender.syncedHeight})
}
