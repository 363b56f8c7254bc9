package market

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

const tableKeyHolders = 4

// holderCounterKey is no curve point, so nobody can link it. Its MakeKeyLinkKey instead counts the holders that transactions
// have appended, from which older clients learn of the lists.
var holderCounterKey = protocol.MakeAccountKey(contract.NoPrimaryKey)

// MakeKeyHolderKey returns the state key of the element with index in the list of the holders of key. Under protocol.Rules5,
// an account is appended whenever it gets key as an unlimited one, unless that links key. So the list proves that no other account
// got key. From protocol.Rules7 on, the list grows again by each recordKeyHolder. Keys whose hashes collide share a list, which
// only makes it longer.
func MakeKeyHolderKey(key protocol.AccountKey, index uint64) state.Key {
	return makeKeyHolderKey(hashKeyHolders(key), index)
}

func makeKeyHolderKey(hash, index uint64) state.Key {
	return contract.MakeListElementKey(contract.MakeKey(tableKeyHolders, hash, 0, 0), index)
}

func hashKeyHolders(key protocol.AccountKey) uint64 {
	hash := protocol.HashBytes(protocol.DomainAccountKey, key[:])
	return binary.BigEndian.Uint64(hash[:])
}

// declareNewKey declares an operation that gives o.Key to the sender.
func declareNewKey(d *contract.Declaration, sender uint64, o Operation) {
	declareKeyring(d, sender, o)
	d.AddInput(MakeKeyHolderKey(o.Key, 0), contract.AccessDeferred)
	d.AddInput(contract.MakeMigrationKey(), contract.AccessRead)
}

// recordKeyHolder records that the sender has got key without its signature. Under protocol.Rules6, that only keeps the
// migration from taking key for an old one.
func (c runContext) recordKeyHolder(key protocol.AccountKey) {
	if c.Rules == protocol.Rules5 || c.Rules >= protocol.Rules7 {
		c.AppendElement(MakeKeyHolderKey(key, 0), c.sender)
	}
	switch {
	case c.Rules == protocol.Rules5:
		c.Increase(MakeKeyLinkKey(holderCounterKey), 1)
	case c.Rules >= protocol.Rules6 && contract.IsMigrationRunning(c.Host):
		c.Increase(makeNewKeyKey(c.sender, key), 1)
	}
}

// genesisHolder is a genesis account with the hashKeyHolders of its key.
type genesisHolder struct{ hash, account uint64 }

// emitKeyHolders emits the lists of the genesis keys. Their order needs 16 bytes of memory for each account.
func (g Genesis) emitKeyHolders(emitter *sectionEmitter) error {
	holders, err := mapGenesisKeys(g, func(account uint64, key protocol.AccountKey) genesisHolder {
		return genesisHolder{hashKeyHolders(key), account}
	})
	if err != nil {
		return err
	}
	compareHolders := func(a, b genesisHolder) int {
		return cmp.Or(cmp.Compare(a.hash, b.hash), cmp.Compare(a.account, b.account))
	}
	slices.SortFunc(holders, compareHolders)
	emitter.emitRanges(g.AccountCount, func(add addFunc, start, end uint64) error {
		var listStart, listEnd int
		for position := int(start); position < int(end); position++ {
			holder := holders[position]
			if position >= listEnd {
				listStart, _ = slices.BinarySearchFunc(holders, genesisHolder{holder.hash, 0}, compareHolders)
				listEnd, _ = slices.BinarySearchFunc(holders, genesisHolder{holder.hash, g.AccountCount}, compareHolders)
			}
			index := uint64(position - listStart)
			add(makeKeyHolderKey(holder.hash, index), contract.EncodeListElement(holder.account, index, uint64(listEnd-listStart)))
		}
		return nil
	})
	return nil
}
