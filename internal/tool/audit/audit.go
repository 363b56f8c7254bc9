// Package audit checks and exports the sealed history, trusting only the genesis file.
//
// An audit verifies, for every height from 1, the seal, the executor signatures, the draw, the
// approvals, and that the block and the result extend their parents. It then executes all heights
// again from the genesis state, or a random sample of them from the state proofs of their chunks.
// Executors keep only recent proofs, so an audit that cannot get one starts over with the same
// sample and the full state, which it advances by the sealed writes between sampled heights.
// It starts with the state if that loads faster than the proofs.
// An audit of only the recent heights never loads the state.
//
// Each height is checked against the members and rules of its epoch, which the transitions prove.
// The voided batches of a result are compared with the chain's decisions, except at the last few
// heights, whose seal no sealed block records yet. Each block's accumulator is compared with the results. Memory use depends neither on the number of heights
// nor on the size of the state, which is on disk.
package audit

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"time"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
)

// ErrMismatch reports a sealed height that contradicts its parent or its execution.
var ErrMismatch = errors.New("mismatch")

// Config configures Run.
type Config struct {
	Client *client.Client
	// AccountsPath is the accounts file of the genesis state. It may be empty for a development network.
	AccountsPath string
	// TemporaryDirectory holds the state during the audit, and CacheBytes bounds its memory. Both are optional.
	TemporaryDirectory string
	CacheBytes         int64
	// SampleFraction is the probability that a height is executed again. 0 selects all, as 1 does.
	// The first height with transactions is always selected.
	SampleFraction float64
	// RecentHeightCount, if positive, limits the audit to that many of the latest heights and to state
	// proofs. It then relies on the seal of the height before them.
	RecentHeightCount uint64
	// ToHeight, if not nil, is the last height to check, in place of the latest one.
	ToHeight *uint64
	// OnProgress, if not nil, receives the totals after each height.
	OnProgress func(Report)
}

// Report describes the heights that passed an audit.
type Report struct {
	// SealedHeight is the last height to check, and HeightCount the number that passed.
	SealedHeight     uint64 `json:"sealed_height"`
	HeightCount      uint64 `json:"height_count"`
	TransactionCount uint64 `json:"transaction_count"`
	ReexecutedCount  uint64 `json:"reexecuted_count"`
	// RepeatedRecordCount is the number of operations whose blocks lack their amounts, which only rules version 6 allows.
	// FirstRepeatedHeight is that of the first.
	RepeatedRecordCount uint64 `json:"repeated_record_count,omitempty"`
	FirstRepeatedHeight uint64 `json:"first_repeated_height,omitempty"`
	// StateRoot is the root at the last height that passed.
	StateRoot protocol.Hash `json:"state_root"`
	// IsStateless is true if the sample was executed from state proofs alone.
	IsStateless bool    `json:"stateless"`
	Seconds     float64 `json:"seconds"`
	// TransactionsPerSecond is TransactionCount divided by Seconds.
	TransactionsPerSecond float64 `json:"transactions_per_second"`
}

// linkedHeight is a verified block that extends parent.
type linkedHeight struct {
	parent    protocol.ResultHeader
	block     *client.SealedBlock
	isSampled bool
	// chunkData is nil unless the height is sampled and the audit holds the state.
	chunkData           [][]byte
	repeatedRecordCount uint64
}

// auditor is the state of one Run.
type auditor struct {
	Config
	// latest is the committee of the last epoch.
	latest     *protocol.Committee
	startTime  time.Time
	sampleSeed [32]byte
	// startHeight is the height before the first audited one.
	startHeight uint64
	report      Report
}

