package contract

import (
	"errors"
	"fmt"
	"math/bits"

	"github.com/remint/remint/internal/state"
)

// BuildGenesisState returns the state at height 0, in which account a is accounts[a]. With
// development, it adds the sold-out drop 0, whose item a belongs to account a. The balances must
// sum to less than 2^64: funds are conserved, so no credit can then overflow.
func BuildGenesisState(accounts []Account, development bool) (*state.Trie, error) {
	if len(accounts) == 0 {
		return nil, errors.New("genesis has 0 accounts, expected at least 1")
	}
	builder := state.NewBuilder()
	var err error
	addEntry := func(key state.Key, value []byte) {
		if err == nil {
			err = builder.Add(state.Entry{Key: key, Leaf: state.Leaf{Value: value}})
		}
	}
	accountCount := uint64(len(accounts))
	addEntry(MakeAccountCountKey(), EncodeCounter(accountCount))
	buffer := make([]byte, 0, accountBytes)
	var total, carry uint64
	for index, account := range accounts {
		if total, carry = bits.Add64(total, account.Balance, 0); carry != 0 {
			return nil, fmt.Errorf("genesis: Balance=%d of account %d raises the total supply above 64 bits", account.Balance, index)
		}
		addEntry(MakeAccountKey(uint64(index)), account.appendTo(buffer))
	}
	if development {
		addEntry(MakeDropKey(0), Drop{Supply: accountCount}.Encode())
		addEntry(MakeMintedKey(0), EncodeCounter(accountCount))
		for serial := range accountCount {
			addEntry(MakeItemKey(0, serial), Item{Owner: serial}.appendTo(buffer))
		}
	}
	if err != nil {
		return nil, fmt.Errorf("build genesis state: %w", err)
	}
	return builder.Finish(), nil
}
