package gateway_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/assembly/roles"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/runtime/epoch"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/objectstore"
	"github.com/remint/remint/internal/testing/long"
)

// epochNetwork is a network whose epochs change only the parameters.
type epochNetwork struct {
	*network
	latest *protocol.Committee
	// changes holds the approved change into each epoch.
	changes map[uint64][]byte
}

// epochHost implements epoch.Host for one node.
type epochHost struct {
	network  *epochNetwork
	epoch    uint64
	identity protocol.Identity
}

func (h *epochHost) AddMembers(committee *protocol.Committee) (ids [peer.Gateway][]peer.ID) {
	for role := range peer.Gateway {
		for _, member := range committee.GetMembers(role) {
			id, _ := committee.FindByEpoch(0).FindMember(member.NodeKey)
			ids[role] = append(ids[role], id)
		}
	}
	return ids
}

func (*epochHost) GetRetainedEpochs() (uint64, epoch.RetainedEpochs) { return 0, nil }

func (*epochHost) QueryTransition(protocol.Member, uint64, func(*protocol.Transition)) {}

func (h *epochHost) SaveCommittee(committee *protocol.Committee) error {
	if h.epoch = committee.Epoch; h.epoch > h.network.latest.Epoch {
		h.network.latest = committee
	}
	return nil
}

func (h *epochHost) LoadIdentity(*protocol.Committee) (protocol.Identity, error) {
	return h.identity, nil
}

func newEpochNetwork(t *testing.T, seed uint64) *epochNetwork {
	return newEpochNetworkWithOptions(t, networkOptions{seed: seed})
}

func newEpochNetworkWithOptions(t *testing.T, options networkOptions) *epochNetwork {
	n := &epochNetwork{changes: map[uint64][]byte{}}
	options.startMember = func(env node.Env, config roles.Config) (roles.Running, error) {
		return n.superviseRole(env, config, roles.Start)
	}
	n.network = newNetworkWithOptions(t, options)
	n.latest = n.committee
	return n
}

func (n *epochNetwork) superviseRole(
	env node.Env, config roles.Config, start func(node.Env, roles.Config) (roles.Running, error),
) (roles.Running, error) {
	host := &epochHost{network: n, identity: config.Identity}
	config.ListChanges = func() [][]byte {
		if change, found := n.changes[host.epoch+1]; found {
			return [][]byte{change}
		}
		return nil
	}
	return roles.Supervise(env, config, host, start)
}

func (n *epochNetwork) addSupervisedGateway() *testGateway {
	return n.addGateway(func(env node.Env, _ gateway.Config) (g *gateway.Gateway, err error) {
		config := roles.Config{Committee: n.committee, State: n.stateConfig}
		_, err = n.superviseRole(env.(postingEnv).Env, config, func(env node.Env, config roles.Config) (roles.Running, error) {
			running, err := roles.Start(env, config)
			g, _ = running.Role.(*gateway.Gateway)
			return running, err
		})
		return g, err
	})
}

// approveChunkSize approves the change into the next epoch.
func (n *epochNetwork) approveChunkSize(chunkTransactions int) {
	parameters := n.latest.Parameters
	parameters.ChunkTransactions = chunkTransactions
	change := protocol.Change{
		Version: protocol.Version, GenesisHash: n.latest.GenesisHash, Epoch: n.latest.Epoch + 1, Parameters: &parameters, ClusterSize: 4,
	}
	data, err := json.Marshal(change)
	require.NoError(n, err)
	n.changes[change.Epoch] = data
}

// signRandom returns a transaction of one of two accounts. Most contend for the item of their account.
func (n *epochNetwork) signRandom(random *rand.Rand, nonce uint64) protocol.RawTransaction {
	account := 1 + random.Uint64N(2)
	operation, lifetime := client.TransferItem(0, account, account), 20*time.Second
	switch random.IntN(12) {
	case 0:
		steps := append(slices.Repeat([]market.Operation{client.Transfer(9, 1)}, 11), operation)
		return n.signAtomic([]protocol.Party{{Account: account, Nonce: nonce}}, steps...)
	case 1:
		nonce -= min(nonce, random.Uint64N(8))
	case 2:
		lifetime = time.Duration(random.IntN(7000)) * time.Millisecond
	}
	transaction := protocol.Transaction{
		ChainID: n.committee.ChainID, Account: account, Nonce: nonce, Payload: operation.Encode(),
		ExpiryMs: uint64(n.world.Now().Add(lifetime).UnixMilli()),
	}
	return transaction.Sign(devkeys.DeriveAccountKey(protocol.Hash{}, account))
}