// Run audits the heights up to the latest seal. An error wraps ErrMismatch for a wrong sealed height,
// client.ErrInvalidProof if gateways served a block that does not verify, and client.ErrStale if none is current.
func Run(ctx context.Context, config Config) (Report, error) {
	if fraction := config.SampleFraction; !(fraction >= 0 && fraction <= 1) {
		return Report{}, fmt.Errorf("SampleFraction=%v, expected 0 to 1", fraction)
	}
	if config.SampleFraction == 0 {
		config.SampleFraction = 1
	}
	a := &auditor{Config: config, startTime: time.Now()}
	_, _ = rand.Read(a.sampleSeed[:]) // It never returns an error.
	err := a.checkLedger(ctx)
	return a.getReport(), err
}

func (a *auditor) getReport() Report {
	report := a.report
	if report.Seconds = time.Since(a.startTime).Seconds(); report.Seconds > 0 {
		report.TransactionsPerSecond = float64(report.TransactionCount) / report.Seconds
	}
	return report
}

func (a *auditor) checkLedger(ctx context.Context) error {
	committee := a.Client.Genesis()
	if err := committee.Signatures().VerifyPossessions(); err != nil {
		return fmt.Errorf("genesis: %w", err)
	}
	status, lastHeight, err := selectLastHeight(ctx, a.Client, a.ToHeight)
	if err != nil {
		return err
	}
	if a.latest, err = a.Client.GetCommittee(ctx); err != nil {
		return err
	}
	if a.RecentHeightCount > 0 {
		a.startHeight = lastHeight - min(a.RecentHeightCount, lastHeight)
	}
	if a.RecentHeightCount > 0 || a.SampleFraction < 1 && !a.isStateFaster(status) {
		a.report = Report{SealedHeight: lastHeight, IsStateless: true}
		// One faulty executor can claim to be busy with a chunk that nobody has, and the genesis state needs no executor.
		err := a.checkHeights(ctx, nil)
		if !errors.Is(err, client.ErrNotFound) && (a.RecentHeightCount > 0 || !errors.Is(err, client.ErrUnavailable)) {
			return err
		} else if a.RecentHeightCount > 0 {
			return fmt.Errorf("recent=%d reaches beyond the state proofs that executors keep, so audit fewer heights or all: %w", a.RecentHeightCount, err)
		}
	}
	a.report = Report{SealedHeight: lastHeight}
	return a.withGenesisState(&committee.Genesis, func(database *state.Database) error { return a.checkHeights(ctx, database) })
}

// isStateFaster reports whether the genesis state is available, and probably loads in less time than
// the state proofs of the sample. The counts of status are unproven, and affect only speed.
func (a *auditor) isStateFaster(status *client.NetworkStatus) bool {
	genesis := a.Client.Genesis()
	chunkCount := max(status.SealedTransactions/uint64(genesis.Parameters.ChunkTransactions), min(status.SealedTransactions, status.SealedHeight))
	return (a.AccountsPath != "" || genesis.Development) &&
		a.SampleFraction*float64(chunkCount) > float64(maxChunkFetches+genesis.AccountCount/accountsPerChunkFetch)
}

// checkHeights checks the links in order, and executes the sampled heights on all cores. Their state
// proofs come from database, the genesis state, or from gateways if database is nil.
func (a *auditor) checkHeights(ctx context.Context, database *state.Database) error {
	proofs := newProofChecker(a.Client)
	a.report.StateRoot = a.Client.Genesis().StateRoot
	stream := func(ctx context.Context, emit func(linkedHeight) bool) error {
		return a.streamHeights(ctx, database, emit)
	}
	execute := func(height linkedHeight) (linkedHeight, error) {
		committee := a.latest.FindByHeight(height.block.Block.Header.Height)
		if committee.Parameters.RulesVersion == protocol.Rules6 {
			height.repeatedRecordCount = countRepeatedRecords(height.block)
		}
		if database == nil && height.isSampled {
			return height, proofs.checkBlock(ctx, committee, height.block)
		}
		return height, checkChunkData(committee, height.block, height.chunkData)
	}
	return parallel.MapOrdered(ctx, stream, execute, func(height linkedHeight) error {
		a.recordHeight(height)
		return nil
	})
}

