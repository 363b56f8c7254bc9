package gateway_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/assembly/roles"
	"github.com/remint/remint/internal/assembly/storefront"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
)

// keyedAccountCount is the number of accounts that can sign. The others only fill the state.
const keyedAccountCount = 64

// network runs the real roles in the simulator.
type network struct {
	testing.TB
	world       *simulation.World
	committee   *protocol.Committee
	stateConfig replica.StateConfig
	nextIndex   int
	members     map[peer.ID]*simulation.Node
}

// testGateway is a gateway node. A restart replaces Gateway.
type testGateway struct {
	*gateway.Gateway
	node *simulation.Node
	// posted holds the callbacks of API handlers, which run outside the simulator's goroutine.
	posted chan func()
}

type postingEnv struct {
	node.Env
	posted chan func()
}

func (e postingEnv) Post(callback func()) { e.posted <- callback }

// newNetwork appends lastEntries to the genesis state.
func newNetwork(t testing.TB, accountCount int, lastEntries ...state.Entry) *network {
	return newNetworkWithWindow(t, accountCount, 2000, lastEntries...)
}

func newNetworkWithWindow(t testing.TB, accountCount int, windowTransactions uint64, lastEntries ...state.Entry) *network {
	return newNetworkWithOptions(t, networkOptions{
		accountCount: accountCount, windowTransactions: windowTransactions, lastEntries: lastEntries,
	})
}

// networkOptions has a default for each field.
type networkOptions struct {
	seed               uint64
	accountCount       int
	consensusCount     int
	windowTransactions uint64
	blockIntervalMs    uint64
	rules              protocol.RulesVersion
	lastEntries        []state.Entry
	startMember        func(node.Env, roles.Config) (roles.Running, error)
}

func newNetworkWithOptions(t testing.TB, options networkOptions) *network {
	n := &network{TB: t, world: simulation.NewWorld(cmp.Or(options.seed, 1), simulation.Options{}), members: map[peer.ID]*simulation.Node{}}
	accountCount, windowTransactions := cmp.Or(options.accountCount, keyedAccountCount), cmp.Or(options.windowTransactions, 2000)
	lastEntries, startMember := options.lastEntries, options.startMember
	if startMember == nil {
		startMember = roles.Start
	}
	size := devkeys.Size{Clusters: 2, ClusterSize: 4, Consensus: cmp.Or(options.consensusCount, 4), Executors: 4, Verifiers: 4}
	genesis, identities := devkeys.Deal(protocol.Hash{1}, size)
	accounts := make([]contract.Account, accountCount)
	for index, key := range devkeys.DeriveAccountKeys(protocol.Hash{}, keyedAccountCount) {
		accounts[index] = contract.Account{PublicKey: key, Balance: devkeys.AccountBalance}
	}
	n.stateConfig.Genesis = market.MakeGenesis(accounts, true).EmitSections
	trie, err := state.BuildTrie(n.stateConfig.Genesis)
	require.NoError(t, err)
	if len(lastEntries) > 0 {
		trie.Update(lastEntries)
		n.stateConfig.Genesis = trie.EmitSections
	}
	genesis.TimeMs, genesis.StateRoot, genesis.AccountCount = uint64(n.world.Now().UnixMilli()), trie.Root(), uint64(accountCount)
	// Each block costs pairings, so a long interval keeps the tests quick.
	genesis.Parameters.BlockIntervalMs = cmp.Or(options.blockIntervalMs, 200)
	genesis.Parameters.Work, genesis.Parameters.WindowTransactions = 1, windowTransactions
	genesis.Parameters.RulesVersion = cmp.Or(options.rules, genesis.Parameters.RulesVersion)
	n.committee, err = protocol.NewCommittee(genesis)
	require.NoError(t, err)
	for _, role := range []peer.Role{peer.Consensus, peer.Executor, peer.Verifier, peer.Collector} {
		for _, id := range n.committee.ListIDs(role) {
			n.members[id] = n.world.AddNode(id, func(env node.Env) error {
				_, err := startMember(env, roles.Config{Committee: n.committee, Identity: identities[id], State: n.stateConfig})
				return err
			})
		}
	}
	return n
}

