package market

import (
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// listingGrant is the record of a makeListingGrantKey. An account that has had a limited key writes it with each listing, so a
// record that names the item's owner describes the current listing. It is not deleted, because a read at a past height
// must be able to prove its absence.
type listingGrant struct{ account, serial uint64 }

// Code implements wire.Coder.
func (l *listingGrant) Code(c *wire.Codec) {
	wire.Uint(c, &l.account)
	wire.Uint(c, &l.serial)
}

func makeListingGrantKey(item state.Key) state.Key {
	return contract.ReplaceField(item, fieldListingGrant)
}

// declareListing declares the item of o, and the records that decide when its listing ends.
func declareListing(d *contract.Declaration, sender uint64, o Operation) {
	declareItem(d, sender, o)
	declareGrants(d)
	d.AddInput(makeListingGrantKey(MakeItemKey(o.Drop, o.Serial)), contract.AccessAttached)
}

// recordListingGrant binds the sender's listing of the item at key to the key that signs it.
func (c runContext) recordListingGrant(key state.Key) {
	if c.Rules < protocol.Rules6 {
		return
	}
	// Only a forged state has an invalid record.
	if g, _ := readGrants(c.Read, c.sender); g.lastSerial > 0 {
		c.Amend(makeListingGrantKey(key), wire.Encode(&listingGrant{c.sender, g.findSerial(c.transaction.GetSenderKey())}))
	}
}

// hasListingEnded reports whether the listing of owner's item at key has outlived its grant.
func (c runContext) hasListingEnded(key state.Key, owner uint64) bool {
	if c.Rules < protocol.Rules6 {
		return false
	}
	end, _, _ := readListingEnd(c.Read, key, owner) // Only a forged state has an invalid record.
	return c.hasEnded(end)
}

// readListingEnd returns the end, under protocol.Rules6, of the listing of owner's item at key. isOld is set if
// no listingGrant describes the listing.
func readListingEnd(get func(state.Key) []byte, key state.Key, owner uint64) (end OrderEnd, isOld bool, err error) {
	g, err := readGrants(get, owner)
	if err != nil || g.lastSerial == 0 {
		return 0, true, err
	}
	if value := get(makeListingGrantKey(key)); len(value) > 0 {
		if record, err := decodeRecord[listingGrant]("listing grant", value); err != nil || record.account == owner {
			return g.findEnd(record.serial), false, err
		}
	}
	return g.oldListingEnd, true, nil
}

// MaxReferences bounds the keys that AppendReferences appends.
const MaxReferences = 4

// ItemState is an item as a reader sees it.
type ItemState struct {
	Item
	// End is the earlier of EndTimeMs and the end of the listing's grant. It is 0 unless Listed.
	End OrderEnd
}

// ReadItemState decodes value, that of the item at key. For a listed item, it calls get for up to MaxReferences further keys
// of the same height. The caller then applies the time of that height with ApplyTime.
func ReadItemState(get func(state.Key) []byte, key state.Key, value []byte) (ItemState, error) {
	item, err := DecodeItem(value)
	if err != nil || !item.Listed {
		return ItemState{Item: item}, err
	}
	end, isOld, err := readListingEnd(get, key, item.Owner)
	if isOld && end != 0 && len(get(contract.MakeActivationKey())) == 0 {
		end = 0 // Under earlier rules, a listing outlives its key.
	}
	return ItemState{item, end.limitTo(OrderEnd(item.EndTimeMs))}.ApplyTime(0), err
}

// AppendReferences appends the keys that a reader of value, that of key, needs in addition. get returns their values.
func AppendReferences(keys []state.Key, key state.Key, value []byte, get func(state.Key) []byte) []state.Key {
	getAndAppend := func(reference state.Key) []byte {
		keys = append(keys, reference)
		return get(reference)
	}
	// The reader reports an invalid record.
	switch dropID, _, isItem := ParseItemKey(key); {
	case len(value) <= lockedItemBytes:
	case key == MakeDropKey(dropID):
		drop, _ := DecodeDrop(value)
		_, _ = ReadTerms(getAndAppend, dropID, &drop)
	case isItem:
		_, _ = ReadItemState(getAndAppend, key, value)
	case key[0] == tableOffer:
		_, _ = ReadOffer(getAndAppend, value)
	case key[0] == tableAuction:
		_, _ = ReadAuction(getAndAppend, key, value)
	}
	return keys
}

// ApplyTime returns s in a block with timeMs, where its listing may have ended.
func (s ItemState) ApplyTime(timeMs uint64) ItemState {
	if s.End.IsReachedAt(timeMs) {
		return ItemState{Item: Item{Owner: s.Owner}}
	}
	return s
}