// streamHeights emits each height whose evidence and links are valid, after applying it to database
// unless that is nil.
func (a *auditor) streamHeights(ctx context.Context, database *state.Database, emit func(linkedHeight) bool) error {
	parent, hasSample := a.latest.MakeGenesisResult(), false
	random := mathrand.New(mathrand.NewChaCha8(a.sampleSeed))
	heights := client.BlockRange{FromHeight: max(a.startHeight, 1), ToHeight: a.report.SealedHeight, VerifyEvidence: true}
	voids, accumulator := voidChecker{startHeight: a.startHeight}, accumulatorChecker{}
	return a.Client.StreamBlocks(ctx, heights, func(block *client.SealedBlock) error {
		if block.Block.Header.Height == a.startHeight {
			parent = block.Record.Approved.Result.Header
			return nil
		}
		if err := checkEpochIsKnown(a.latest, block, heights); err != nil {
			return err
		}
		committee := a.latest.FindByHeight(block.Block.Header.Height)
		if err := checkLinks(committee, &parent, block); err != nil {
			return newMismatchError(block, err)
		}
		if err := voids.addHeight(&block.Block.Header, block.Record.Approved.Result.Header.Voided); err != nil {
			return newMismatchError(block, err)
		}
		if err := accumulator.addHeight(committee, block); err != nil {
			return newMismatchError(block, err)
		}
		height := linkedHeight{parent: parent, block: block, isSampled: random.Float64() < a.SampleFraction || !hasSample}
		if database != nil {
			if err := advanceState(committee, database, &height); err != nil {
				return newMismatchError(block, err)
			}
			if err := database.Trim(); err != nil {
				return fmt.Errorf("write the state: %w", err)
			}
		}
		if !emit(height) {
			return ctx.Err()
		}
		parent, hasSample = block.Record.Approved.Result.Header, hasSample || len(block.Effects) > 0
		return nil
	})
}

// checkEpochIsKnown fails if block ends the epoch of latest, and heights continue after it.
func checkEpochIsKnown(latest *protocol.Committee, block *client.SealedBlock, heights client.BlockRange) error {
	if header := &block.Block.Header; header.ChainState.EndHeight > latest.GetBaseHeight() && header.Height < heights.ToHeight {
		return fmt.Errorf("%w: epoch %d ends at height %d, but no gateway serves the next", client.ErrInvalidProof, latest.Epoch, header.Height)
	}
	return nil
}

func (a *auditor) recordHeight(height linkedHeight) {
	report, header := &a.report, &height.block.Record.Approved.Result.Header
	report.HeightCount, report.StateRoot = header.Height-a.startHeight, header.StateRoot
	if report.RepeatedRecordCount += height.repeatedRecordCount; report.RepeatedRecordCount > 0 && report.FirstRepeatedHeight == 0 {
		report.FirstRepeatedHeight = header.Height
	}
	for _, effects := range height.block.Effects {
		count := uint64(len(effects.Outcomes))
		if report.TransactionCount += count; height.isSampled {
			report.ReexecutedCount += count
		}
	}
	if a.OnProgress != nil {
		a.OnProgress(a.getReport())
	}
}

// checkLinks checks that block extends the block and the result of parent, and that its chunks
// cover its batches.
func checkLinks(committee *protocol.Committee, parent *protocol.ResultHeader, block *client.SealedBlock) error {
	if block.Block.Header.Parent != parent.BlockID {
		return fmt.Errorf("the block has parent %s, expected %s", block.Block.Header.Parent, parent.BlockID)
	}
	for index := range block.Block.Payload.Batches {
		if err := committee.Batches().CheckHeader(&block.Block.Payload.Batches[index]); err != nil {
			return fmt.Errorf("batch %d: %w", index, err)
		}
	}
	return committee.Results().CheckResult(&block.Record.Approved.Result, parent, &block.Block)
}

func newMismatchError(block *client.SealedBlock, cause error) error {
	return fmt.Errorf("%w at height %d: %w", ErrMismatch, block.Record.Approved.Result.Header.Height, cause)
}
