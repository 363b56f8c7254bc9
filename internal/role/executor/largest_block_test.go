package executor

import (
	"bytes"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/runtime/objectstore"
	"github.com/remint/remint/internal/testing/chaintest"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
)

// A block of MaxBlockTransactions valid create_drop transactions encodes to about 97 MB.
func TestLargestBlockCanBeArchived(t *testing.T) {
	const senderCount, wordCount = protocol.MaxBatchTransactions, 16
	var accounts []contract.Account
	for _, key := range devkeys.DeriveAccountKeys(accountSeed, senderCount) {
		accounts = append(accounts, contract.Account{PublicKey: key, Balance: devkeys.AccountBalance})
	}
	trie, err := state.BuildTrie(market.MakeGenesis(accounts, true).EmitSections)
	require.NoError(t, err)
	chain, err := chaintest.New(simulation.NewWorld(1, simulation.Options{}), func(genesis *protocol.Genesis) {
		genesis.StateRoot, genesis.Parameters.Work, genesis.Parameters.ChunkTransactions = trie.Root(), 1, senderCount
	})
	require.NoError(t, err)
	committee := chain.Committee
	operation := market.Operation{
		Kind: market.CreateDrop, Supply: 1 << 31, Limit: 1 << 31, Price: 1 << 62, StartTimeMs: math.MaxUint64,
		Metadata: bytes.Repeat([]byte{'a'}, market.MaxMetadataBytes),
	}
	var batches []protocol.Batch
	var headers []protocol.BatchHeader
	for round := range uint64(protocol.MaxBlockTransactions / senderCount) {
		var transactions []protocol.RawTransaction
		for account := range uint64(senderCount) {
			operation.Drop = round*senderCount + account
			// The first wordCount rounds fill the sender's first nonce bucket, which each later round rewrites.
			transaction := protocol.Transaction{
				ChainID: committee.ChainID, Account: account, HasExpiringNonce: true, ExpiryMs: math.MaxUint64,
				Payload: operation.Encode(),
				Nonce:   math.MaxUint64 - round%wordCount*contract.NoncesPerWord - round/wordCount,
			}
			transactions = append(transactions, transaction.Sign(devkeys.DeriveAccountKey(accountSeed, account)))
		}
		batches = append(batches, protocol.NewBatch(0, 10, transactions))
		headers = append(headers, batches[round].Header)
	}
	block, parent := chain.MakeBlock(&chain.GetTip().Header, headers), chain.GetSeal().Header
	executed := execution.ExecuteBlock(market.Application{}, committee, trie, &parent, block, nil, batches).Executed
	sealed := &protocol.SealedBlock{Block: *block, Effects: executed.Effects}
	sealed.Record.Approved.Result = executed.Result
	data := wire.Encode(sealed)
	last := &executed.Effects[len(executed.Effects)-1]
	require.Equal(t, protocol.CodeNone, last.Outcomes[0].Reason)
	require.Greater(t, len(data), 64<<20)
	require.Less(t, len(data), protocol.MaxSealedBlockBytes)

	archive := segments.New(objectstore.Directory(t.TempDir()), committee.GenesisHash, 1)
	require.NoError(t, archive.WriteSegment(0, func(uint64) ([]byte, error) { return data, nil }))
	require.NoError(t, archive.ReadBlock(1, func(_ uint64, read []byte) error {
		require.True(t, bytes.Equal(data, read))
		return nil
	}))
}
