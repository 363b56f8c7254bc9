package market

import (
	"errors"
	"fmt"
	"math/bits"
	"sync"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// AccountReader fills accounts with the consecutive genesis accounts from first. Calls may be concurrent.
type AccountReader func(first uint64, accounts []contract.Account) error

// Genesis describes the state at height 0. The balances must sum to less than 2^64: funds are conserved,
// so no payment can then overflow.
type Genesis struct {
	AccountCount uint64
	ReadAccounts AccountReader
	// IsDevelopment adds the sold-out drop 0, whose item a belongs to account a, and the entries of Aging.
	IsDevelopment bool
	Aging         Aging
	// Rules is the rules version of the genesis, which decides how a key finds its genesis account.
	Rules protocol.RulesVersion
	// Supply, if not 0, is the expected sum of the balances.
	Supply uint64
}

// MakeGenesis returns the genesis in which account a is accounts[a].
func MakeGenesis(accounts []contract.Account, development bool) Genesis {
	return Genesis{AccountCount: uint64(len(accounts)), IsDevelopment: development, ReadAccounts: func(first uint64, result []contract.Account) error {
		copy(result, accounts[first:])
		return nil
	}}
}

// BuildGenesisState returns the state of MakeGenesis in memory.
func BuildGenesisState(accounts []contract.Account, development bool) (*state.Trie, error) {
	return state.BuildTrie(MakeGenesis(accounts, development).EmitSections)
}

// addFunc adds an entry of height 0 to a section.
type addFunc func(key state.Key, value []byte)

// sectionEmitter emits sections until the consumer has stopped.
type sectionEmitter struct {
	emit      func(state.Section) bool
	isStopped bool
}

// emitRanges emits a section for each of the consecutive ranges that cover the indexes below count.
func (e *sectionEmitter) emitRanges(count uint64, addRange func(add addFunc, start, end uint64) error) {
	for start := uint64(0); start < count && !e.isStopped; start += state.SectionEntries {
		e.isStopped = !e.emit(func(addEntry func(state.Entry)) error {
			add := func(key state.Key, value []byte) { addEntry(state.Entry{Key: key, Leaf: state.Leaf{Value: value}}) }
			return addRange(add, start, min(start+state.SectionEntries, count))
		})
	}
}

// emitDrop emits the sold-out drop with id and its items.
func (e *sectionEmitter) emitDrop(id uint64, drop Drop, getOwner func(serial uint64) uint64) {
	e.emitRanges(drop.Supply, func(add addFunc, start, end uint64) error {
		if start == 0 {
			add(MakeDropKey(id), drop.Encode())
			add(MakeMintedKey(id), contract.EncodeCounter(drop.Supply))
		}
		for serial, buffer := start, make([]byte, 0, listedItemBytes); serial < end; serial++ {
			add(MakeItemKey(id, serial), Item{Owner: getOwner(serial)}.appendTo(buffer))
		}
		return nil
	})
}

// EmitSections is the state.Source of g.
func (g Genesis) EmitSections(emit func(state.Section) bool) error {
	if g.AccountCount == 0 {
		return errors.New("genesis has 0 accounts, expected at least 1")
	}
	emitter, supply := sectionEmitter{emit: emit}, &totalSupply{expected: g.Supply, remainingCount: g.AccountCount}
	emitter.emitRanges(g.AccountCount, func(add addFunc, start, end uint64) error {
		accounts := make([]contract.Account, end-start)
		if err := g.ReadAccounts(start, accounts); err != nil {
			return err
		}
		if start == 0 {
			add(MakeAccountCountKey(), contract.EncodeCounter(g.AccountCount))
		}
		for id, buffer := start, make([]byte, 0, contract.AccountBytes); id < end; id++ {
			add(contract.MakeAccountKey(id), accounts[id-start].AppendTo(buffer))
			g.Aging.addCounters(add, id)
		}
		return supply.addBalances(start, accounts)
	})
	if g.IsDevelopment {
		emitter.emitDrop(0, Drop{Supply: g.AccountCount}, func(serial uint64) uint64 { return serial })
		g.Aging.emitDrops(&emitter)
	}
	return g.emitKeys(&emitter)
}

// SumBalances may overflow only for accounts that Genesis rejects.
func SumBalances(accounts []contract.Account) (total uint64) {
	for _, account := range accounts {
		total += account.Balance
	}
	return total
}

// totalSupply sums the balances of concurrent sections.
type totalSupply struct {
	mutex                           sync.Mutex
	total, expected, remainingCount uint64
}

func (s *totalSupply) addBalances(first uint64, accounts []contract.Account) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, account := range accounts {
		total, carry := bits.Add64(s.total, account.Balance, 0)
		if carry != 0 {
			return fmt.Errorf("genesis: Balance=%d of account %d raises the total supply above 64 bits", account.Balance, first+uint64(index))
		}
		s.total = total
	}
	if s.remainingCount -= uint64(len(accounts)); s.remainingCount == 0 && s.expected != 0 && s.total != s.expected {
		return fmt.Errorf("genesis_supply=%d, but the genesis balances sum to %d", s.expected, s.total)
	}
	return nil
}
