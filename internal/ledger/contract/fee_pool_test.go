package contract_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

func TestPayOperators(t *testing.T) {
	const operator, convict, successor, absentAccount = 0, 1, 2, 3
	values := map[state.Key][]byte{contract.MakeFeePoolKey(): contract.EncodeCounter(65)}
	for account := range uint64(absentAccount) {
		values[contract.MakeAccountKey(account)] = contract.Account{}.Encode()
	}
	requireAfterPayout := func(committee *protocol.Committee, pool contract.FeePool, balances ...uint64) {
		t.Helper()
		contract.PayOperators(func(key state.Key) []byte { return values[key] }, func(key state.Key, value []byte) { values[key] = value }, committee)
		require.Equal(t, pool, contract.DecodeFeePool(values[contract.MakeFeePoolKey()]))
		for account, balance := range balances {
			require.Equal(t, contract.Account{Balance: balance}.Encode(), values[contract.MakeAccountKey(uint64(account))])
		}
		require.NotContains(t, values, contract.MakeAccountKey(absentAccount))
	}
	members := make([]protocol.Member, 6)
	for index := range members {
		members[index].NodeKey[0] = byte(index)
	}
	first := &protocol.Committee{Genesis: protocol.Genesis{
		Parameters: protocol.GetDefaultParameters(), Collectors: members[:2], Executors: members[2:4], Verifiers: members[4:],
		PayoutAccounts: protocol.PayoutAccounts{{1}: absentAccount, {2}: operator, {3}: convict, {4}: convict, {5}: operator},
	}}
	makeNextEpoch := func(previous *protocol.Committee) *protocol.Committee {
		next := &protocol.Committee{Genesis: first.Genesis, Epoch: previous.Epoch + 1, Previous: previous, Transition: &protocol.Transition{}}
		next.PayoutAccounts = protocol.PayoutAccounts{{0}: successor}
		return next
	}
	// The second epoch has no transaction, so it collects nothing.
	second := makeNextEpoch(first)
	second.Transition.Block.Header.ChainState.ConvictedExecutors.Set(1)
	second.Transition.Block.Header.ChainState.ConvictedVerifiers.Set(0)
	third := makeNextEpoch(second)

	requireAfterPayout(first, contract.FeePool{Balance: 65}, 0, 0, 0)
	third.Parameters.RulesVersion = protocol.Rules2
	requireAfterPayout(third, contract.FeePool{Balance: 65}, 0, 0, 0)
	third.Parameters.RulesVersion = protocol.Rules3
	for range 2 {
		requireAfterPayout(third, contract.FeePool{Balance: 45, Epoch: 2}, 20, 0, 0)
	}
	requireAfterPayout(makeNextEpoch(third), contract.FeePool{Balance: 38, Epoch: 3}, 20, 0, 7)
}
