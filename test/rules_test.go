//go:build linux

package test

import (
	"bytes"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// requireWalletRefusal requires an error with expected from the wallet's command line.
func (n *network) requireWalletRefusal(expected, line string) {
	n.Helper()
	n.requireRefusal(expected, append([]string{"wallet", "--dir", n.directory, "--timeout", waitTimeout.String()}, strings.Fields(line)...)...)
}

func TestStoredLedgerActivatesRules2(t *testing.T) {
	c := &changingNetwork{network: reserveStoredNetwork(t), epoch: 1}
	c.extractFixture(filepath.Join("testdata", "format-1"))
	c.startNodes(c.listNodes()...)
	c.waitUntilReady(c.listNodes()...)
	c.runStages(`
		ok                       "op":"create_drop","account":40,"drop":70,"supply":9,"price":50,"limit":0,"royalty_bps":0
		ok                       "op":"create_account","account":41,"public_key":"` + smallOrderKey + `"
		refused:malformed        "op":"buy_drop","account":42,"drop":70,"max_price":50
	`)
	c.requireWalletRefusal("nothing was sent: over_max_price", "buy-drop --dev-account 42 --drop 70 --max-price 49")
	c.requireWalletRefusal("nothing was sent: unknown_drop", "buy-drop --dev-account 42 --drop 70 --max-price 50 --creator 0")
	c.requireWalletRefusal("nothing was sent: unknown_drop", "buy-drop --dev-account 42 --drop 71 --max-price 50")
	c.runWallet(strings.Fields("buy-drop --dev-account 42 --drop 70 --max-price 50 --creator 40")...)

	// The other parameters show that workers, gateways, the audit and the model follow the epoch.
	workload := c.startLoadCommand(strings.Fields("--workload drop --rate 200 --duration 4s")...)
	c.waitForMetric("remint_executor_transactions_total", 100, "executor-0")
	c.beginChange()
	proposal := c.proposeChange(strings.Fields("--rules-version 2 --fee 3 --work 17 --chunk-transactions 5 --security-bits 20")...)
	if !strings.Contains(proposal, "rules_version          2, CHANGED from 1") {
		t.Errorf("the proposal is:\n%s\nexpected the change of rules_version", proposal)
	}
	c.runOperatorStep("approve", c.listNodes("consensus")...)
	c.waitForEpoch(c.listNodes("collector", "consensus", "executor", "verifier", "gateway")...)

	c.runStages(`
		failed:invalid_argument  "op":"create_account","account":41,"public_key":"` + smallOrderKey + `"
		ok                       "op":"buy_drop","account":42,"drop":70,"max_price":50,"creator":40
		ok                       "op":"buy_drop","account":43,"drop":70
	`)
	c.requireWalletRefusal("failed with over_max_price", "buy-drop --dev-account 42 --drop 70 --max-price 49")
	workload.stop()
	// A generator that falls behind its schedule sends a burst, which is a real overload with chunk_transactions=5.
	const minBurstLagMs = 500
	sendLagMs := decodeJSON[struct {
		MaxMs float64 `json:"send_lag_max_ms"`
	}](t, workload.output.Bytes()).MaxMs
	// The stored ledger has emptied three of the workload's accounts. A gateway orders their transactions only while it
	// has no queue, and otherwise refuses them with the code of the skip.
	for _, record := range workload.readHistory() {
		isUnfunded := record.Code == "cannot_pay_fee" && slices.Contains([]int{4, 6, 19}, record.Account)
		isBurstRefusal := record.Code == "overloaded" && sendLagMs >= minBurstLagMs
		if record.Status != "ok" && record.Status != "failed" && !isUnfunded && !isBurstRefusal {
			t.Errorf("the workload has %+v with send_lag_max_ms=%.0f, expected an execution", record, sendLagMs)
		}
	}
	c.checkSafety()
	export := readFile(t, c.getPath("gateway-0.jsonl"))
	if !bytes.Contains(export, []byte(`"nonce_expiry_ms"`)) {
		t.Error("the export has no expiring nonce, expected some after the activation")
	}
	stored := readFile(t, c.getPath(exportName))
	lines := slices.Collect(bytes.Lines(export))
	checkStoredExport(t, slices.Concat(lines[:min(bytes.Count(stored, []byte("\n")), len(lines))]...), stored)
}
