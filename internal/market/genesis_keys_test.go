package market_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	p "github.com/remint/remint/internal/protocol"
)

func generateAccounts(count int) []contract.Account {
	accounts, random := make([]contract.Account, count), rand.NewChaCha8([32]byte{})
	for id := range accounts {
		_, _ = random.Read(accounts[id].PublicKey[:]) // It never fails.
	}
	return accounts
}

func makeGenesisSource(accounts []contract.Account, rules p.RulesVersion, isDevelopment bool) state.Source {
	genesis := market.MakeGenesis(accounts, isDevelopment)
	genesis.Rules = rules
	return genesis.EmitSections
}

func TestEveryKeyOfAGenesisFindsItsFirstAccount(t *testing.T) {
	for _, count := range []int{2, 33, 2*state.SectionEntries + 1} {
		accounts := generateAccounts(count)
		accounts[count-1] = accounts[0]
		production, err := state.BuildTrie(makeGenesisSource(accounts, p.Rules6, false))
		require.NoError(t, err)
		development, err := state.BuildTrie(makeGenesisSource(accounts, p.Rules6, true))
		require.NoError(t, err)
		for id, account := range accounts {
			key, expected := p.MakeAccountKey(account.PublicKey), uint64(id%(count-1))
			require.Equal(t, contract.EncodeCounter(expected), production.Get(market.MakeKeyLinkKey(key)).Value)
			bucket := development.Get(market.MakeKeyBucketKey(market.SelectKeyBucket(key, uint64(count))))
			require.Equal(t, expected, market.SearchKeyBucket(bucket.Value, key)[0])
		}
	}
}

func TestDevelopmentGenesisRejectsKeysThatOverflowABucket(t *testing.T) {
	_, err := state.BuildTrie(makeGenesisSource(make([]contract.Account, 129), p.Rules6, true))
	require.ErrorContains(t, err, "129 keys of a development genesis have similar first bytes")
}

func BenchmarkGenesisRoot(b *testing.B) {
	accounts := generateAccounts(6_000_000)
	for _, isDevelopment := range []bool{true, false} {
		for _, rules := range []p.RulesVersion{p.Rules5, p.Rules6} {
			b.Run(fmt.Sprintf("development=%t/rules=%d", isDevelopment, rules), func(b *testing.B) {
				for b.Loop() {
					_, err := state.ComputeRoot(makeGenesisSource(accounts, rules, isDevelopment))
					require.NoError(b, err)
				}
			})
		}
	}
}