// testRequest is one submission and its answers.
type testRequest struct {
	transactions []protocol.RawTransaction
	updates      map[int]gateway.Update
	isCancelled  bool
}

// Gateway 0 has no common credit, so its transactions wait while the copies of gateway 1 are congested.
func TestEveryPendingTransactionEndsOnce(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n, random := newEpochNetwork(t, seed), rand.New(rand.NewPCG(seed, 0))
			gateways := []*testGateway{n.addSupervisedGateway(), n.addSupervisedGateway()}
			gateways[0].ExhaustCommonCredit()
			var requests []*testRequest
			for round := range uint64(4) {
				transactions := make([]protocol.RawTransaction, 40)
				for index := range transactions {
					transactions[index] = n.signRandom(random, round*100+uint64(index))
				}
				for _, g := range gateways[:2-random.IntN(4)/3] {
					request := &testRequest{transactions: slices.Clone(transactions), isCancelled: random.IntN(3) == 0}
					var cancel func()
					if request.updates, cancel = n.startSubmission(g, request.transactions...); request.isCancelled {
						n.world.After(time.Duration(random.IntN(1500))*time.Millisecond, cancel)
					}
					requests = append(requests, request)
					slices.Reverse(transactions)
				}
				if round == 1+seed {
					n.approveChunkSize(8)
				}
				n.world.RunFor(time.Duration(random.IntN(400)) * time.Millisecond)
			}
			n.waitUntil("the epoch has changed", func() bool { return n.latest.Epoch == 1 })
			n.requireIdleGateways(gateways...)
			n.requireTrueAnswers(gateways[0], requests)
		})
	}
}

// requireIdleGateways waits until gateways hold nothing, and requires that they then order nothing.
func (n *network) requireIdleGateways(gateways ...*testGateway) {
	for _, g := range gateways {
		n.waitUntil("nothing is pending", func() bool {
			transactionCount, signerCount := g.CountPending()
			return transactionCount == 0 && signerCount == 0 && g.CountInFlight() == 0
		})
	}
	// The last requests to collectors are ordered meanwhile.
	n.world.RunFor(time.Second)
	orderedCount := gateways[0].GetStatus().Tip.OrderedTransactions
	n.world.RunFor(2 * time.Second)
	require.Equal(n, orderedCount, gateways[0].GetStatus().Tip.OrderedTransactions)
	for _, g := range gateways {
		require.Zero(n, g.CountInFlight())
	}
}

// requireTrueAnswers compares the updates of requests with the receipts of g.
func (n *network) requireTrueAnswers(g *testGateway, requests []*testRequest) {
	// mayBeOrdered holds the transactions that some request has not refused.
	mayBeOrdered := map[protocol.Hash]bool{}
	for _, request := range requests {
		require.True(n, request.isCancelled || len(request.updates) == len(request.transactions), "a transaction has no update")
		for index, transaction := range request.transactions {
			if update := request.updates[index]; update.Refusal == "" {
				mayBeOrdered[transaction.ComputeID()] = true
			}
		}
	}
	for _, request := range requests {
		for index, update := range request.updates {
			id := request.transactions[index].ComputeID()
			executed, err := g.FindReceipt(id)
			switch {
			case err != nil:
				require.ErrorIs(n, err, gateway.ErrNotFound)
				require.True(n, update.Receipt == nil || update.Outcome.Reason.Status() == protocol.StatusSkipped)
			case update.Receipt != nil:
				require.Equal(n, executed.Receipt, update.Receipt)
			default:
				require.True(n, update.RetryDelay > 0 && mayBeOrdered[id], "an executed transaction has the refusal %q", update.Refusal)
			}
		}
	}
}

