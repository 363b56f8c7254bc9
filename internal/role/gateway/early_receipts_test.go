package gateway_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

const accountQuery = `{"queries": [{"account": 1}]}`

// obtainEarlyReceipt has account repeat operation until a receipt precedes the commit of its block.
// The simulated work delays decide which of the two is first.
func (n *network) obtainEarlyReceipt(g *testGateway, account uint64, operation market.Operation) (receipt gateway.Update, transactionCount uint64) {
	const maxTransactionCount = 16
	for ; g.GetStatus().Seal.Header.Height >= receipt.Height; transactionCount++ {
		if transactionCount == maxTransactionCount {
			n.Fatalf("all %d receipts followed their commits, expected one to precede it", transactionCount)
		}
		updates, _ := n.startSubmission(g, n.signTransaction(account, transactionCount, operation))
		n.waitUntil("the transaction has a receipt", func() bool { return len(updates) == 1 })
		receipt = updates[0]
	}
	return receipt, transactionCount
}

// startRequest serves a JSON request until it finishes or blocks. It requires a synctest bubble.
func startRequest(g *testGateway, procedure, body string) *httptest.ResponseRecorder {
	request, recorder := httptest.NewRequest(http.MethodPost, procedure, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Content-Type", "application/json")
	go g.Handler().ServeHTTP(recorder, request)
	synctest.Wait()
	return recorder
}

func TestReadAfterAnEarlyReceiptWaitsForTheCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const amount = 9
		n := newNetwork(t, keyedAccountCount)
		g := n.addGateway(gateway.Start)
		receipt, transferCount := n.obtainEarlyReceipt(g, 1, market.Operation{Kind: market.Transfer, Amount: amount})
		readRecorder := startRequest(g, remintv1connect.LedgerServiceReadProcedure, accountQuery)
		// A new process of the wallet knows no height, so it sends no min_height.
		latestRecorder := startRequest(g, remintv1connect.LedgerServiceProveLatestProcedure, accountQuery)
		n.world.RunFor(50 * time.Millisecond)
		synctest.Wait()

		var response remintv1.ReadResponse
		require.NoError(t, protojson.Unmarshal(readRecorder.Body.Bytes(), &response))
		expected := devkeys.AccountBalance - transferCount*(amount+n.committee.Parameters.Fee)
		if balance := response.Answers[0].GetAccount().GetBalance(); balance != expected {
			t.Errorf("balance=%d at height %d, expected %d from height %d", balance, response.Height, expected, receipt.Height)
		}
		var latest remintv1.ProveLatestResponse
		var seal protocol.Seal
		require.NoError(t, protojson.Unmarshal(latestRecorder.Body.Bytes(), &latest))
		if require.NoError(t, wire.Decode(latest.Seal, &seal)); seal.Header.Height < receipt.Height {
			t.Errorf("ProveLatest has a seal at height %d, expected at least %d", seal.Header.Height, receipt.Height)
		}
	})
}

func TestReadFailsWhileTheCommitOfAnEarlyReceiptIsOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t, keyedAccountCount)
		g := n.addGateway(gateway.Start)
		receipt, _ := n.obtainEarlyReceipt(g, 1, market.Operation{Kind: market.Transfer, Amount: 1})
		for _, test := range []struct {
			procedure, body string
			expectedStatus  int
		}{
			{remintv1connect.LedgerServiceReadProcedure, accountQuery, http.StatusServiceUnavailable},
			{remintv1connect.LedgerServiceProveLatestProcedure, accountQuery, http.StatusServiceUnavailable},
			{remintv1connect.LedgerServiceProveLatestProcedure, `{"minHeight": 1}`, http.StatusServiceUnavailable},
			{remintv1connect.StorefrontServiceListItemsProcedure, `{"account": 1}`, http.StatusServiceUnavailable},
			{remintv1connect.LedgerServiceReadProcedure, fmt.Sprintf(`{"height": %d}`, receipt.Height), http.StatusServiceUnavailable},
			{remintv1connect.LedgerServiceReadProcedure, fmt.Sprintf(`{"height": %d}`, receipt.Height-1), http.StatusOK},
			{remintv1connect.ExplorerServiceGetGenesisProcedure, `{}`, http.StatusOK},
		} {
			// The simulator does not run, so the commit stays pending.
			recorder := startRequest(g, test.procedure, test.body)
			time.Sleep(time.Second)
			if synctest.Wait(); recorder.Code != test.expectedStatus {
				t.Errorf("%s %s: status %d, expected %d", test.procedure, test.body, recorder.Code, test.expectedStatus)
			}
		}
	})
}

