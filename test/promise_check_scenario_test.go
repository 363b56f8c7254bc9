//go:build linux && byzantine && promises

package test

import (
	"bytes"
	"crypto/x509"
	"flag"
	"fmt"
	"hash/crc32"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	releasedBinaryPath = flag.String("released-binary", "", "the released remint `FILE` whose ledger TestPromiseUpgrade upgrades")
	releasedSDKPath    = flag.String("released-sdk", "", "the dist/index.js `FILE` of the released SDK")

	scenarioRoleCounts = map[string]int{"collector": 8, "consensus": 4, "executor": 4, "verifier": 7, "gateway": 3, "worker": 2}
	storingRoles       = []string{"collector", "consensus", "executor", "verifier", "gateway"}
)

// scenario is a network of the promise check, with the clients that record its answers.
type scenario struct {
	changingNetwork
	// random selects the faults and their delays. The timing of the processes still varies.
	random                           *rand.Rand
	subnet, hostCount, dropRuleCount int
	// roleCounts holds the fields of the hosts file. rootCAs is nil unless the gateways serve TLS.
	roleCounts map[string]int
	rootCAs    *x509.CertPool
	// binaryPath and replicaFlags apply to the processes that start next. The flags are for executors and gateways.
	binaryPath   string
	replicaFlags []string
	probes       []*probe
	sdkClients   []*load
	// abusiveIDs holds the transactions whose sender does not wait for an answer.
	abusiveIDs map[string]bool
	// No history has the transactions of firstUnrecordedAccount and later accounts. Their scenario checks them.
	firstUnrecordedAccount int
}

// runScenario calls run for each seed. run must call generateNetwork.
func runScenario(t *testing.T, run func(*scenario)) {
	require.NoError(t, prepareRouter())
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			s := &scenario{
				changingNetwork: changingNetwork{network: newNetwork(t, reserveSlots(t, 1))},
				random:          rand.New(rand.NewPCG(seed, uint64(crc32.ChecksumIEEE([]byte(t.Name()))))),
				subnet:          int(subnetCount.Add(1)), binaryPath: binaryPath, abusiveIDs: map[string]bool{}, firstUnrecordedAccount: math.MaxInt,
				roleCounts: maps.Clone(scenarioRoleCounts),
			}
			s.adaptCommand = s.selectBinaryAndNamespace
			defer s.logUnreadyNodes()
			run(s)
		})
	}
}

func (s *scenario) selectBinaryAndNamespace(name string, command *exec.Cmd) {
	command.Path, command.Args[0] = s.binaryPath, s.binaryPath
	if slices.Contains(s.listReplicas(), name) {
		command.Args = append(command.Args, s.replicaFlags...)
	}
	if name != "" {
		command.Args = append([]string{"nsenter", "--net=/run/netns/" + s.getNodeAddress(name)}, command.Args...)
		command.Path, command.Err = exec.LookPath("nsenter")
	}
}

func (s *scenario) logUnreadyNodes() {
	for name := range s.running {
		if reason, isReady := s.fetchMonitorPage(name, "/readyz"); s.Failed() && !isReady {
			s.Logf("%s is not ready: %s", name, reason)
		}
	}
}

func (s *scenario) listReplicas() []string { return s.listNodes("executor", "gateway") }

func (s *scenario) generateNetwork(flags ...string) {
	require.NoError(s.T, os.WriteFile(s.getPath("hosts"), s.createHosts(s.roleCounts), 0o600))
	s.runTool("", slices.Concat([]string{s.binaryPath, "network", "generate", "--dir", s.directory, "--hosts", s.getPath("hosts"), "--cluster-size", "4"}, genesisFlags, flags)...)
	s.readManifest()
}

// startUnderLoad starts all nodes, a load of conflicting transactions with copies and reads, and the probes.
func (s *scenario) startUnderLoad() {
	s.startNodes(s.listNodes()...)
	s.waitUntilReady(s.listNodes()...)
	s.startLoad(2 * defaultRate)
	s.startProbes()
	s.requireSealing()
}

func (s *scenario) logStep(format string, arguments ...any) {
	s.Helper()
	s.Logf("%s %s", time.Now().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}

func (s *scenario) sleepUpTo(maxDelay time.Duration) {
	time.Sleep(time.Duration(s.random.Int64N(int64(maxDelay))))
}

func (s *scenario) sampleNodes(fraction float64, roles ...string) []string {
	return slices.DeleteFunc(s.listNodes(roles...), func(string) bool { return s.random.Float64() >= fraction })
}

// checkRecord ends all clients and checks what they recorded: each call was answered, the answers match every
// gateway's export, the model and the audit, and exactly the transactions with a receipt executed.
func (s *scenario) checkRecord() {
	s.Helper()
	s.logStep("check the record")
	s.requireSealing()
	for _, p := range s.probes {
		p.stopRounds()
	}
	for _, sdkClient := range s.sdkClients {
		if _ = sdkClient.input.Close(); sdkClient.waitForExit(s.T) != 0 || len(sdkClient.readHistory()) == 0 {
			s.Errorf("the SDK client %q failed: %s", sdkClient.command.Args, readFile(s.T, sdkClient.historyPath+".log"))
		}
	}
	refusedCount := 0
	for _, l := range s.loads {
		summary := l.stop()
		if refusedCount += summary.RefusedCount; summary.TimeoutCount+summary.UnansweredReadCount > 0 {
			s.Errorf("%s: %+v, expected an answer to every transaction and read", l.historyPath, summary)
		}
	}
	s.loads = append(s.loads, s.sdkClients...)
	for _, p := range s.probes {
		s.loads = append(s.loads, &load{network: s.network, historyPath: p.history.Name()})
	}
	report := s.checkSafety()
	executedIDs, executed := s.requireReceiptsOfExecuted()
	historyCount := 0
	for _, p := range s.probes {
		p.requireEvents(executedIDs)
		p.collection.requireHistories(executed)
		historyCount += len(p.collection.histories)
	}
	s.Logf("result: receipt_count=%d refused_count=%d read_count=%d history_count=%d", report.OutcomeCount, refusedCount, report.ReadCount, historyCount)
}

// requireReceiptsOfExecuted returns the executed transactions and their IDs, in ledger order.
func (s *scenario) requireReceiptsOfExecuted() (executedIDs []string, executed []exportedTransaction) {
	answers := map[string]historyRecord{}
	for _, l := range s.loads {
		for _, record := range l.readHistory() {
			answers[record.ID] = record
		}
	}
	for line := range bytes.Lines(readFile(s.T, s.getPath("gateway-1.jsonl"))) {
		if exported := decodeJSON[exportedTransaction](s.T, line); exported.Status != "skipped" {
			answer, isRecorded := answers[exported.ID]
			isWorkloadSetup := !isRecorded && exported.Op == "create_drop"
			if answer.Status != exported.Status && !isWorkloadSetup && !s.abusiveIDs[exported.ID] && exported.Account < uint64(s.firstUnrecordedAccount) {
				s.Errorf("the export has %s, but the client's answer is status=%q code=%q", bytes.TrimSpace(line), answer.Status, answer.Code)
			}
			executedIDs, executed = append(executedIDs, exported.ID), append(executed, exported)
		}
	}
	return executedIDs, executed
}
