//go:build linux

package test

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/runtime/node"
)

// The patterns capture the peer in the metric and in the log line of node.BlamePeer.
var (
	blameMetricPattern = regexp.MustCompile(node.BlameMetric + `\{peer="([^"]+)"\}`)
	blameLogPattern    = regexp.MustCompile(`msg="` + node.BlameMessage + `".*? peer=(\S+)`)
)

// checkReport is the output of `remint check`.
type checkReport struct {
	TransactionCount int `json:"transaction_count"`
	ExecutedCount    int `json:"executed_count"`
	OutcomeCount     int `json:"outcome_count"`
	ReadCount        int `json:"read_count"`
}

// checkPromises ends the loads, requires that every transaction was sealed, and checks safety.
func (n *network) checkPromises() checkReport {
	n.Helper()
	for _, l := range n.loads {
		if summary := l.stop(); summary.RefusedCount > 0 {
			n.Errorf("%s: %+v, expected no refusal", l.historyPath, summary)
		}
	}
	return n.checkPromisesAllowingRefusals()
}

// checkPromisesAllowingRefusals is for scenarios in which sealing halts or falls behind.
func (n *network) checkPromisesAllowingRefusals() checkReport {
	n.Helper()
	var sealedCount, readCount int
	for _, l := range n.loads {
		summary := l.stop()
		if summary.TimeoutCount+summary.UnansweredReadCount > 0 {
			n.Errorf("%s: %+v, expected an answer to every transaction and read", l.historyPath, summary)
		}
		// The model accepts skips that depend on signatures or times, but a load has no reason for one.
		for _, record := range l.readHistory() {
			if record.Status == "skipped" && record.Expected == "" {
				n.Errorf("%s: %+v, expected no skip", l.historyPath, record)
			}
		}
		sealedCount, readCount = sealedCount+summary.SealedCount, readCount+summary.ReadCount
	}
	report := n.checkSafety()
	// Equality means that each confirmed transaction executed once, and no refused one did.
	if sealedCount == 0 || report.ExecutedCount != sealedCount || report.OutcomeCount < sealedCount || report.ReadCount != readCount {
		n.Errorf("check report %+v, expected the %d sealed transactions and %d reads of the clients", report, sealedCount, readCount)
	}
	return report
}

// checkSafety audits the ledger, compares every history and the export of every running gateway with
// the model, and requires that no honest node was blamed. The loads must have ended.
func (n *network) checkSafety() checkReport {
	n.Helper()
	status := n.getStatus()
	arguments := []string{"check", "--dir", n.directory, "--json"}
	for index, url := range n.Gateways {
		name := fmt.Sprintf("gateway-%d", index)
		if _, isRunning := n.fetchMonitorPage(name, "/healthz"); !isRunning {
			continue
		}
		n.waitForStatus(name+" catches up", func(own networkStatus) bool { return own.SealedHeight >= status.SealedHeight }, "--gateway", url)
		exportPath := n.getPath(name + ".jsonl")
		export := n.runClientCommand("export", "--dir", n.directory, "--gateway", url, "--to", strconv.Itoa(status.SealedHeight))
		require.NoError(n.T, os.WriteFile(exportPath, export, 0o600))
		arguments = append(arguments, "--export", exportPath)
	}
	for _, l := range n.loads {
		arguments = append(arguments, "--history", l.historyPath)
	}
	report := decodeJSON[checkReport](n.T, n.runClientCommand(arguments...))
	audited := decodeJSON[struct {
		ReexecutedCount int `json:"reexecuted_count"`
	}](n.T, n.runClientCommand("audit", "--dir", n.directory, "--json"))
	if audited.ReexecutedCount < report.TransactionCount {
		n.Errorf("audit has reexecuted_count=%d, expected the %d exported transactions", audited.ReexecutedCount, report.TransactionCount)
	}
	n.checkBlame(n.getStatus())
	n.requireNoExit()
	n.Logf("checked %+v with %+v", report, status)
	return report
}

func (n *network) checkBlame(status networkStatus) {
	n.Helper()
	for role, indexes := range map[string][]int{"executor": status.ConvictedExecutors, "verifier": status.ConvictedVerifiers} {
		for _, index := range indexes {
			if _, isFaulty := n.behaviors[fmt.Sprintf("%s-%d", role, index)]; !isFaulty {
				n.Errorf("honest %s-%d is convicted", role, index)
			}
		}
	}
	for _, name := range n.listNodes() {
		if _, isFaulty := n.behaviors[name]; isFaulty {
			continue
		}
		for _, blamed := range n.listBlamedPeers(name) {
			if _, isFaulty := n.behaviors[blamed]; !isFaulty {
				n.Errorf("%s blames the honest %s; %s has the reason", name, blamed, n.getLogPath(name))
			}
		}
	}
}

// listBlamedPeers returns the peers in the blame metric of the node with name. The metric starts at 0 in
// each process and epoch, so the peers in the log are added, and these must include the metric's.
func (n *network) listBlamedPeers(name string) (blamed []string) {
	n.Helper()
	metrics, _ := n.fetchMonitorPage(name, "/metrics") // A stopped node has only its log.
	for _, match := range blameLogPattern.FindAllSubmatch(readFile(n.T, n.getLogPath(name)), -1) {
		blamed = append(blamed, string(match[1]))
	}
	for _, match := range blameMetricPattern.FindAllStringSubmatch(metrics, -1) {
		if !slices.Contains(blamed, match[1]) {
			n.Errorf("%s has the series %s, but no log line for it", name, match[0])
			blamed = append(blamed, match[1])
		}
	}
	slices.Sort(blamed)
	return slices.Compact(blamed)
}
