//go:build linux && byzantine && promises

package test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
)

// runDropDuring calls injectFault early in a drop, and returns the summary of that drop.
func (s *scenario) runDropDuring(description string, injectFault func()) loadSummary {
	s.Helper()
	s.logStep("%s", description)
	orderedCount := s.getStatus().OrderedTransactions
	drop := s.startLoadCommand("--workload", "drop", "--rate", "200", "--duration", "10s")
	s.waitForStatus("the drop begins", func(status networkStatus) bool { return status.OrderedTransactions > orderedCount+200 })
	injectFault()
	summary := drop.stop()
	s.Logf("the drop has %+v", summary)
	return summary
}

// requireDropSeals is for faults within the bounds, which must cause no refusal.
func (s *scenario) requireDropSeals(description string, injectFault func()) {
	s.Helper()
	if summary := s.runDropDuring(description, injectFault); summary.SealedCount != summary.TransactionCount {
		s.Errorf("%s: the drop has %+v, expected only sealed transactions", description, summary)
	}
}

func (s *scenario) restartAsByzantine(faults ...fault) {
	s.assignBehaviors(faults)
	for _, f := range faults {
		s.killNodes(f.listNames()...)
		if f.role == "executor" {
			// A record of a correct, unsealed result would make the node exit instead of signing a wrong one.
			for _, name := range f.listNames() {
				s.deleteData(name, "signatures")
			}
		}
		s.startNodes(f.listNames()...)
	}
	for _, f := range faults {
		s.waitForMetric(faultMetric, 0, f.listNames()...)
	}
}

// submitAbusiveTransactions sends, from an address of its own, transactions that share a nonce, that are
// about to expire, that have no account, and that form a chain through new accounts.
func (s *scenario) submitAbusiveTransactions() {
	const account, roundCount = 77, 1000
	ledger, err := client.New(readFile(s.T, s.getPath("genesis.json")), client.Config{Gateways: []string{s.startBalancer(abusiveClientHost)}})
	require.NoError(s.T, err)
	defer ledger.Close()
	key, err := ledger.DeriveDevelopmentKey(account)
	require.NoError(s.T, err)
	ctx, cancel := context.WithTimeout(s.Context(), 8*time.Second)
	defer cancel()
	var pending sync.WaitGroup
	submitOperation := func(sender uint64, operation client.Operation, nonce uint64, lifetime time.Duration) {
		transaction, err := ledger.SignWithNonce(sender, key, operation, nonce, time.Now().Add(lifetime))
		require.NoError(s.T, err)
		s.abusiveIDs[formatID(transaction)] = true
		pending.Add(1)
		ledger.SubmitAsync(ctx, transaction, 1, func(*client.Receipt, error) { pending.Done() })
	}
	for index, payer := uint64(0), uint64(account); index < roundCount; index, payer = index+1, accountCount+index {
		submitOperation(account, client.Transfer(0, index), 10+index/500, time.Minute)
		submitOperation(account, client.Transfer(0, 1), 100+index, 100*time.Millisecond)
		submitOperation(1<<40+index, client.Transfer(0, 1), 0, time.Minute)
		submitOperation(payer, client.CreateAccount(key.Public()), 0, time.Minute)
		submitOperation(payer, client.Transfer(accountCount+index, 2*(roundCount-index)), 1, time.Minute)
		time.Sleep(3 * time.Millisecond)
	}
	pending.Wait()
}

// leaveResponsesUnread pipelines list requests on connections that stay open and are never read.
func (s *scenario) leaveResponsesUnread() {
	const connectionCount, requestCount, body = 300, 4, `{"account":0,"withReceipts":true,"page":{"limit":256}}`
	request := fmt.Sprintf("POST /remint.v1.StorefrontService/ListTransactions HTTP/1.1\r\nHost: gateway\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	for index := range connectionCount {
		connection, err := s.dialGateway(abusiveClientHost, s.Gateways[index%len(s.Gateways)])
		require.NoError(s.T, err)
		s.Cleanup(func() { _ = connection.Close() })
		_, _ = connection.Write([]byte(strings.Repeat(request, requestCount))) // The gateway may close the connection.
	}
}

// moveNodeTwice changes the port of the node with name in two epochs, and then proposes its first move again.
func (s *scenario) moveNodeTwice(name string) {
	var registrations [][]byte
	for _, port := range []string{":9100", ":9200"} {
		s.beginChange()
		runCommand(s.T, "membership", "register", "--dir", s.getPath("nodes", name), "--address", s.getNodeAddress(name)+port)
		registrations = append(registrations, readFile(s.T, s.getPath("nodes", name, "registration.json")))
		s.publishRegistration(name)
		s.proposeChange()
		s.runOperatorStep("approve", s.listNodes("consensus")...)
		s.waitForEpoch(s.listNodes(storingRoles...)...)
		s.restartNodes(func(string) { s.updateConfigs(map[string]any{"listen": port}, name) }, name)
	}
	s.beginChange()
	require.NoError(s.T, os.WriteFile(s.getPath("nodes", name, "registration.json"), registrations[0], 0o600))
	s.publishRegistration(name)
	s.requireRefusedProposal("epoch")
}

// Each of these faults once lost data, halted the ledger or starved honest traffic.
func TestPromiseDropSealsThroughFaults(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.generateNetwork("--rules-version", "1")
		filled := []string{"collector-3", "consensus-3", "executor-3", "verifier-3", "gateway-2"}
		s.mountSmallDisks(filled...)
		s.updateConfigs(map[string]any{"prefer_snapshot": true}, s.listReplicas()...)
		s.startUnderLoad()

		s.requireDropSeals("activate rules version 2", s.activateRules2)
		s.requireDropSeals("a consensus node moves", func() { s.moveNodeTwice("consensus-1") })
		s.requireDropSeals("delete one sealing store", func() {
			s.restartNodes(func(name string) { s.deleteData(name, "sealing") }, "consensus-2")
		})
		s.requireDropSeals("empty the executors' disks in turn", func() { s.restartInTurn(s.emptyDisk, "executor") })
		s.requireDropSeals("fill a disk of each role", func() {
			for _, name := range filled {
				s.fillDisk(name)
			}
			s.startUntilReadyz(filled...)
		})
		s.runDropDuring("empty two consensus disks while heights are unsealed", func() {
			s.signalNodes(syscall.SIGSTOP, s.listNodes("verifier")...)
			for _, name := range listNames("consensus", 2) {
				s.killNodes(name)
				s.emptyDisk(name)
				s.startNodes(name)
				s.waitForReadiness("abstaining from sealing", name)
			}
			s.restoreNodes(s.listNodes("verifier"))
			s.waitForReadiness("", s.listNodes()...)
		})
		s.requireDropSeals("a client sends unpaid and chained transactions", s.submitAbusiveTransactions)
		s.requireDropSeals("a client reads no response", s.leaveResponsesUnread)
		s.requireDropSeals("collectors flood, and a consensus node forges blocks", func() {
			s.restartAsByzantine(fault{"collector", "flood", 2}, fault{"consensus", "forge-block", 1})
		})
		s.runDropDuring("more than f executors collude", func() {
			s.restartAsByzantine(fault{"executor", "wrong-result", 2})
			s.waitForConvictedExecutors(2)
		})
		s.requireDropSeals("the Byzantine nodes remain", func() {})
		s.checkRecord()
	})
}
