package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/ledger/statesync"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire/bitmap"
)

// A Primary starts to catch up when the sealed height is more than maxExecutionLag above its last
// result, and executes again within rejoinLag. Pulling a block takes a few block intervals, so it
// could never rejoin at a lag of 0, and the gap between the two keeps a slow executor from flapping.
const (
	maxExecutionLag = 32
	rejoinLag       = 6
	// lagTolerance covers the seals that arrive together.
	lagTolerance = 4
	// loggedLag is the least lag whose catch-up is logged.
	loggedLag = 4 * maxExecutionLag
	// catchUpTimeout is the least time without progress after which a catch-up yields to execution.
	catchUpTimeout = 2 * time.Second
	// fallbackHeights is the number of heights that are then executed. It covers all that executors
	// can sign above their archives, so that one timeout suffices.
	fallbackHeights = 128
)

// PrimaryConfig configures a Primary. All of its own callbacks are required.
type PrimaryConfig struct {
	Config
	// OnChange is called when the chain has moved or BeginExecution may succeed. No exported method
	// of Primary calls it, so the caller continues by itself after FinishExecution, ExpectBlock and SkipExecution.
	OnChange func()
	// OnRollback is called when the results above height are discarded. Neither it nor OnConflict
	// may call the Primary.
	OnRollback func(height uint64)
	// OnConflict is called before a rollback, if another result than own was sealed.
	OnConflict func(own, sealed *protocol.ResultHeader)
}

// Primary is the replica of an executor: it also holds the executor's unsealed results, and serves
// blocks to others. Its methods may be called only from the loop, unless documented otherwise.
type Primary struct {
	core
	callbacks PrimaryConfig
	// unsealed holds the executor's results above the sealed height, in order.
	unsealed []*protocol.ExecutedBlock
	// expectedIDs holds the block IDs of ExpectBlock, by height.
	expectedIDs map[uint64]protocol.Hash
	// isExecuting is true from BeginExecution to FinishExecution.
	isExecuting bool
	// catchUp is nil while heights are executed.
	catchUp *catchUp
	// fallbackHeight is the height up to which blocks are executed at any lag, after a stalled catch-up.
	fallbackHeight uint64
	// lowestLag is the lowest lag since the end of the last catch-up.
	lowestLag uint64
	// lostHeight is the network's sealed height at the last MarkRecordsLost.
	lostHeight uint64

	catchUpCounter, rollbackCounter prometheus.Counter
}

// OpenPrimary restores the sealed state from disk and starts to follow the chain. It calls no
// callback before it returns. The caller sets the block range of Follower.
func OpenPrimary(env node.Env, config PrimaryConfig) (*Primary, error) {
	p := &Primary{
		callbacks:       config,
		expectedIDs:     map[uint64]protocol.Hash{},
		catchUpCounter:  node.NewCounter(env, "remint_replica_catch_ups_total", "Times that the executor switched to sealed write sets."),
		rollbackCounter: node.NewCounter(env, "remint_replica_rollbacks_total", "Times that unsealed results were discarded."),
	}
	var pages *statesync.Server
	onSealed := config.OnSealed
	config.OnSealed = func(sealed *Sealed) {
		pages.SendSealedPages(sealed.Block.Record.GetSeal())
		if onSealed != nil {
			onSealed(sealed)
		}
	}
	if err := p.open(env, config.Config, p.advancePrimary, config.OnBlock); err != nil {
		return nil, err
	}
	p.getUnsealed = p.findUnsealed
	p.serveConsensus()
	pages = statesync.NewServer(env, p.server, p.ledger.state)
	return p, nil
}

// State returns the state that executions read and advance.
func (p *Primary) State() *State { return p.ledger.state }

// GetSealedHeight returns the local sealed height.
func (p *Primary) GetSealedHeight() uint64 { return p.ledger.getHeight() }

// MarkRecordsLost reports that nobody serves the record of the next sealed height.
func (p *Primary) MarkRecordsLost() { p.lostHeight = p.GetNetworkHeight() }

// GetSettledHeight returns the height through which no result needs a signature, a draw or approvals. That is the
// network's sealed height, or the local one while records are lost.
func (p *Primary) GetSettledHeight() uint64 {
	if p.GetSealedHeight() < p.lostHeight {
		return p.GetSealedHeight()
	}
	return p.GetNetworkHeight()
}

