package market_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	p "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/testing/contracttest"
	"github.com/remint/remint/internal/testing/droptraffic"
	"github.com/remint/remint/internal/testing/keytraffic"
)

// isEnvelopeKey reports whether key holds nonces or the spending of a limited key, which any transaction changes.
func isEnvelopeKey(key state.Key) bool {
	return key[0] == contract.TableAccount && slices.Contains([]byte{1, 3, 5, 6}, key[9])
}

// checkRepetition executes the successful transaction raw again, later, with another nonce and no fee, on a copy of l. It returns the
// kind of its operation, unless it has several or the result says nothing about that kind.
func checkRepetition(t *testing.T, l *contracttest.Ledger, raw p.RawTransaction) (_ market.OperationKind, isChecked bool) {
	repeated := p.ParseTransaction(l.Committee.ChainID, raw)
	operation := market.DecodeOperation(repeated.Payload)
	repeated.Nonce, repeated.HasExpiringNonce = 1<<60, false
	if atomic := repeated.Atomic; atomic != nil && len(atomic.Steps) > 1 {
		return 0, false
	} else if atomic != nil {
		operation, atomic.Parties[0].Nonce = market.DecodeOperation(atomic.Steps[0].Payload), repeated.Nonce
	}
	definition := market.GetDefinition(operation.Kind)
	if definition.Repetition == market.PaysAgain {
		return 0, false
	}
	copied := contracttest.NewLedger(market.Application{}, state.NewTrie(), l.Parameters)
	copied.Values, copied.Committee, copied.Height, copied.TimeMs, copied.Parameters.Fee = maps.Clone(l.Values), l.Committee, l.Height+1, l.TimeMs+1, 0
	copied.StartChunk()
	outcome, _ := copied.ExecuteTransaction(contract.DeclareTransaction(market.Application{}, repeated))
	switch {
	case definition.Repetition == market.SucceedsOnce:
		require.NotEqual(t, p.CodeNone, outcome.Reason, "%s has succeeded twice", operation.Kind)
	case outcome.Reason == p.CodeNone:
		for key, value := range copied.Changes {
			require.True(t, isEnvelopeKey(key) || bytes.Equal(value, l.Values[key]), "a repeated %s has changed key %x", operation.Kind, key)
		}
	case outcome.Reason == p.CodeOverKeyLimit || outcome.Reason == p.CodeKeyExpired || outcome.Reason.IsCausedBySponsor():
		return 0, false
	default:
		require.Equal(t, market.GetCodeName(definition.UnchangedCode), market.GetCodeName(outcome.Reason), operation.Kind)
	}
	return operation.Kind, true
}

func TestSecondExecutionMatchesTheRepetition(t *testing.T) {
	checkedKinds := map[market.OperationKind]bool{}
	for seed := range uint64(72) {
		key, committee := client.NewPrivateKey([32]byte{}), droptraffic.NewCommittee()
		committee.Parameters.ChunkTransactions, committee.Parameters.CongestionLimit, committee.Parameters.IssuerMayHold = p.MaxBatchTransactions, 64, true
		accounts := slices.Repeat([]contract.Account{{PublicKey: key.Public(), Balance: devkeys.AccountBalance}}, droptraffic.AccountCount)
		trie, err := market.BuildGenesisState(accounts, true)
		require.NoError(t, err)
		l := contracttest.NewLedger(market.Application{}, trie, committee.Parameters)
		generator, source := keytraffic.NewGenerator(seed, committee.ChainID, l, key), droptraffic.NewGenerator(seed, l.Values)
		switch l.Committee = committee; seed % 12 {
		case 0:
			generator.ListingShare = 0.5
		case 1:
			generator.OrderShare = 0.8
		case 2:
			generator.DrawOperation = source.DrawTermsOperation
		case 3:
			generator.DrawOperation, source.PackShare = source.DrawOperation, 0.8
		case 4, 5: // These only manage keys.
		default:
			generator.DrawOperation = source.DrawOperation
		}
		for l.Height = 1; l.Height <= 400; l.Height++ {
			transactions, outcomes := generator.GenerateChunk(20*l.Height, 1)
			l.FinishChunk()
			if generator.DrawOperation != nil && seed%12 != 2 {
				source.Seals[l.Height] = droptraffic.SealResult(committee, &p.ResultHeader{Height: l.Height, TimeMs: l.TimeMs})
			}
			if outcomes[0].Reason == p.CodeNone {
				if kind, isChecked := checkRepetition(t, l, transactions[0]); isChecked {
					checkedKinds[kind] = true
				}
			}
		}
	}
	require.Empty(t, slices.DeleteFunc(market.ListOperationKinds(), func(kind market.OperationKind) bool {
		return checkedKinds[kind] || market.GetDefinition(kind).Repetition == market.PaysAgain
	}), "no seed has checked these kinds")
}