func TestStatusIncludesAReceiptWhoseCommitIsOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t, keyedAccountCount)
		g := n.addGateway(gateway.Start)
		receipt, transactionCount := n.obtainEarlyReceipt(g, 1, market.Operation{Kind: market.Transfer, Amount: 1})
		recorder := startRequest(g, remintv1connect.LedgerServiceGetStatusProcedure, `{}`)
		(<-g.posted)()
		synctest.Wait()
		var status remintv1.GetStatusResponse
		var seal protocol.Seal
		require.NoError(t, protojson.Unmarshal(recorder.Body.Bytes(), &status))
		require.NoError(t, wire.Decode(status.Seal, &seal))
		require.NoError(t, n.committee.Signatures().VerifySeal(&seal))
		require.GreaterOrEqual(t, seal.Header.Height, receipt.Height)
		require.Equal(t, seal.Header.Height, status.SealedHeight)
		require.Equal(t, transactionCount, status.SealedTransactions)
		require.False(t, status.Ready, "latest reads fail")
	})
}

func TestListFailsWhileTheIndexLacksAReceipt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t, keyedAccountCount)
		g := n.addGateway(gateway.Start)
		receipt, _ := n.obtainEarlyReceipt(g, 1, market.Operation{Kind: market.Transfer, Amount: 1})
		n.waitUntil("the state includes the receipt", func() bool { return g.GetStatus().Seal.Header.Height >= receipt.Height })
		// The simulator does not run, so the flush of the index stays pending.
		recorder := startRequest(g, remintv1connect.StorefrontServiceListTransactionsProcedure, `{"account": 1}`)
		time.Sleep(time.Second)
		synctest.Wait()
		require.Equal(t, http.StatusServiceUnavailable, recorder.Code, recorder.Body.String())
		require.Contains(t, recorder.Body.String(), "indexed_height=")
	})
}

func TestDependentTransactionIsNotRefusedFromAStateBelowItsReceipt(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	g.ExhaustConditionalBudget()
	// The simulated work delays decide whether the screening or the commit is first.
	for account := range uint64(16) {
		key := devkeys.DeriveAccountKey(protocol.Hash{}, account)
		receipt, _ := n.obtainEarlyReceipt(g, account, market.Operation{Kind: market.CreateAccount, PublicKey: key.Public()})
		g.SpendPriorityTokens("client")
		dependent := protocol.Transaction{
			ChainID: n.committee.ChainID, Account: receipt.Outcome.Allocated, Payload: market.Operation{Kind: market.Transfer}.Encode(),
			ExpiryMs: uint64(n.world.Now().Add(time.Minute).UnixMilli()),
		}
		switch refusal := g.GetSentRefusal(n.submitAndWait(g, dependent.Sign(key))[0]); refusal {
		case gateway.RefusalOverloaded:
			return
		case protocol.CodeUnknownAccount.String():
			t.Fatalf("refusal %q after the receipt that created account %d, expected a temporary one", refusal, dependent.Account)
		}
	}
	t.Fatal("every screening followed the commit, expected one to precede it")
}

// A client may hold another gateway's receipt of the later height, and compares only the progress with it.
func TestConditionalRefusalIsNotSentWithLaterProgress(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	g.ExhaustConditionalBudget()
	updates := n.submitAndWait(g, n.signUnfunded(0), []byte{1})
	require.Equal(t, protocol.CodeUnknownAccount.String(), g.GetSentRefusal(updates[0]))
	n.submitAndWait(g, n.signTransfer(1, 0, 1))
	require.Equal(t, gateway.RefusalOverloaded, g.GetSentRefusal(updates[0]))
	require.Equal(t, protocol.CodeMalformed.String(), g.GetSentRefusal(updates[1]))
}

func TestRestartedGatewayIsNotReadyBelowItsReceipt(t *testing.T) {
	for _, skew := range []time.Duration{0, -10 * time.Second} {
		for _, disk := range []string{"intact", "restored", "empty"} {
			t.Run(fmt.Sprintf("skew=%s disk=%s", skew, disk), func(t *testing.T) { restartBelowReceipt(t, skew, disk) })
		}
	}
}

