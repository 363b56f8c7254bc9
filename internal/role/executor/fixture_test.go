package executor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/chaintest"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire/bitmap"
)

const accountCount = 8

var accountSeed = protocol.Hash{7}

func emitGenesis(emit func(state.Section) bool) error {
	var accounts []contract.Account
	for _, key := range devkeys.DeriveAccountKeys(accountSeed, accountCount) {
		accounts = append(accounts, contract.Account{PublicKey: key, Balance: devkeys.AccountBalance})
	}
	return market.MakeGenesis(accounts, true).EmitSections(emit)
}

// sentMessage is a message that an executor sent.
type sentMessage struct {
	from, to peer.ID
	message  node.Message
}

// network has four real executors and scripted nodes in the other roles.
type network struct {
	*testing.T
	world     *simulation.World
	chain     *chaintest.Chain
	committee *protocol.Committee
	nodes     []*simulation.Node
	// executors has a nil element for each Byzantine executor.
	executors           []*Executor
	collector, verifier *simulation.Node
	sent                []sentMessage
	// trie is the reference state at the sealed height.
	trie    *state.Trie
	blocks  map[uint64]*protocol.Block
	batches map[protocol.BatchHeader]protocol.Batch
	nonce   uint64
}

// newNetwork starts executor i with the constructor at index i of starts, or with Start.
func newNetwork(t *testing.T, starts ...func(node.Env, Config) error) *network {
	n := &network{
		T: t, world: simulation.NewWorld(1, simulation.Options{}), executors: make([]*Executor, 4),
		blocks: map[uint64]*protocol.Block{}, batches: map[protocol.BatchHeader]protocol.Batch{},
	}
	var err error
	if n.trie, err = state.BuildTrie(emitGenesis); err == nil {
		n.chain, err = chaintest.New(n.world, func(genesis *protocol.Genesis) {
			genesis.StateRoot, genesis.Parameters.Work, genesis.Parameters.ChunkTransactions = n.trie.Root(), 10, 3
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	n.committee = n.chain.Committee
	n.world.AddObserver(func(from, to peer.ID, message node.Message) {
		if from.Role == peer.Executor {
			n.sent = append(n.sent, sentMessage{from, to, message})
		}
	})
	for index, id := range n.committee.ListIDs(peer.Executor) {
		config := Config{Application: market.Application{}, Committee: n.committee, Identity: n.chain.Identities[id], State: replica.StateConfig{Genesis: emitGenesis}}
		n.nodes = append(n.nodes, n.world.AddNode(id, func(env node.Env) (err error) {
			if index < len(starts) {
				return starts[index](env, config)
			}
			n.executors[index], err = Start(env, config)
			return err
		}))
	}
	n.collector, n.verifier = n.world.AddNode(peer.ID{Role: peer.Collector}, nil), n.world.AddNode(peer.ID{Role: peer.Verifier}, nil)
	n.runFor(100 * time.Millisecond)
	return n
}

func (n *network) runFor(duration time.Duration) {
	n.Helper()
	n.world.RunFor(duration)
	require.NoError(n, n.world.Err())
}

// listSent returns the messages of type M that the executor with index sent to recipient.
func listSent[M node.Message](n *network, index int, recipient peer.ID) (messages []M) {
	for _, sent := range n.sent {
		if message, isMatch := sent.message.(M); isMatch && sent.from.Index == index && sent.to == recipient {
			messages = append(messages, message)
		}
	}
	return messages
}

// listSignedIDs returns the ID of each result at height that the executor with index sent.
func (n *network) listSignedIDs(index int, height uint64) (ids []protocol.Hash) {
	for _, signed := range listSent[*protocol.SignedResult](n, index, n.chain.Nodes[0].ID()) {
		id := signed.Result.Header.ComputeID()
		if !n.committee.Signatures().VerifyNodeSignature(n.nodes[index].ID(), n.committee.Statements().EncodeResult(id), signed.Signature) {
			n.Fatalf("executor %d sent an invalid signature", index)
		}
		if signed.Result.Header.Height == height {
			ids = append(ids, id)
		}
	}
	return ids
}

// offerBatch sends a batch of three transfers to the executors with holderIndexes.
func (n *network) offerBatch(holderIndexes ...int) protocol.BatchHeader {
	return n.offerBatchWithExpiry(n.committee.TimeMs+3_600_000, holderIndexes...)
}

func (n *network) offerBatchWithExpiry(expiryMs uint64, holderIndexes ...int) protocol.BatchHeader {
	var transactions []protocol.RawTransaction
	for range 3 {
		n.nonce++
		transaction := protocol.Transaction{
			ChainID: n.committee.ChainID, Account: n.nonce % accountCount, Nonce: n.nonce, ExpiryMs: expiryMs,
			Payload: market.Operation{Kind: market.Transfer, To: n.nonce * 3 % accountCount, Amount: n.nonce}.Encode(),
		}
		transactions = append(transactions, transaction.Sign(devkeys.DeriveAccountKey(accountSeed, transaction.Account)))
	}
	batch := protocol.NewBatch(0, n.chain.GetTip().Header.Height+10, transactions)
	n.batches[batch.Header] = batch
	for _, index := range holderIndexes {
		n.collector.Env().Send(&protocol.BatchOffer{Batch: batch}, n.nodes[index].ID())
	}
	return batch.Header
}

func (n *network) finalizeBlock(headers []protocol.BatchHeader, decisions ...protocol.Decision) {
	n.runFor(25 * time.Millisecond)
	block := n.chain.FinalizeBlock(headers, decisions...)
	n.blocks[block.Header.Height] = block
	n.runFor(25 * time.Millisecond)
}

// finalizeBatches finalizes a block of batchCount chunks, whose batches every executor holds.
func (n *network) finalizeBatches(batchCount int) {
	var headers []protocol.BatchHeader
	for range batchCount {
		headers = append(headers, n.offerBatch(0, 1, 2, 3))
	}
	n.finalizeBlock(headers)
}

// executeNext applies the lowest unsealed block to the reference state. The caller seals it.
func (n *network) executeNext(voided bitmap.Bitmap) *execution.Output {
	parent := n.chain.GetSeal().Header
	block := n.blocks[parent.Height+1]
	var batches []protocol.Batch
	for index, header := range block.Payload.Batches {
		if !voided.Has(index) {
			batches = append(batches, n.batches[header])
		}
	}
	return execution.ExecuteBlock(market.Application{}, n.committee, n.trie, &parent, block, voided, batches)
}

// sealNext seals the correct result of the lowest unsealed block and returns its ID.
func (n *network) sealNext(voided bitmap.Bitmap) protocol.Hash {
	result := n.executeNext(voided).Executed.Result
	n.chain.SealResult(result)
	return result.Header.ComputeID()
}

// sendShares sends every executor the shares of a result. Consensus node 0 sends a false one.
func (n *network) sendShares(header *protocol.ResultHeader) {
	id := header.ComputeID()
	for index, consensus := range n.chain.Nodes {
		statement := n.committee.Statements().EncodeDraw(id)
		if index == 0 {
			statement = nil
		}
		share := n.chain.Identities[consensus.ID()].ShareKey.Sign(statement)
		consensus.Env().Send(&protocol.DrawShare{Height: header.Height, ResultID: id, Share: share}, n.committee.ListIDs(peer.Executor)...)
	}
}
