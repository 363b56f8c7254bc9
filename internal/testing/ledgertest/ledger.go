// Package ledgertest is an in-process ledger for tests of clients. It executes transactions with the
// real contract, seals each request at once with real signatures, and serves the client API.
package ledgertest

import (
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/chaintest"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
)

// AccountCount is the number of genesis accounts.
const AccountCount = 1000

// Ledger is a development network without consensus. It is safe for concurrent use.
type Ledger struct {
	// GenesisFile is the content of the genesis file.
	GenesisFile     []byte
	chain           *chaintest.Chain
	getGenesisState func() *state.Trie

	mutex       sync.Mutex
	trie        *state.Trie
	seal        protocol.Seal
	clockOffset time.Duration
	// executed holds the receipt of each executed transaction.
	executed   map[protocol.Hash][]byte
	copyCounts map[protocol.Hash]int
	// blocks starts at height 1. events holds the executed transactions in ledger order.
	blocks []*protocol.SealedBlock
	events []*remintv1.Event
	// leaves holds those of accumulator.
	leaves      []protocol.Hash
	accumulator merkle.Accumulator
}

// New returns a ledger that has sealed height 1. All ledgers have the same keys.
func New() *Ledger { return NewWithClockOffset(0) }

// NewWithClockOffset is New with SetClockOffset applied from height 1.
func NewWithClockOffset(offset time.Duration) *Ledger {
	return newLedger(offset, func(*protocol.Genesis) {})
}

// NewWithRules is New with another rules version.
func NewWithRules(rules protocol.RulesVersion) *Ledger {
	return NewWithGenesis(func(genesis *protocol.Genesis) { genesis.Parameters.RulesVersion = rules })
}

// NewWithGenesis is New with a genesis that configure has changed.
func NewWithGenesis(configure func(*protocol.Genesis)) *Ledger { return newLedger(0, configure) }

func buildGenesisState(genesis *protocol.Genesis) *state.Trie {
	content := market.MakeGenesis(genesisfile.DeriveAccounts(genesis), genesis.Development)
	content.Rules = genesis.Parameters.RulesVersion
	trie, err := state.BuildTrie(content.EmitSections)
	panicOnError(err)
	return trie
}

func newLedger(offset time.Duration, configure func(*protocol.Genesis)) *Ledger {
	l := &Ledger{clockOffset: offset, executed: map[protocol.Hash][]byte{}, copyCounts: map[protocol.Hash]int{}}
	var err error
	l.chain, err = chaintest.New(simulation.NewWorld(1, simulation.Options{}), func(genesis *protocol.Genesis) {
		genesis.AccountCount, genesis.Parameters.Work, genesis.Parameters.ChunkTransactions = AccountCount, 1, protocol.MaxBatchTransactions
		genesis.Parameters.RulesVersion = protocol.LatestRules
		configure(genesis)
		l.trie = buildGenesisState(genesis)
		genesis.StateRoot = l.trie.Root()
	})
	panicOnError(err)
	l.GenesisFile, err = json.Marshal(&l.chain.Committee.Genesis)
	panicOnError(err)
	genesis := l.chain.Committee.Genesis
	l.getGenesisState = sync.OnceValue(func() *state.Trie { return buildGenesisState(&genesis) })
	l.seal = l.chain.GetSeal()
	l.Seal()
	return l
}

func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}

// SetClockOffset shifts the time of later blocks from the local clock.
func (l *Ledger) SetClockOffset(offset time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.clockOffset = offset
}

// ActivateRules executes later blocks under rules. No gateway serves a transition for that.
func (l *Ledger) ActivateRules(rules protocol.RulesVersion) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	committee, previous := l.chain.Committee, *l.chain.Committee
	committee.Epoch, committee.Previous, committee.Transition = previous.Epoch+1, &previous, new(protocol.Transition)
	committee.Parameters.RulesVersion = rules
}

// CountCopies returns how often each transaction was ordered.
func (l *Ledger) CountCopies() map[protocol.Hash]int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return maps.Clone(l.copyCounts)
}

