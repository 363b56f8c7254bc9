package vectors

import (
	"encoding/hex"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/testing/contracttest"
)

// listingVector is a state of item 1 of drop 0, with the values of the keys that a reader needs.
type listingVector struct {
	Values    map[string]string `json:"values"`
	IsListed  bool              `json:"isListed"`
	EndTimeMs uint64            `json:"endTimeMs"`
}

func TestListingVectorsAreCurrent(t *testing.T) {
	trie, err := market.BuildGenesisState([]contract.Account{{}, {Balance: 100}}, true)
	require.NoError(t, err)
	ledger := contracttest.NewLedger(market.Application{}, trie, protocol.Parameters{CongestionLimit: 4})
	keys := []protocol.AccountKey{{}}
	for index := range uint64(3) {
		keys = append(keys, protocol.MakeAccountKey(devkeys.DeriveAccountKey(protocol.Hash{}, index).Public()))
	}
	addKey := func(index int, kind market.OperationKind, endTimeMs uint64) market.Operation {
		return market.KeyLimits{Kinds: market.OperationKinds{kind}, EndTimeMs: endTimeMs}.MakeOperation(keys[index])
	}
	listing, itemKey := market.Operation{Kind: market.ListItem, Serial: 1, Price: 5}, market.MakeItemKey(0, 1)
	var vectors []listingVector
	for nonce, step := range []struct {
		rules     protocol.RulesVersion
		keyIndex  int
		operation market.Operation
	}{
		{5, 0, listing}, {5, 0, addKey(1, market.Transfer, 100)}, {5, 0, addKey(2, market.ListItem, 200)},
		{5, 0, addKey(3, market.ListItem, 300)}, {6, 0, market.Operation{Kind: market.Transfer}}, {6, 3, listing},
		{6, 0, market.Operation{Kind: market.RemoveKey, Key: keys[2]}}, {6, 0, addKey(3, market.ListItem, 0)},
		{6, 3, listing}, {6, 0, listing},
	} {
		transaction := protocol.Transaction{Account: 1, Nonce: uint64(nonce), ExpiryMs: math.MaxUint64, Payload: step.operation.Encode()}
		transaction.SetSenderKey(keys[step.keyIndex])
		ledger.Parameters.RulesVersion = step.rules
		ledger.StartChunk()
		outcome, _ := ledger.ExecuteTransaction(contract.DeclareTransaction(market.Application{}, protocol.CheckedTransaction{Transaction: transaction}))
		require.Equal(t, protocol.CodeNone, outcome.Reason)
		values := map[string]string{}
		get := func(key state.Key) []byte {
			values[hex.EncodeToString(key[:])] = hex.EncodeToString(ledger.Values[key])
			return ledger.Values[key]
		}
		item, err := market.ReadItemState(get, itemKey, get(itemKey))
		require.NoError(t, err)
		vectors = append(vectors, listingVector{values, item.Listed, uint64(item.End)})
	}
	checkFile(t, "../../../sdk/testdata/listing_vectors.json", vectors)
}
