package executor

import (
	"fmt"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/availability"
	"github.com/remint/remint/internal/ledger/chaincopy"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/executor/aggregation"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/trace"
	"github.com/remint/remint/internal/wire/bitmap"
)

// distantLag is the lag, in heights, above which new batches and blocks will be sealed before this
// executor can execute them.
const distantLag = 64

// Config configures an executor.
type Config struct {
	Application execution.Application
	Committee   *protocol.Committee
	Identity    protocol.Identity
	State       replica.StateConfig
	History     replica.HistoryConfig
	// Workers are the stateless nodes that share this executor's computation.
	Workers []peer.ID
	// WorkerKeys holds the node key of each of Workers. If it is empty, they forward no chunks.
	WorkerKeys []eddsa.PublicKey
	// Memory, if not nil, keeps the state between the epochs of a process.
	Memory *replica.Memory
	// HolderMemory is the Memory of availability.Config.
	HolderMemory *availability.Memory
	// Origin is that of chaincopy.BlockCopyConfig.
	Origin *chaincopy.Origin
}

// engine is the part of execution.Engine that an executor uses.
type engine interface {
	Speculate(batch *protocol.Batch)
	SpeculateUnattributed(batch *protocol.Batch)
	SpeculateNext(batch *protocol.Batch)
	PrepareBlock(block *protocol.Block, voided bitmap.Bitmap, batches []protocol.Batch)
	SkipBlock(effects []protocol.ChunkEffects)
	CancelRuns(batches []protocol.Batch)
	Execute(parent protocol.ResultHeader, block *protocol.Block, voided bitmap.Bitmap, batches []protocol.Batch, done func(*execution.Output))
	RetainRuns() (release func())
	AbortExecution()
	DelegateEvidence(approved *protocol.ApprovedResult, done func(isValid bool)) (isDelegated bool)
}

// Executor is a running executor. Its methods may be called only from the loop.
type Executor struct {
	env     node.Env
	config  Config
	primary *replica.Primary
	holder  *availability.Holder
	engine  engine
	// chainCopy holds the finalized blocks for consensus nodes that lose theirs.
	chainCopy *chaincopy.BlockCopy
	// batchLoss reports batches that the holder promised on a disk that it no longer has.
	batchLoss *availability.LossTracker
	// reportConflict is called when the sealed result contradicts the own one for the same input.
	reportConflict func(error)

	blocks     blockQueue
	early      earlyQueue
	results    resultList
	signer     *signer
	drawer     *drawer
	supplier   *supplier
	aggregator *aggregation.Aggregator
	chunks     *chunkServer
	metrics    *metrics
}

// Start restores the executor's state from disk and starts it.
func Start(env node.Env, config Config) (*Executor, error) {
	e := &Executor{env: env, config: config, reportConflict: env.Fail, metrics: newMetrics(env)}
	var err error
	e.primary, err = replica.OpenPrimary(env, replica.PrimaryConfig{
		Config: replica.Config{
			Committee: config.Committee, State: config.State, Memory: config.Memory, History: config.History, NodeKey: config.Identity.NodeKey,
			OnSealed: e.handleSealed, OnSkipped: e.releaseHeight, OnBlock: e.handleBlock,
			OnRun: func(run *protocol.FinalizedBlocks) { e.chainCopy.AddRun(run) },
			DelegateEvidence: func(approved *protocol.ApprovedResult, done func(bool)) bool {
				return e.engine.DelegateEvidence(approved, done)
			},
		},
		OnChange: e.advancePipeline, OnRollback: e.handleRollback, OnConflict: e.handleConflict,
	})
	if err != nil {
		return nil, err
	}
	e.chainCopy, err = chaincopy.OpenBlockCopy(env, chaincopy.BlockCopyConfig{
		Committee: config.Committee, GetSeal: e.primary.GetSeal, GetSealedHeight: e.primary.GetNetworkHeight,
		ReadSealedBlock: e.primary.ReadChainBlock,
		RequestRun:      e.primary.Follower().RequestRun,
		Origin:          config.Origin,
		RetainedHeights: config.History.RetainedChainHeights,
	})
	if err != nil {
		return nil, err
	}
	if e.signer, err = newSigner(env, &config, &e.results, e.chainCopy.TakeHeights); err != nil {
		return nil, err
	}
	e.engine = execution.NewEngine(env, execution.Config{Application: config.Application, Committee: config.Committee, State: e.primary.State(), Workers: config.Workers})
	e.holder, err = availability.NewHolder(env, availability.Config{
		Committee: config.Committee, Identity: config.Identity, Chain: durableChain{e.primary}, OnBatch: e.handleBatch, Memory: config.HolderMemory,
	})
	if err == nil {
		e.batchLoss, err = e.holder.TrackLoss(e.primary.Follower())
	}
	if err != nil {
		return nil, fmt.Errorf("start batch holder: %w", err)
	}
	e.aggregator = aggregation.Start(env, aggregation.Config{
		Committee: config.Committee, NodeKey: config.Identity.NodeKey,
		GetTip: e.primary.Follower().GetTip, GetSealedHeight: e.primary.GetSettledHeight,
	})
	e.supplier = newSupplier(env, &config, e.primary, e.aggregator)
	e.drawer = newDrawer(env, config.Committee, e.primary, &e.results, e.handleDraw)
	e.chunks = newChunkServer(env, config.Committee, e.primary, &e.results)
	e.early = newEarlyQueue()
	node.Handle(env, e.handleVotedBlock, peer.Consensus)
	env.Connect(config.Committee.ListIDs(peer.Consensus)...)
	e.updateBlockRange()
	e.watchForLostRecords()
	return e, nil
}