func TestTransactionAboveTheNewChunkSizeIsRefused(t *testing.T) {
	t.Parallel()
	n := newEpochNetwork(t, 1)
	g := n.addSupervisedGateway()
	n.world.SetFilter(func(from, to peer.ID, _ node.Message) bool {
		return from.Role != peer.Gateway || to.Role != peer.Collector
	})
	cart := n.signAtomic([]protocol.Party{{Account: 2}}, slices.Repeat([]market.Operation{client.Transfer(3, 1)}, 12)...)
	transfer := n.signTransfer(1, 0, 1)
	updates, _ := n.startSubmission(g, cart, transfer)
	n.approveChunkSize(8)
	n.waitUntil("the epoch has changed", func() bool { return n.latest.Epoch == 1 })
	n.world.SetFilter(nil)
	n.waitUntil("both transactions have an update", func() bool { return len(updates) == 2 })
	require.Equal(t, "malformed", updates[0].Refusal)
	n.requireReceipt(updates[1], transfer, protocol.CodeNone)
}

// Far more transactions than the window lie between the copies, so separate answers would refuse one of them.
func TestCopiesInOneRequestShareTheirAnswer(t *testing.T) {
	t.Parallel()
	n := newNetworkWithWindow(t, keyedAccountCount, 256)
	g, payment := n.addGateway(gateway.Start), n.signTransfer(1, 0, 1)
	transactions := [][]byte{payment}
	for index := range 600 {
		transactions = append(transactions, fmt.Append(nil, index))
	}
	transactions = append(transactions, payment)
	ctx, api := n.serveAPI(g)
	responses, err := collectStream(api.Submit(ctx, connect.NewRequest(&remintv1.SubmitRequest{Transactions: transactions})))
	require.NoError(t, err)
	answers := map[uint32]string{}
	for _, response := range responses {
		for _, update := range response.Updates {
			answers[update.Index] = update.GetOutcome().GetStatus() + update.GetRefusal().GetCode()
		}
	}
	require.Len(t, answers, len(transactions))
	require.Equal(t, answers[0], answers[uint32(len(transactions)-1)])
}

// The transaction executes in a height that the gateway passes over, and its second copy is skipped.
func TestSnapshotHidesNoExecutedCopy(t *testing.T) {
	long.SkipByDefault(t)
	t.Parallel()
	directory := objectstore.Directory(t.TempDir())
	makeHistory := func(committee *protocol.Committee) replica.HistoryConfig {
		return replica.HistoryConfig{RetainedHeights: 8, Archive: segments.New(directory, committee.GenesisHash, 4)}
	}
	n := newNetworkWithOptions(t, networkOptions{startMember: func(env node.Env, config roles.Config) (roles.Running, error) {
		if config.State.CheckpointBytes = 1; env.Self().Role == peer.Executor {
			config.History = makeHistory(config.Committee)
		}
		return roles.Start(env, config)
	}})
	n.stateConfig.CheckpointBytes = 1
	g, other := n.addGateway(withHistory(makeHistory(n.committee))), n.addGateway(withHistory(makeHistory(n.committee)))
	transaction := n.signTransfer(1, 0, 1)
	g.node.Isolate()
	updates, _ := n.startSubmission(g, transaction)
	n.requireReceipt(n.submitAndWait(other, transaction)[0], transaction, protocol.CodeNone)
	n.runToHeight(other, snapshotAge)
	n.world.SetFilter(func(from, to peer.ID, _ node.Message) bool { return from != g.node.ID() || to.Role != peer.Collector })
	n.world.Heal()
	n.waitUntil("the gateway is ready", func() bool { return g.GetStatus().Seal.Header.Height > snapshotAge && g.CheckReady() == nil })
	require.Zero(t, len(updates), "the gateway has replayed the heights")
	n.world.SetFilter(nil)
	n.waitUntil("the transaction has an update", func() bool { return len(updates) == 1 })
	if updates[0].Refusal != gateway.RefusalOutcomeUnknown {
		n.requireReceipt(updates[0], transaction, protocol.CodeNone)
	}
}