// Seal seals one height with transactions, and returns the receipt of each of these copies.
func (l *Ledger) Seal(transactions ...protocol.RawTransaction) (receipts [][]byte) {
	return l.sealAltered(transactions, func(*protocol.ExecutedBlock) {})
}

// SealWithoutReceipts seals one height with full batches of transactions, none of which may be atomic. Gateways serve
// it only as a block and as state.
func (l *Ledger) SealWithoutReceipts(transactions []protocol.RawTransaction) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sealBatches(slices.Collect(slices.Chunk(transactions, protocol.MaxBatchTransactions)), func(*protocol.ExecutedBlock) {})
}

// sealBatches seals one height with a batch for each of groups. It requires the mutex.
func (l *Ledger) sealBatches(groups [][]protocol.RawTransaction, alter func(*protocol.ExecutedBlock)) protocol.ExecutedBlock {
	parent := l.seal.Header
	block := protocol.Block{Header: protocol.BlockHeader{Height: parent.Height + 1, TimeMs: uint64(time.Now().Add(l.clockOffset).UnixMilli())}}
	l.accumulateResults(&block.Header.ChainState)
	var batches []protocol.Batch
	for _, group := range groups {
		batches = append(batches, protocol.NewBatch(0, block.Header.Height+1, group))
		block.Payload.Batches = append(block.Payload.Batches, batches[len(batches)-1].Header)
	}
	block.Header.PayloadHash = block.Payload.ComputeHash()
	executed := execution.ExecuteBlock(market.Application{}, l.chain.Committee, l.trie, &parent, &block, nil, batches).Executed
	alter(&executed)
	result := &executed.Result
	l.seal = protocol.Seal{Header: result.Header, Signature: l.chain.SignByThreshold(l.chain.Committee.Statements().EncodeSeal(result.Header.ComputeID()))}
	record := protocol.SealRecord{Approved: protocol.ApprovedResult{Result: *result}, Signature: l.seal.Signature}
	l.blocks = append(l.blocks, &protocol.SealedBlock{Record: record, Block: block, Effects: executed.Effects})
	return executed
}

// sealAltered is Seal with a call of alter between execution and sealing.
func (l *Ledger) sealAltered(transactions []protocol.RawTransaction, alter func(*protocol.ExecutedBlock)) (receipts [][]byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	groups := make([][]protocol.RawTransaction, len(transactions))
	for index, transaction := range transactions {
		groups[index] = protocol.AppendWithPadding(nil, transaction)
	}
	executed := l.sealBatches(groups, alter)
	block, result := &executed.Block, &executed.Result
	for chunkIndex, chunk := range result.Chunks {
		checked, err := chunk.CheckEffects(&executed.Effects[chunkIndex])
		panicOnError(err)
		chunkProof := protocol.ChunkProof{Chunk: chunk, Path: result.BuildChunkTree().Prove(chunkIndex)}
		ordered := protocol.ListTransactions(executed.Effects[chunkIndex].Batches)
		for index, outcome := range executed.Effects[chunkIndex].Outcomes {
			if ordered[index].IsPadding() {
				continue
			}
			id := checked.TransactionIDs[index]
			receipt := wire.Encode(&protocol.Receipt{Seal: l.seal, Chunk: chunkProof, TransactionID: id, Outcome: outcome, Path: checked.OutcomeTree.Prove(index)})
			receipts = append(receipts, receipt)
			if l.copyCounts[id]++; outcome.Reason.Status() != protocol.StatusSkipped {
				l.executed[id] = receipt
				l.events = append(l.events, &remintv1.Event{
					Cursor: protocol.Location{Height: block.Header.Height, ChunkIndex: chunkIndex, Index: index}.FormatCursor(), TransactionId: id[:],
					Transaction: transactions[len(receipts)-1], Outcome: &remintv1.SealedOutcome{Receipt: receipt, Height: block.Header.Height},
				})
			}
		}
	}
	return receipts
}

func (l *Ledger) findReceipt(id protocol.Hash) []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.executed[id]
}
