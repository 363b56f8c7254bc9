package audit

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/ledgertest"
	"github.com/remint/remint/internal/tool/history"
	"github.com/remint/remint/internal/wire"
)

func TestExportMatchesTheModel(t *testing.T) {
	l := newLedger(t)
	l.sealTransfers(nil)
	l.sealBatches(nil, nil)
	duplicate := l.signTransfer()
	l.sealBatches([]protocol.Batch{protocol.NewBatch(0, 100, []protocol.RawTransaction{duplicate, {0xff}, duplicate})}, nil)
	var output bytes.Buffer
	if err := Export(t.Context(), l.openClient(t), 0, nil, &output); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "export.jsonl")
	if err := os.WriteFile(path, output.Bytes(), 0o600); err != nil {
		t.Fatal(err)
	}
	committee := l.chain.Committee
	report, err := history.Check(history.Genesis{AccountCount: accountCount, Fee: committee.Parameters.Fee, TimeMs: committee.TimeMs}, []string{path}, nil)
	if err != nil || report.ViolationCount > 0 || report.TransactionCount != heightTransactionCount+3 || report.ExecutedCount != heightTransactionCount+1 {
		t.Fatalf("report=%+v and err=%v, expected 2 skips and no violation in:\n%s", report, err, &output)
	}
	for _, expected := range []string{duplicate.ComputeID().String(), "insufficient_funds", "malformed", "nonce_used"} {
		if !strings.Contains(output.String(), `"`+expected+`"`) {
			t.Errorf("the export lacks %q:\n%s", expected, &output)
		}
	}
}

func TestExportRange(t *testing.T) {
	l := newLedger(t)
	for range 3 {
		l.sealTransfers(nil)
	}
	ledgerClient := l.openClient(t)
	for toHeight, isValid := range map[uint64]bool{1: false, 2: true, 4: false} {
		var output strings.Builder
		err := Export(t.Context(), ledgerClient, 2, &toHeight, &output)
		expectedCount := 0
		if isValid {
			expectedCount = heightTransactionCount
		}
		if (err == nil) != isValid || strings.Count(output.String(), "\n") != expectedCount || strings.Count(output.String(), `"height":2,`) != expectedCount {
			t.Errorf("toHeight=%d: err=%v, expected %d lines of height 2 in:\n%s", toHeight, err, expectedCount, &output)
		}
	}
}

func TestExportStopsBeforeAForgedBlock(t *testing.T) {
	l := newLedger(t)
	l.sealTransfers(nil)
	l.sealTransfers(nil)
	l.blocks[1].Effects[0].Outcomes[0].Reason = market.CodeSoldOut
	var output strings.Builder
	err := Export(t.Context(), l.openClient(t), 1, nil, &output)
	if lineCount := strings.Count(output.String(), "\n"); !errors.Is(err, client.ErrInvalidProof) || lineCount != heightTransactionCount {
		t.Errorf("lineCount=%d and err=%v, expected %d and ErrInvalidProof", lineCount, err, heightTransactionCount)
	}
}

func TestExportContinuesUnderLaterRules(t *testing.T) {
	l := newLedger(t)
	l.sealTransfers(nil)
	change := fmt.Appendf(nil, `{"parameters":{"rules_version":%d}}`, protocol.LatestRules+1)
	end := l.chain.CertifyDecision(protocol.MakeEndDecision(change))
	parent, last := l.chain.GetSeal().Header, l.chain.MakeBlock(&l.chain.GetTip().Header, nil, end.Decision)
	last.Payload.Decisions = []protocol.CertifiedDecision{end}
	last.Header.PayloadHash = last.Payload.ComputeHash()
	l.chain.AppendBlock(last)
	l.chain.SealResult(protocol.NewResult(&parent, &last.Header, nil, nil))
	l.blocks = append(l.blocks, &protocol.SealedBlock{Record: l.chain.GetRecord(2), Block: *last})
	l.transition = wire.Encode(&protocol.Transition{ChangeData: change, Block: *last, Record: l.chain.GetRecord(2)})
	l.chain.GetTip().Header.ChainState.EndHeight = 0
	transactions, outcomes := ledgertest.MakeLaterTransactions(l.chain.Committee.ChainID)
	l.sealBatches([]protocol.Batch{protocol.NewBatch(0, 100, transactions[:batchSize])}, func(output *execution.Output) {
		ledgertest.ReplaceOutcomes(&output.Executed, outcomes[:batchSize])
	})
	var output strings.Builder
	if err := Export(t.Context(), l.openClient(t), 0, nil, &output); err != nil {
		t.Fatal(err)
	}
	for text, expectedCount := range map[string]int{
		"\n": heightTransactionCount + batchSize, `"unknown_rules":true`: batchSize,
		`"account":1,"nonce":0,"op":"unknown","payload":"78ff","status":"ok"`: 1,
		`"status":"failed","code":"unknown(99)"`:                              1,
		`"op":"unknown","payload":"ab","status":"ok"`:                         1,
	} {
		if count := strings.Count(output.String(), text); count != expectedCount {
			t.Errorf("%q occurs %d times, expected %d, in:\n%s", text, count, expectedCount, &output)
		}
	}
}
