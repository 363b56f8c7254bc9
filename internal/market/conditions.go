package market

import "github.com/remint/remint/internal/ledger/contract"

// Each of these holds forever once it holds.
var (
	isRaffleClosed     = &contract.Condition{Holds: func(closeHeight []byte) bool { return len(closeHeight) > 0 }}
	isRaffleDrawn      = makeCondition(DecodeDrop, func(drop Drop) bool { return drop.Draw.IsDrawn() })
	isDropEnded        = makeCondition(DecodeDrop, func(drop Drop) bool { return drop.Status == DropEnded })
	isEntrySettled     = makeCondition(DecodeEntry, func(entry Entry) bool { return entry.Status != EntryPending })
	isOpeningDelivered = makeCondition(DecodeOpening, func(opening Opening) bool { return opening.IsDelivered })
)

var limitsOwners = makeCondition(DecodeTerms, func(terms Terms) bool { return terms.GetScope() >= ScopeOwners })

// makeCondition returns the condition that a record exists and satisfies predicate.
func makeCondition[Record any](decode func([]byte) (Record, error), predicate func(Record) bool) *contract.Condition {
	return &contract.Condition{Holds: func(value []byte) bool {
		record, err := decode(value)
		return err == nil && predicate(record)
	}}
}
