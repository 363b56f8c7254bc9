package history

import (
	"encoding/json"
	"reflect"
)

// readValue is the answer to any read. A nil *readValue is a proven absence.
type readValue struct {
	Balance    *uint64      `json:"balance,omitempty"`
	Owner      *uint64      `json:"owner,omitempty"`
	Creator    *uint64      `json:"creator,omitempty"`
	Supply     *uint64      `json:"supply,omitempty"`
	Minted     *uint64      `json:"minted,omitempty"`
	Price      *uint64      `json:"price,omitempty"`
	Limit      *uint64      `json:"limit,omitempty"`
	RoyaltyBps *uint64      `json:"royalty_bps,omitempty"`
	Events     *eventCounts `json:"events,omitempty"`
	TermsFields
}

func (v *readValue) String() string {
	text, _ := json.Marshal(v) // Integers always encode.
	return string(text)
}

// isEncodedBy reports whether text has exactly the fields of v, apart from fields that the model does not know.
func (v *readValue) isEncodedBy(text []byte) bool {
	var decoded *readValue
	return json.Unmarshal(text, &decoded) == nil && reflect.DeepEqual(v, decoded)
}

// getValue returns the answer to a read whose block has timeMs. It is valid until the next transaction.
func (m *model) getValue(read *observedRead, timeMs uint64) *readValue {
	switch read.op {
	case "get_account":
		if m.hasAccount(read.account) {
			return &readValue{Balance: &m.balances[read.account]}
		}
	case "get_item":
		if found, exists := m.findItem(itemKey{read.drop, read.serial}); m.isForSale(found, timeMs) {
			return &readValue{Owner: &found.owner, Price: &found.price}
		} else if exists {
			return &readValue{Owner: &found.owner}
		}
	case "get_counters":
		return &readValue{Events: new(m.eventCounts[read.account])}
	case "get_item_counters":
		return &readValue{Events: &eventCounts{Party: m.itemChangeCounts[itemKey{read.drop, read.serial}]}}
	case "get_drop":
		if found := m.drops[read.drop]; found != nil {
			return &readValue{
				Creator: &found.creator, Supply: &found.supply, Minted: &found.minted,
				Price: &found.price, Limit: &found.limit, RoyaltyBps: &found.royaltyBps, TermsFields: found.TermsFields,
			}
		}
	}
	return nil
}