// addGateway starts a gateway with start and waits until it is ready.
func (n *network) addGateway(start func(node.Env, gateway.Config) (*gateway.Gateway, error)) *testGateway {
	n.Helper()
	g := &testGateway{posted: make(chan func(), 1024)}
	g.node = n.world.AddNode(peer.ID{Role: peer.Gateway, Index: n.nextIndex}, func(env node.Env) (err error) {
		g.Gateway, err = start(postingEnv{env, g.posted}, gateway.Config{
			Application: market.Application{}, Storefront: storefront.Storefront{}, Committee: n.committee,
			State: n.stateConfig,
		})
		return err
	})
	n.nextIndex++
	n.waitUntil("the gateway is ready", g.IsReady)
	return g
}

func (n *network) waitUntil(description string, condition func() bool) {
	n.Helper()
	if !n.world.RunUntil(func() bool { return n.world.Err() != nil || condition() }, 30*time.Second) || n.world.Err() != nil {
		n.Fatalf("timeout waiting until %s; error: %v", description, n.world.Err())
	}
}

// finishGatewayWork lets the gateways commit and index what they have received, so that a request needs no further event.
func (n *network) finishGatewayWork() {
	n.world.SetFilter(func(_, to peer.ID, _ node.Message) bool { return to.Role != peer.Gateway })
	n.world.RunFor(200 * time.Millisecond)
	n.world.SetFilter(nil)
}

func (n *network) signTransaction(account, nonce uint64, operation market.Operation) protocol.RawTransaction {
	transaction := protocol.Transaction{
		ChainID: n.committee.ChainID, Account: account, Nonce: nonce, Payload: operation.Encode(), ExpiryMs: uint64(n.world.Now().Add(time.Minute).UnixMilli()),
	}
	return transaction.Sign(devkeys.DeriveAccountKey(protocol.Hash{}, account))
}

// signTransfer moves amount from account to account 0.
func (n *network) signTransfer(account, nonce, amount uint64) protocol.RawTransaction {
	return n.signTransaction(account, nonce, market.Operation{Kind: market.Transfer, Amount: amount})
}

// startSubmission returns the updates by index, which fill up as they arrive.
func (n *network) startSubmission(g *testGateway, transactions ...protocol.RawTransaction) (updates map[int]gateway.Update, cancel func()) {
	updates = map[int]gateway.Update{}
	return updates, g.Submit("client", transactions, func(delivered []gateway.Update) {
		for _, update := range delivered {
			if _, found := updates[update.Index]; found {
				n.Errorf("transaction %d has a second update", update.Index)
			}
			updates[update.Index] = update
		}
	})
}

func (n *network) submitAndWait(g *testGateway, transactions ...protocol.RawTransaction) map[int]gateway.Update {
	n.Helper()
	updates, _ := n.startSubmission(g, transactions...)
	n.waitUntil("all transactions have an update", func() bool { return len(updates) == len(transactions) })
	for _, update := range updates {
		n.waitUntil("the state includes the receipt", func() bool { return g.GetStatus().Seal.Header.Height >= update.Height })
	}
	return updates
}

// verifyReceipt returns the receipt in data, or the reason for which a client rejects it.
func (n *network) verifyReceipt(data []byte) (receipt protocol.Receipt, err error) {
	if err = wire.Decode(data, &receipt); err == nil {
		err = receipt.CheckPaths()
	}
	if err == nil {
		err = n.committee.Signatures().VerifySeal(&receipt.Seal)
	}
	return receipt, err
}

func (n *network) requireReceipt(update gateway.Update, transaction protocol.RawTransaction, expected protocol.Code) {
	n.Helper()
	receipt, err := n.verifyReceipt(update.Receipt)
	if err != nil || receipt.TransactionID != transaction.ComputeID() || receipt.Outcome.Reason != expected ||
		receipt.Outcome != update.Outcome || receipt.Seal.Header.Height != update.Height {
		n.Fatalf("update %d has outcome %+v and refusal %q, expected a receipt with code %q; error: %v",
			update.Index, update.Outcome, update.Refusal, expected, err)
	}
}

// verifyValue returns the value that data proves, or the reason for which a client rejects it.
func (n *network) verifyValue(data []byte, key state.Key, height uint64) ([]byte, error) {
	var proof protocol.ValueProof
	if err := wire.Decode(data, &proof); err != nil {
		return nil, err
	}
	if err := n.committee.Signatures().VerifySeal(&proof.Seal); err != nil {
		return nil, err
	}
	return state.GetProvenValue(&proof, key, height)
}