// GetDurableSeal returns the latest seal whose block is synced in the archive.
func (p *Primary) GetDurableSeal() protocol.Seal { return p.ledger.durableSeal }

// RequestDurability reports whether height is sealed and synced in the archive. If it is only sealed,
// a sync starts at once, after which OnChange is called.
func (p *Primary) RequestDurability(height uint64) bool {
	isDurable := p.GetDurableSeal().Header.Height >= height
	if !isDurable && p.GetSealedHeight() >= height {
		p.ledger.syncStore(p.advancePrimary)
	}
	return isDurable
}

// GetHead returns the header of the latest result, which is the parent of the next execution.
func (p *Primary) GetHead() *protocol.ResultHeader { return p.getHeader(len(p.unsealed)) }

// getHeader returns the header that is distance heights above the seal.
func (p *Primary) getHeader(distance int) *protocol.ResultHeader {
	if distance == 0 {
		header := p.ledger.seal.Header
		return &header
	}
	return &p.unsealed[distance-1].Result.Header
}

// GetLag returns the number of sealed heights above the latest result.
func (p *Primary) GetLag() uint64 {
	headHeight := p.GetSealedHeight() + uint64(len(p.unsealed))
	return max(p.GetNetworkHeight(), headHeight) - headHeight
}

// IsReady reports whether the chain is current and the latest result is close to its seal.
func (p *Primary) IsReady() bool {
	return p.follower.IsCurrent() && !p.IsCatchingUp() && p.GetLag() <= maxExecutionLag && p.ledger.state.IsComplete()
}

// GetVoided returns the voided batches of height, which must exceed the local sealed height. They
// are unknown while the chain has dropped the voids of height and its seal record is still missing.
func (p *Primary) GetVoided(height uint64) (voided bitmap.Bitmap, isKnown bool) {
	if record := p.window.getRecord(height); record != nil {
		return record.Approved.Result.Header.Voided, true
	}
	chainState := &p.follower.GetTip().ChainState
	return chainState.GetVoided(height), height > chainState.SealedHeight
}

// BeginExecution reports whether the block after GetHead may be executed now. If so, the caller
// advances State once and then calls FinishExecution.
func (p *Primary) BeginExecution() bool {
	isTrieBusy := p.isExecuting || p.update != noUpdate && p.update != committingExecuted
	if isTrieBusy || p.IsCatchingUp() || !p.ledger.state.IsComplete() || p.countValid() < len(p.unsealed) {
		return false
	}
	p.isExecuting = true
	return true
}

// FinishExecution records executed, which must not change afterwards. It is nil if State was not advanced.
func (p *Primary) FinishExecution(executed *protocol.ExecutedBlock) {
	if p.isExecuting = false; executed != nil {
		p.unsealed = append(p.unsealed, executed)
	}
	p.startWork()
}

// PushBlock sends executed, whose block must be finalized, to the gateways that hold a lease.
func (p *Primary) PushBlock(executed *protocol.ExecutedBlock) {
	parts := make([]*BlockPart, countParts(len(executed.Effects)))
	for partIndex := range parts {
		parts[partIndex] = makePart(executed, partIndex)
	}
	if recipients := p.streams.addParts(parts...); len(recipients) > 0 {
		p.env.Go(func() { p.streams.sendParts(parts, recipients) }, nil)
	}
}

// ExpectBlock notes that the block with id was, or will probably be, finalized at height. A result of another block at
// height is rolled back with its descendants, whether FinishExecution records it before or after this call, unless it is sealed.
func (p *Primary) ExpectBlock(height uint64, id protocol.Hash) {
	maps.DeleteFunc(p.expectedIDs, func(other uint64, _ protocol.Hash) bool { return other <= p.GetSealedHeight() })
	p.expectedIDs[height] = id
	if own := p.findUnsealed(height); own != nil && own.Result.Header.BlockID != id {
		p.startWork()
	}
}

func (p *Primary) findUnsealed(height uint64) *protocol.ExecutedBlock {
	if distance := height - p.GetSealedHeight(); height > p.GetSealedHeight() && distance <= uint64(len(p.unsealed)) {
		return p.unsealed[distance-1]
	}
	return nil
}

