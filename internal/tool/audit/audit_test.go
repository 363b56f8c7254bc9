package audit

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

// These fractions select every height, and only the first with transactions, in all but 2^-50 of runs.
const (
	almostAll  = 1 - 0x1p-53
	almostNone = math.SmallestNonzeroFloat64
)

func TestCorrectLedgerPasses(t *testing.T) {
	for _, test := range []struct {
		fraction              float64
		hasProofs             bool
		expectedReexecuted    uint64
		isExpectedToUseProofs bool
	}{
		{0, true, 3 * heightTransactionCount, false},
		{almostAll, true, 3 * heightTransactionCount, true},
		{almostAll, false, 3 * heightTransactionCount, false},
		{almostNone, true, heightTransactionCount, true},
		{almostNone, false, heightTransactionCount, false},
	} {
		l := newLedger(t)
		for range 3 {
			l.sealBatches(nil, nil)
			l.sealTransfers(nil)
		}
		if !test.hasProofs {
			l.chunkData[1] = nil
		}
		report, err := Run(t.Context(), Config{Client: l.openClient(t), SampleFraction: test.fraction, CacheBytes: 1})
		expected := Report{
			SealedHeight: 6, HeightCount: 6, TransactionCount: 3 * heightTransactionCount, ReexecutedCount: test.expectedReexecuted,
			StateRoot: l.trie.Root(), IsStateless: test.isExpectedToUseProofs, Seconds: report.Seconds, TransactionsPerSecond: report.TransactionsPerSecond,
		}
		if err != nil || report != expected {
			t.Errorf("%+v: report=%+v and err=%v, expected %+v", test, report, err, expected)
		}
	}
}

func TestLargeSampleIsExecutedFromTheState(t *testing.T) {
	l := newLedger(t)
	for range maxChunkFetches {
		l.sealTransfers(nil)
	}
	ledgerClient := l.openClient(t)
	for config, expectedStateless := range map[*Config]bool{
		{SampleFraction: almostAll}: false, {SampleFraction: almostNone}: true, {RecentHeightCount: maxChunkFetches}: true,
	} {
		config.Client = ledgerClient
		if report, err := Run(t.Context(), *config); err != nil || report.IsStateless != expectedStateless {
			t.Errorf("%+v: IsStateless=%t and err=%v, expected %t", config, report.IsStateless, err, expectedStateless)
		}
	}
}

func TestSampleIsExecutedFromTheStateIfProofsStayUnavailable(t *testing.T) {
	l := newLedger(t)
	l.sealTransfers(nil)
	l.beforeChunk = func() error { return connect.NewError(connect.CodeUnavailable, errors.New("an executor is busy")) }
	report, err := Run(t.Context(), Config{Client: l.openClient(t), SampleFraction: almostAll})
	if err != nil || report.IsStateless || report.ReexecutedCount != heightTransactionCount {
		t.Errorf("report=%+v and err=%v, expected 1 height from the state", report, err)
	}
}

func TestRecentHeightsNeedOnlyTheirOwnProofs(t *testing.T) {
	l := newLedger(t)
	for range 3 {
		l.sealTransfers(nil)
	}
	l.chunkData[0] = nil
	config := Config{Client: l.openClient(t), RecentHeightCount: 2}
	report, err := Run(t.Context(), config)
	if err != nil || !report.IsStateless || report.HeightCount != 2 || report.ReexecutedCount != 2*heightTransactionCount || report.StateRoot != l.trie.Root() {
		t.Errorf("report=%+v and err=%v, expected 2 heights from proofs", report, err)
	}
	config.RecentHeightCount = 100
	if _, err := Run(t.Context(), config); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("RecentHeightCount=100: err=%v, expected ErrNotFound", err)
	}
}

