package market

import (
	"slices"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// A bid names its auction by an end time that the auction has had. A later auction of the item is scheduled to end after all of those,
// unless the earlier one was void and was settled before its end. From protocol.Rules7 on, such a settlement retires its end times:
//
//   - An auction that was never extended has had one, which gets a makeRetiredEndKey.
//   - An extended one ends within maxExtensionMs. Its end goes into the makeExtendedEndKey, and later auctions must end after it.
//
// So an auction's ScheduledEndMs is never retired, and clients name that. An extension can reach a retired end. A bid with that
// time may have been signed for the earlier auction, and fails.

const tableRetiredEnd = 151

// makeRetiredEndKey returns the key that is present if no auction of the item of o may have the positive endTimeMs.
func makeRetiredEndKey(o *Operation, endTimeMs uint64) state.Key {
	data := slices.Concat(contract.EncodeCounter(o.Drop), contract.EncodeCounter(o.Serial), contract.EncodeCounter(endTimeMs))
	return makeHashedKey(tableRetiredEnd, protocol.DomainAuctionEnd, data)
}

func makeExtendedEndKey(o *Operation) state.Key {
	return contract.MakeKey(tableDrop, o.Drop, fieldExtendedEnd, o.Serial)
}

// isRetiredEnd reports whether the EndTimeMs of o has a makeRetiredEndKey.
func (c runContext) isRetiredEnd(o *Operation) bool {
	return c.Rules >= protocol.Rules7 && c.Exists(makeRetiredEndKey(o, o.EndTimeMs))
}

// isEndAvailable reports whether o may create an auction with its EndTimeMs.
func (c runContext) isEndAvailable(o *Operation) bool {
	return c.Rules < protocol.Rules7 || !c.isRetiredEnd(o) && o.EndTimeMs > contract.GetCounter(c.Read(makeExtendedEndKey(o)))
}

// retireEnds is part of the settlement o of the void auction.
func (c runContext) retireEnds(o *Operation, auction *Auction) {
	switch end := auction.GetEnd(); {
	case c.Rules < protocol.Rules7 || c.hasEnded(end):
	case uint64(end) == auction.ScheduledEndMs:
		c.Insert(makeRetiredEndKey(o, auction.ScheduledEndMs), []byte{1})
	default:
		c.Write(makeExtendedEndKey(o), contract.EncodeCounter(uint64(end)))
	}
}