func restartBelowReceipt(t *testing.T, clockSkew time.Duration, disk string) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	n.submitAndWait(g, n.signTransfer(2, 0, 1))
	backup := g.node.SaveDisk()
	n.world.RunFor(3 * time.Second)
	// The restored gateway needs an executor for the blocks after its backup.
	isLagging := func(id peer.ID) bool {
		return id == peer.ID{Role: peer.Consensus} || disk != "intact" && id == peer.ID{Role: peer.Executor}
	}
	isCutOff := func(from, to peer.ID) bool {
		return isLagging(from) != isLagging(to) && from.Role != peer.Gateway && to.Role != peer.Gateway
	}
	n.world.SetFilter(func(from, to peer.ID, _ node.Message) bool { return !isCutOff(from, to) })
	receipt, _ := n.obtainEarlyReceipt(g, 1, market.Operation{Kind: market.Transfer, Amount: 1})

	// The only source of the new process has a recent tip, but lacks the block of the receipt.
	n.world.SetFilter(func(from, to peer.ID, _ node.Message) bool {
		return !isCutOff(from, to) && (to.Role != peer.Gateway || isLagging(from))
	})
	g.node.SetClockSkew(clockSkew)
	switch disk {
	case "restored":
		g.node.RestoreDisk(backup)
	case "empty":
		g.node.RestartWithEmptyDisk()
	}
	g.node.Restart()
	if n.world.RunUntil(func() bool { return g.IsReady() }, 10*time.Second) {
		t.Fatalf("ready at height %d, expected at least the receipt's height %d", g.GetStatus().Seal.Header.Height, receipt.Height)
	}
	n.world.SetFilter(nil)
	n.waitUntil("the gateway is ready", g.IsReady)
	if height := g.GetStatus().Seal.Header.Height; height < receipt.Height {
		t.Errorf("ready at height %d, expected at least the receipt's height %d", height, receipt.Height)
	}
}

func TestGatewayIsReadyAfterItsClockIsSetBack(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	g.node.SetClockSkew(time.Hour)
	g.node.Restart()
	n.world.RunFor(time.Second)
	g.node.SetClockSkew(0)
	n.waitUntil("the gateway is ready", func() bool { return g.IsReady() })
}

func TestGatewayThatRestartsDuringAHaltIsReady(t *testing.T) {
	for _, role := range []peer.Role{peer.Consensus, peer.Verifier} {
		t.Run(role.String(), func(t *testing.T) {
			n := newNetwork(t, keyedAccountCount)
			g := n.addGateway(gateway.Start)
			height := n.submitAndWait(g, n.signTransfer(1, 0, 1))[0].Height
			// A gateway needs more than f consensus nodes to tell a halt from a partition.
			for _, id := range n.committee.ListIDs(role)[map[peer.Role]int{peer.Consensus: 2, peer.Verifier: 1}[role]:] {
				n.members[id].Crash()
			}
			// Only a block with a transaction needs the verifiers.
			n.startSubmission(g, n.signTransfer(1, 1, 1))
			n.world.RunFor(3 * time.Second)
			g.node.Restart()
			require.True(t, n.world.RunUntil(func() bool { return g.IsReady() }, 5*time.Second))
			require.GreaterOrEqual(t, g.GetStatus().Seal.Header.Height, height)
		})
	}
}

func TestGatewayThatRestartsOnAnIdleNetworkIsReadyPromptly(t *testing.T) {
	n := newNetworkWithOptions(t, networkOptions{blockIntervalMs: 10})
	g := n.addGateway(gateway.Start)
	n.submitAndWait(g, n.signTransfer(1, 0, 1))
	g.node.Restart()
	require.True(t, n.world.RunUntil(func() bool { return g.IsReady() }, 2*time.Second))
}

func TestGatewayThatIsRestoredFromAPartitionIsNotReadyBelowItsReceipt(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	n.submitAndWait(g, n.signTransfer(1, 0, 1))
	setPartition := func(isGatewayCutOff bool) {
		isCutOff := func(id peer.ID) bool {
			return id == peer.ID{Role: peer.Consensus} || id == peer.ID{Role: peer.Executor} || isGatewayCutOff && id.Role == peer.Gateway
		}
		n.world.SetFilter(func(from, to peer.ID, _ node.Message) bool { return isCutOff(from) == isCutOff(to) })
	}
	setPartition(true)
	n.world.RunFor(2 * time.Second)
	backup := g.node.SaveDisk()
	setPartition(false)
	receipt := n.submitAndWait(g, n.signTransfer(1, 1, 1))[0]
	setPartition(true)
	g.node.RestoreDisk(backup)
	g.node.Restart()
	if n.world.RunUntil(func() bool { return g.IsReady() }, 5*time.Second) {
		t.Fatalf("ready at height %d, expected at least the receipt's height %d", g.GetStatus().Seal.Header.Height, receipt.Height)
	}
}
