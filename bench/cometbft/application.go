package main

import (
	"context"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

// blockReport is what clients learn about a committed block.
type blockReport struct {
	Height        int64
	AppHash       []byte
	ExecutionTime time.Duration
	// IDs is the concatenated transaction IDs, and Codes has the protocol.Code of each.
	IDs, Codes []byte
}

// application is the ABCI application. Its app hash is the state root. The state is in memory, so
// CometBFT replays its stored blocks after a restart.
type application struct {
	abci.BaseApplication
	committee *protocol.Committee
	trie      *state.Trie
	finalized *blockReport
	publish   func(*blockReport)
}

func newApplication(spec *networkSpec, publish func(*blockReport)) (*application, error) {
	genesis := protocol.Genesis{DevelopmentSeed: accountSeed, AccountCount: spec.AccountCount, Parameters: protocol.GetDefaultParameters()}
	genesis.Parameters.Work = spec.Work
	genesis.Verifiers = make([]protocol.Member, 1) // A block then has the fewest chunks.
	trie, err := market.BuildGenesisState(genesisfile.DeriveAccounts(&genesis), true)
	return &application{committee: &protocol.Committee{Genesis: genesis, ChainID: chainID}, trie: trie, publish: publish}, err
}

func (a *application) InitChain(context.Context, *abci.RequestInitChain) (*abci.ResponseInitChain, error) {
	root := a.trie.Root()
	return &abci.ResponseInitChain{AppHash: root[:]}, nil
}

// CheckTx admits every transaction, so that FinalizeBlock is the only check of a signature.
func (a *application) CheckTx(context.Context, *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	return &abci.ResponseCheckTx{GasWanted: 1}, nil
}

// FinalizeBlock checks the signatures, executes the transactions and updates the trie on all cores.
func (a *application) FinalizeBlock(_ context.Context, request *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	startTime := time.Now()
	report := &blockReport{Height: request.Height}
	transactions := make([]protocol.RawTransaction, len(request.Txs))
	for index, raw := range request.Txs {
		transactions[index] = raw
		id := transactions[index].ComputeID()
		report.IDs = append(report.IDs, id[:]...)
	}
	block := &protocol.Block{Header: protocol.BlockHeader{Height: uint64(request.Height), TimeMs: uint64(request.Time.UnixMilli())}}
	var batches []protocol.Batch
	for group := range slices.Chunk(transactions, a.committee.Parameters.ChunkTransactions) {
		batch := protocol.NewBatch(0, block.Header.Height, group)
		batch.Header.LogRecordCount = len(group) // Any of them may be a resale.
		batches, block.Payload.Batches = append(batches, batch), append(block.Payload.Batches, batch.Header)
	}
	output := execution.ExecuteBlock(market.Application{}, a.committee, a.trie, &protocol.ResultHeader{StateRoot: a.trie.Root()}, block, nil, batches)

	root := a.trie.Root()
	response := &abci.ResponseFinalizeBlock{AppHash: root[:]}
	for _, effects := range output.Executed.Effects {
		for _, outcome := range effects.Outcomes {
			response.TxResults = append(response.TxResults, &abci.ExecTxResult{Code: uint32(outcome.Reason)})
			report.Codes = append(report.Codes, byte(outcome.Reason))
		}
	}
	report.AppHash, report.ExecutionTime, a.finalized = root[:], time.Since(startTime), report
	return response, nil
}

func (a *application) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	a.publish(a.finalized)
	return &abci.ResponseCommit{}, nil
}