// countValid returns the number of leading unsealed results that the chain does not contradict. A seal record
// decides alone, because an expected ID may be unproven.
func (p *Primary) countValid() int {
	for index, executed := range p.unsealed {
		header := &executed.Result.Header
		if p.window.getRecord(header.Height) != nil {
			if p.window.slots[header.Height].resultID != header.ComputeID() {
				return index
			}
		} else if id, isExpected := p.expectedIDs[header.Height]; isExpected && id != header.BlockID {
			return index
		} else if voided, isKnown := p.GetVoided(header.Height); isKnown && !voided.Equal(header.Voided) {
			return index
		}
	}
	return len(p.unsealed)
}

func (p *Primary) advancePrimary() {
	p.startWork()
	p.callbacks.OnChange()
}

// startWork starts or ends a catch-up, and starts the update and the pulls that have become possible.
func (p *Primary) startWork() {
	if lag := p.GetLag(); p.isBeforeEpoch() {
		// The blocks and batches of earlier epochs exist only in archives.
		p.startCatchUp(p.config.Committee.GetBaseHeight())
	} else if p.window.restoredHeight > p.GetHead().Height {
		p.startCatchUp(p.window.restoredHeight)
	} else if lag > maxExecutionLag && !p.isFallingBack() || !p.ledger.state.IsComplete() {
		p.startCatchUp(0)
	} else if p.IsCatchingUp() && lag <= rejoinLag && p.GetSealedHeight() >= p.catchUp.targetHeight {
		p.catchUp.cancelTimer()
		p.catchUp, p.lowestLag = nil, lag
	}
	if p.update == noUpdate {
		p.startNextUpdate()
	}
	p.pullParts(p.IsCatchingUp() && len(p.unsealed) == 0)
}

// startNextUpdate starts a rollback, a commit of own results or a commit of pulled blocks.
func (p *Primary) startNextUpdate() {
	validCount := p.countValid()
	if validCount < len(p.unsealed) && !p.isExecuting {
		p.rollBack(validCount)
		return
	}
	if blocks := p.listSealedResults(validCount); len(blocks) > 0 {
		p.commitBlocks(blocks, committingExecuted, func() { p.unsealed = slices.Delete(p.unsealed, 0, len(blocks)) })
		return
	}
	if p.IsCatchingUp() && !p.isExecuting && len(p.unsealed) == 0 && !p.startSnapshot() {
		if blocks := p.window.listComplete(); len(blocks) > 0 {
			p.commitBlocks(blocks, committingPulled, nil)
		}
	}
}

// listSealedResults returns those of the first validCount results that have a verified record.
func (p *Primary) listSealedResults(validCount int) []*Sealed {
	var blocks []*Sealed
	for _, executed := range p.unsealed[:validCount] {
		s := p.window.slots[executed.Block.Header.Height]
		if s == nil || !s.evidence.isValid {
			break
		}
		block := &protocol.SealedBlock{Record: *s.record, Block: executed.Block, Effects: executed.Effects}
		blocks = append(blocks, &Sealed{Block: block, EncodedEffects: executed.EncodedEffects})
	}
	return blocks
}

// rollBack discards all unsealed results but the first keptCount.
func (p *Primary) rollBack(keptCount int) {
	kept, own := p.getHeader(keptCount), p.getHeader(keptCount+1)
	if record := p.window.getRecord(own.Height); record != nil {
		p.callbacks.OnConflict(own, &record.Approved.Result.Header)
		p.startCatchUp(own.Height)
	}
	p.env.Logger().Info("rolling back unsealed results", "from_height", own.Height, "count", len(p.unsealed)-keptCount)
	p.rollbackCounter.Inc()
	p.unsealed = slices.Delete(p.unsealed, keptCount, len(p.unsealed))
	p.update = rollingBack
	p.callbacks.OnRollback(kept.Height)
	var err error
	p.env.Go(func() { err = p.ledger.state.RollBack(kept) }, func() {
		if err != nil {
			p.env.Fail(err)
			return
		}
		p.update = noUpdate
		p.advancePrimary()
	})
}
