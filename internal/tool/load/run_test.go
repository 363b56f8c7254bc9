package load

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/ledgertest"
)

// runLoad runs config with a new client, and returns the history as "status code value" for each line.
func runLoad(ctx context.Context, t *testing.T, ledger *ledgertest.Ledger, faults ledgertest.Faults, config Config) (Summary, []string, error) {
	t.Helper()
	server := ledger.StartGateway(faults)
	defer server.Close()
	var err error
	if config.Client, err = client.New(ledger.GenesisFile, client.Config{Gateways: []string{server.URL}, SilenceTimeout: time.Minute, HedgeDelay: time.Minute, OverloadTimeout: -1}); err != nil {
		t.Fatal(err)
	}
	defer config.Client.Close()
	var history bytes.Buffer
	config.History = &history
	summary, runErr := Run(ctx, config)
	var results []string
	for line := range bytes.Lines(history.Bytes()) {
		var record struct {
			AtMs         float64 `json:"at_ms"`
			CompletedMs  float64 `json:"completed_ms"`
			Status, Code string
			Value        json.RawMessage
		}
		if err := json.Unmarshal(line, &record); err != nil || record.CompletedMs < record.AtMs {
			t.Fatalf("history line %s: %v, expected JSON with completed_ms >= at_ms", line, err)
		}
		results = append(results, strings.TrimSpace(fmt.Sprintf("%s %s %s", record.Status, record.Code, record.Value)))
	}
	return summary, results, runErr
}

const transferLine = `{"at_ms":0,"account":1,"op":"transfer","to":2,"amount":10}` + "\n"

func TestTraceRunsRepeatedly(t *testing.T) {
	ledger := ledgertest.New()
	runTrace := func(trace string, expected ...string) {
		t.Helper()
		_, results, err := runLoad(t.Context(), t, ledger, ledgertest.Faults{}, Config{Trace: strings.NewReader(trace)})
		if err != nil || fmt.Sprintf("%q", results) != fmt.Sprintf("%q", expected) {
			t.Fatalf("history = %q, %v, expected %q", results, err, expected)
		}
	}
	for range 2 {
		runTrace(`{"at_ms":0,"account":1,"op":"transfer","to":2,"amount":10,"copies":3}
			{"at_ms":1,"account":1,"op":"rotate_key"}
			{"at_ms":2,"account":3,"op":"create_account"}
			{"at_ms":30,"account":3,"op":"buy_drop","drop":0}
			{"at_ms":30,"account":5000,"op":"buy_drop","drop":0}`, "ok", "ok", "ok", "failed sold_out", "skipped unknown_account")
	}
	runTrace(`{"at_ms":0,"account":3,"op":"transfer","to":1001,"amount":5}`, "ok")
	runTrace(`{"at_ms":0,"account":1001,"op":"transfer","to":3,"amount":1}
		{"at_ms":0,"op":"get_account","account":2}
		{"at_ms":0,"op":"get_drop","drop":9}`, "ok", `{"balance":1000020}`, "null")
	runTrace(`{"at_ms":0,"account":4,"op":"rotate_key","public_key":"`+client.PublicKey{}.String()+`"}`, "failed invalid_argument")
	runTrace(`{"at_ms":0,"account":4,"op":"rotate_key","public_key":"`+client.GenerateKey().Public().String()+`"}`, "ok")
	runTrace(`{"at_ms":0,"account":4,"op":"buy_drop","drop":0}`, "skipped wrong_key")
	extraCopyCount := 0
	for _, count := range ledger.CountCopies() {
		extraCopyCount += count - 1
	}
	if extraCopyCount != 4 {
		t.Errorf("%d extra copies were ordered, expected 4", extraCopyCount)
	}
}

func TestUnverifiedAnswersAreNotSealed(t *testing.T) {
	for expected, faults := range map[string]ledgertest.Faults{
		"refused overloaded": {RefusalCode: client.RefusalOverloaded},
		"timeout":            {AlterReceipt: func(r *protocol.Receipt) { r.Seal.Header.TimeMs++ }},
	} {
		config := Config{Trace: strings.NewReader(transferLine)}
		if expected == "timeout" {
			config.Timeout = 300 * time.Millisecond
		}
		summary, results, err := runLoad(t.Context(), t, ledgertest.New(), faults, config)
		if err != nil || len(results) != 1 || results[0] != expected || summary.SealedCount != 0 || summary.P50Ms != infinity {
			t.Errorf("history = %q, summary = %+v, error = %v, expected %q and an infinite wait", results, summary, err, expected)
		}
	}
}

func TestRunKeepsResultsBeforeTraceError(t *testing.T) {
	summary, results, err := runLoad(t.Context(), t, ledgertest.New(), ledgertest.Faults{}, Config{Trace: strings.NewReader(transferLine + "{}")})
	if err == nil || !strings.Contains(err.Error(), "line 2") || len(results) != 1 || summary.SealedCount != 1 {
		t.Errorf("history = %q, summary = %+v, error = %v, expected one outcome and an error in line 2", results, summary, err)
	}
}

func TestRunEndsWithContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	faults := ledgertest.Faults{DropsAnswers: true, AlterReceipt: func(*protocol.Receipt) { cancel() }}
	summary, results, err := runLoad(ctx, t, ledgertest.New(), faults, Config{Workload: "uniform", Rate: 100, Duration: time.Hour})
	if !errors.Is(err, context.Canceled) || len(results) == 0 || summary.TimeoutCount != int64(len(results)) {
		t.Errorf("%d records, summary = %+v, error = %v, expected only timeouts and Canceled", len(results), summary, err)
	}
}

func TestWorkloadsAreSealed(t *testing.T) {
	expectedFailures := map[string]string{"sell-out": "failed sold_out", "contested": "failed not_listed"}
	// TestPacksUnderLoad runs packsWorkload, whose number of transactions is random.
	for _, name := range slices.DeleteFunc(GetWorkloadNames(), func(name string) bool { return name == packsWorkload }) {
		t.Run(name, func(t *testing.T) {
			config := Config{Workload: name, Seed: 1, Rate: 1000, ReadRate: 100, Duration: 200 * time.Millisecond}
			summary, results, err := runLoad(t.Context(), t, ledgertest.New(), ledgertest.Faults{}, config)
			if name == settlementWorkload { // TestRaffleUnderLoad runs it after a raffle.
				require.ErrorContains(t, err, "which the workload raffle creates")
				return
			}
			if err != nil || summary.SealedCount != 200 || summary.ReadCount != 20 || summary.UnansweredReadCount != 0 || len(results) != 220 {
				t.Fatalf("%d records, summary = %+v, error = %v, expected 200 outcomes and 20 answered reads", len(results), summary, err)
			}
			if (summary.FailedCount > 0) != (expectedFailures[name] != "") {
				t.Errorf("FailedCount = %d, expected failures %q", summary.FailedCount, expectedFailures[name])
			}
			for _, result := range results {
				if strings.HasPrefix(result, "failed") && result != expectedFailures[name] {
					t.Fatalf("result is %q, expected failures %q", result, expectedFailures[name])
				}
			}
		})
	}
}
