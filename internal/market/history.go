package market

import (
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// History names the events of an item if Item is set, and otherwise those that Filter selects for its Account.
type History struct {
	Filter EventFilter
	Item   *ItemID
}

// MakeRecordKey returns the key of the item or the account.
func (h History) MakeRecordKey() state.Key {
	if h.Item != nil {
		return MakeItemKey(h.Item.Drop, h.Item.Serial)
	}
	return contract.MakeAccountKey(*h.Filter.Account)
}

// MakeCountersKey returns the key of the value for CountEvents.
func (h History) MakeCountersKey() state.Key {
	return contract.ReplaceField(h.MakeRecordKey(), fieldCounters)
}

// CountEvents returns the number of the events so far for which IsCounted holds, from the value of MakeCountersKey.
func (h History) CountEvents(value []byte) (count uint64) {
	for role, roleCount := range DecodeCounters(value).Events {
		if h.Filter.SelectsRole(Role(role)) {
			count += roleCount
		}
	}
	return count
}

// Contains reports whether e belongs to h. An UnknownOperation may belong to any history.
func (h History) Contains(e *Event) bool {
	if h.Item != nil {
		return e.ChangesItem(*h.Item)
	}
	return e.MatchesFilter(h.Filter)
}

// IsCounted reports whether protocol.Rules6 counts e, which h contains. It does not count the mint of an item.
func (h History) IsCounted(e *Event) bool { return h.Item == nil || e.hasChange(*h.Item, false) }

// BeginsWith reports whether e minted the item or created the account, and so is the oldest event of h.
func (h History) BeginsWith(e *Event) bool {
	if h.Item != nil {
		return e.hasChange(*h.Item, true)
	}
	for operation := range e.VisitOperations {
		if operation.Operation.Kind.GetAllocatedName() == CreateAccount.GetAllocatedName() && operation.Account != *h.Filter.Account &&
			operation.Outcome.Reason == protocol.CodeNone && operation.Outcome.Allocated == *h.Filter.Account {
			return true
		}
	}
	return false
}
