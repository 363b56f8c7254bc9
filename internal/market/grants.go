package market

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// An order is anything that a transaction leaves for others to act on later, such as a listing. From protocol.Rules6 on, an
// order lasts no longer than the grant of the limited key that made it. To add a kind of order:
//
//   - Declare the grants with declareGrants, after an input whose value begins with the maker's account.
//   - Store grants.findSerial of the signing key in the order.
//   - Before acting on the order, check hasEnded of grants.findEnd. Readers use OrderEnd.IsReachedAt.

// ownerSerial is the serial of every unlimited key, whose orders do not end.
const ownerSerial = 0

// OrderEnd is the block time from which an order has ended, or 0 if it has no end.
type OrderEnd uint64

// revokedEnd is the end of an order whose grant is gone, whatever the time.
const revokedEnd OrderEnd = 1

// IsReachedAt reports whether the order has ended in a block with timeMs.
func (e OrderEnd) IsReachedAt(timeMs uint64) bool {
	return e != 0 && max(timeMs, uint64(revokedEnd)) >= uint64(e)
}

// limitTo returns the earlier of e and other.
func (e OrderEnd) limitTo(other OrderEnd) OrderEnd { return min(cmp.Or(e, other), cmp.Or(other, e)) }

// hasEnded is IsReachedAt for the time of the run's block.
func (c runContext) hasEnded(end OrderEnd) bool {
	return end == revokedEnd || end != 0 && c.HasTimeReached(uint64(end))
}

// grant is the authority of a limited key, from one add_limited_key until the key is removed or gets new limits.
type grant struct {
	key protocol.AccountKey
	// serial is positive, and never reused in the account.
	serial uint64
	end    OrderEnd
	// isOldLister is set if the key could sign list_item at the activation of protocol.Rules6.
	isOldLister bool
}

// Code implements wire.Coder.
func (g *grant) Code(c *wire.Codec) {
	g.key.Code(c)
	wire.Uint(c, &g.serial)
	wire.Uint(c, &g.end)
	c.Bool(&g.isOldLister)
}

// grants is the record of a makeGrantsKey. The first change of the account's limited keys under protocol.Rules6 creates it.
type grants struct {
	// lastSerial is 0 if the account has had no limited key under those rules.
	lastSerial uint64
	current    []grant
	// oldListingEnd is that of the listings from before those rules, which do not name their key: the first end of any
	// grant with isOldLister.
	oldListingEnd OrderEnd
}

// Code implements wire.Coder.
func (g *grants) Code(c *wire.Codec) {
	wire.Uint(c, &g.lastSerial)
	wire.List(c, &g.current, contract.MaxKeyringKeys)
	wire.Uint(c, &g.oldListingEnd)
}

// makeGrantsKey has a field that shares no bit with that of another record of the account, so the proof of the account
// also proves that the key is absent.
func makeGrantsKey(account uint64) state.Key {
	return contract.MakeKey(contract.TableAccount, account, fieldGrants, 0)
}

// declareGrants lets a run call readGrants for the account whose ID begins the value of the input that was added last.
func declareGrants(d *contract.Declaration) {
	d.AddReference(fieldGrants)
	d.AddReference(contract.FieldKeyring)
}

// readGrants returns the grants of account. Without their record, they are those of the limited keys from earlier rules.
func readGrants(get func(state.Key) []byte, account uint64) (g grants, _ error) {
	if value := get(makeGrantsKey(account)); len(value) > 0 {
		return decodeRecord[grants]("grants", value)
	}
	keyring, err := contract.DecodeKeyring(get(contract.MakeKeyringKey(account)))
	for _, limited := range keyring.LimitedKeys {
		isLister := limited.Permissions&(1<<listItemNumber) != 0
		if g.addGrant(limited, isLister); isLister && limited.EndTimeMs != 0 {
			g.oldListingEnd = g.oldListingEnd.limitTo(OrderEnd(limited.EndTimeMs))
		}
	}
	return g, err
}

func (g *grants) addGrant(limited contract.LimitedKey, isOldLister bool) {
	g.lastSerial++
	g.current = append(g.current, grant{limited.Key, g.lastSerial, OrderEnd(limited.EndTimeMs), isOldLister})
}

// findSerial returns the serial that an order gets if key, which may sign for the account, makes it.
func (g *grants) findSerial(key protocol.AccountKey) uint64 {
	if index := slices.IndexFunc(g.current, func(next grant) bool { return next.key == key }); index >= 0 {
		return g.current[index].serial
	}
	return ownerSerial
}

// findEnd returns the end of an order with serial.
func (g *grants) findEnd(serial uint64) OrderEnd {
	if serial == ownerSerial {
		return 0
	}
	if index := slices.IndexFunc(g.current, func(next grant) bool { return next.serial == serial }); index >= 0 {
		return g.current[index].end
	}
	return revokedEnd
}

// updateGrants precedes the write of keyring. It ends the grants of the limited keys that keyring lacks and of those in
// renewedKeys, and gives each limited key without a grant a new one.
func (c runContext) updateGrants(keyring contract.Keyring, renewedKeys []protocol.AccountKey) {
	g, _ := readGrants(c.Read, c.sender) // Only a forged state has an invalid record.
	previous := wire.Encode(&g)
	g.current = slices.DeleteFunc(g.current, func(next grant) bool {
		isRevoked := keyring.FindLimitedKey(next.key) == nil || slices.Contains(renewedKeys, next.key)
		if isRevoked && next.isOldLister {
			g.oldListingEnd = revokedEnd
		}
		return isRevoked
	})
	for _, limited := range keyring.LimitedKeys {
		if g.findSerial(limited.Key) == ownerSerial {
			g.addGrant(limited, false)
		}
	}
	if value := wire.Encode(&g); !bytes.Equal(value, previous) {
		c.Write(makeGrantsKey(c.sender), value)
	}
}