// GetSeal returns the seal of the executor's sealed state. It is safe for concurrent use.
func (e *Executor) GetSeal() protocol.Seal { return e.primary.GetSeal() }

// GetLedger returns the executor's sealed chain.
func (e *Executor) GetLedger() *replica.Primary { return e.primary }

// IsReady reports whether the executor follows the chain and executes its latest blocks.
func (e *Executor) IsReady() bool { return e.primary.IsReady() }

// durableChain shows the holder only seals whose blocks are synced in the archive, so that it never
// releases the last durable copy of a batch (I5).
type durableChain struct{ primary *replica.Primary }

func (c durableChain) GetLatestSeal() protocol.Seal { return c.primary.GetDurableSeal() }

func (c durableChain) GetTip() *protocol.BlockHeader {
	tip := *c.primary.Follower().GetTip()
	tip.ChainState.SealedHeight = min(tip.ChainState.SealedHeight, c.GetLatestSeal().Header.Height)
	return &tip
}

func (e *Executor) handleBatch(batch *protocol.Batch) {
	if e.primary.GetLag() <= distantLag {
		e.engine.Speculate(batch)
		// An early block may lack only this batch.
		e.executeNext()
	}
}

func (e *Executor) handleDraw(r *result) {
	trace.Record(e.env, trace.Drawn, r.getHeight())
	e.metrics.drawTimer.Observe(e.env.Now().Sub(r.readyAt))
	suppliers := e.supplier.pushChunks(r)
	e.aggregator.AddResult(&aggregation.DrawnResult{
		ID: r.id, Assignment: r.draw.assignment, Tickets: r.draw.tickets, WorkDigests: r.output.WorkDigests,
		Suppliers: suppliers,
		PushChunk: func(chunkIndex int, verifiers []peer.ID) {
			push := &protocol.ChunkPush{
				Ticket: r.draw.tickets[chunkIndex], Data: r.output.ChunkData[chunkIndex], IsHedge: true,
			}
			e.env.Go(func() { e.env.Send(push, verifiers...) }, nil)
		},
	})
}

func (e *Executor) handleSealed(sealed *replica.Sealed) {
	e.aggregator.HandleSealed(&sealed.Block.Record.Approved.Result.Header)
	e.holder.SettleBlock(sealed.Block.Block.Header.Height, sealed.Block.Effects)
	if e.results.getResult(sealed.Block.Block.Header.Height) == nil {
		e.engine.SkipBlock(sealed.Block.Effects)
	}
	e.releaseHeight(sealed.Block.Block.Header.Height)
}

// releaseHeight drops what is kept for height, which the sealed state now includes.
func (e *Executor) releaseHeight(height uint64) {
	e.blocks.removeBlock(height)
	e.drawer.releaseHeight(height)
	e.aggregator.ReleaseThrough(height)
	if r := e.results.takeSealed(height); r != nil {
		e.signer.recordSeal(r)
		e.chunks.cacheSealed(r)
		if len(r.output.ChunkData) > 0 {
			e.metrics.sealTimer.Observe(e.env.Now().Sub(r.finalizedAt))
		}
	}
	e.chunks.answerWaiting(height)
	e.signer.pruneRecords(e.primary.GetDurableSeal().Header.Height)
}

func (e *Executor) handleRollback(height uint64) {
	e.results.discardAbove(height)
	e.aggregator.DiscardAbove(height)
}

func (e *Executor) handleConflict(own, sealed *protocol.ResultHeader) {
	if own.HasSameInput(sealed) {
		e.reportConflict(fmt.Errorf("result %s was sealed at height %d, but executing the same input gave %s",
			sealed.ComputeID(), sealed.Height, own.ComputeID()))
	}
}