// The gateway stands for a link that carries one chunk in time, but not several.
func TestRecentHeightsPassOverASlowLink(t *testing.T) {
	l := newLedger(t)
	for range 4 {
		l.sealTransfers(nil)
	}
	var openCount, startCount atomic.Int32
	l.beforeChunk = func() error {
		defer openCount.Add(-1)
		isAlone, startIndex := openCount.Add(1) == 1, startCount.Add(1)
		time.Sleep(300 * time.Millisecond)
		if !isAlone || startCount.Load() != startIndex {
			return connect.NewError(connect.CodeDeadlineExceeded, errors.New("the link is shared"))
		}
		return nil
	}
	report, err := Run(t.Context(), Config{Client: l.openClient(t), RecentHeightCount: 4})
	if err != nil || report.ReexecutedCount != 4*heightTransactionCount {
		t.Errorf("report=%+v and err=%v, expected 4 heights from proofs", report, err)
	}
}

func TestWrongRecentResultIsFound(t *testing.T) {
	l := newLedger(t)
	l.sealTransfers(nil)
	l.sealTransfers(func(output *execution.Output) { output.Executed.Result.Chunks[1].WorkHash[0] ^= 1 })
	if _, err := Run(t.Context(), Config{Client: l.openClient(t), RecentHeightCount: 1}); !errors.Is(err, ErrMismatch) {
		t.Errorf("err=%v, expected ErrMismatch", err)
	}
}

func TestWrongSealedResultIsNamed(t *testing.T) {
	for expectedText, forge := range map[string]func(*execution.Output){
		"chunk 1: .EndRoot":  func(output *execution.Output) { output.Executed.Result.Chunks[1].EndRoot[0] ^= 1 },
		"chunk 1: .WorkHash": func(output *execution.Output) { output.Executed.Result.Chunks[1].WorkHash[0] ^= 1 },
		"chunk 0: .WritesRoot": func(output *execution.Output) {
			writes := output.Executed.Effects[0].Writes
			writes[0].Value = append([]byte{0xff}, writes[0].Value[1:]...)
			output.Executed.Result.Chunks[0].WritesRoot = merkle.ComputeRoot(protocol.HashWrites(writes))
		},
		"chunk 0: .OutcomesRoot": func(output *execution.Output) {
			effects := &output.Executed.Effects[0]
			effects.Outcomes[0].Reason = market.CodeSoldOut
			var leaves []protocol.Hash
			for index, raw := range protocol.ListTransactions(effects.Batches) {
				leaves = append(leaves, protocol.HashOutcome(raw.ComputeID(), effects.Outcomes[index]))
			}
			output.Executed.Result.Chunks[0].OutcomesRoot = merkle.ComputeRoot(leaves)
		},
		"chunk 1 has .StartRoot": func(output *execution.Output) { output.Executed.Result.Chunks[1].StartRoot[0] ^= 1 },
		"1 chunks.expected 2": func(output *execution.Output) {
			output.Executed.Result.Chunks, output.Executed.Effects = output.Executed.Result.Chunks[:1], output.Executed.Effects[:1]
		},
	} {
		for _, mode := range []string{"full", "proofs", "proofs withheld"} {
			l, config := newLedger(t), Config{}
			l.sealTransfers(nil)
			l.sealTransfers(forge)
			if mode != "full" {
				config.SampleFraction = almostAll
			}
			if mode == "proofs withheld" {
				l.chunkData[1] = nil
			}
			config.Client = l.openClient(t)
			report, err := Run(t.Context(), config)
			location, field, _ := strings.Cut(expectedText, ".")
			if text := fmt.Sprint(err); !errors.Is(err, ErrMismatch) || report.HeightCount != 1 ||
				!strings.Contains(text, "height 2") || !strings.Contains(text, location) || !strings.Contains(text, field) {
				t.Errorf("mode=%s: HeightCount=%d and err=%v, expected 1 and a mismatch with %q and %q", mode, report.HeightCount, err, location, field)
			}
		}
	}
}

// The state advances before signatures are checked, so a false claim about one must still be found.
func TestFalseSignatureOutcomeIsFound(t *testing.T) {
	for _, test := range []struct{ isValid, isClaimedValid bool }{{false, false}, {false, true}, {true, false}} {
		l := newLedger(t)
		raw := l.signTransfer()
		if !test.isValid {
			raw[len(raw)-1] ^= 1
		}
		claimed := protocol.Outcome{Reason: protocol.CodeBadSignature}
		if test.isClaimedValid {
			claimed = protocol.Outcome{}
		}
		l.sealBatches([]protocol.Batch{protocol.NewBatch(0, 100, []protocol.RawTransaction{raw})}, func(output *execution.Output) {
			output.Executed.Effects[0].Outcomes[0] = claimed
			output.Executed.Result.Chunks[0].OutcomesRoot = merkle.ComputeRoot([]protocol.Hash{protocol.HashOutcome(raw.ComputeID(), claimed)})
		})
		_, err := Run(t.Context(), Config{Client: l.openClient(t)})
		if isFalse := test.isValid != test.isClaimedValid; isFalse && !errors.Is(err, ErrMismatch) || !isFalse && err != nil {
			t.Errorf("%+v: err=%v, expected ErrMismatch only for a false claim", test, err)
		}
	}
}

func TestWrongDataHashIsFoundFromTheState(t *testing.T) {
	l := newLedger(t)
	l.sealTransfers(func(output *execution.Output) { output.Executed.Result.Chunks[1].DataHash[0] ^= 1 })
	if _, err := Run(t.Context(), Config{Client: l.openClient(t)}); !errors.Is(err, ErrMismatch) || !strings.Contains(err.Error(), "chunk 1: DataHash") {
		t.Errorf("err=%v, expected ErrMismatch for the DataHash of chunk 1", err)
	}
}

func TestWrongRootOutsideTheSampleIsFoundFromTheWrites(t *testing.T) {
	l := newLedger(t)
	l.sealTransfers(nil)
	l.sealTransfers(func(output *execution.Output) { output.Executed.Result.Chunks[1].EndRoot[0] ^= 1 })
	l.chunkData[0] = nil
	if _, err := Run(t.Context(), Config{Client: l.openClient(t), SampleFraction: almostNone}); !errors.Is(err, ErrMismatch) {
		t.Errorf("err=%v, expected ErrMismatch", err)
	}
}

func TestForgedEvidenceIsRejectedOutsideTheSample(t *testing.T) {
	for name, forge := range map[string]func(block, other *protocol.SealedBlock){
		"seal": func(block, other *protocol.SealedBlock) { block.Record.Signature = other.Record.Signature },
		"draw": func(block, other *protocol.SealedBlock) { block.Record.Approved.Draw = other.Record.Approved.Draw },
		"approval": func(block, other *protocol.SealedBlock) {
			block.Record.Approved.Approvals[1] = other.Record.Approved.Approvals[1]
		},
		"executor quorum": func(block, _ *protocol.SealedBlock) {
			block.Record.Approved.Executors = block.Record.Approved.Executors[:1]
		},
		"outcome": func(block, _ *protocol.SealedBlock) { block.Effects[0].Outcomes[0].Reason = market.CodeSoldOut },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLedger(t)
			for range 3 {
				l.sealTransfers(nil)
			}
			forge(l.blocks[1], l.blocks[0])
			report, err := Run(t.Context(), Config{Client: l.openClient(t), SampleFraction: almostNone})
			if !errors.Is(err, client.ErrInvalidProof) || report.HeightCount != 1 {
				t.Errorf("HeightCount=%d and err=%v, expected 1 and ErrInvalidProof", report.HeightCount, err)
			}
		})
	}
}

func TestSampleFractionIsValidated(t *testing.T) {
	for _, fraction := range []float64{-0.1, 1.5, math.NaN()} {
		if _, err := Run(t.Context(), Config{SampleFraction: fraction}); err == nil {
			t.Errorf("SampleFraction=%v was accepted, expected an error", fraction)
		}
	}
}
