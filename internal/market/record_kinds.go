package market

import (
	"encoding/binary"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// RecordKind says what a state key holds, for a reader that mirrors the marketplace's state.
type RecordKind uint8

// The kinds cover every key that ReadItemState, ReadOffer, ReadAuction and ReadTerms read.
const (
	RecordOther RecordKind = iota
	RecordAccount
	RecordHeldFunds
	RecordItem
	RecordEntry
	RecordOpening
	RecordOffer
	RecordAuction
	// RecordDropPart is a Drop, its Terms, its number of minted items or one of its ListPackKeys.
	RecordDropPart
	// RecordGrants can end any order of its account, RecordListingGrant the listing of its item, and RecordActivation
	// any listing of an account with a RecordGrants.
	RecordGrants
	RecordListingGrant
	RecordActivation
)

// RecordRanges are ascending, and hold every key whose kind is not RecordOther.
var RecordRanges = []state.KeyRange{
	{Start: state.Key{contract.TableAccount}, End: state.Key{tableDrop + 1}},
	{Start: state.Key{protocol.ActivationTable}, End: state.Key{protocol.ActivationTable + 1}},
	{Start: state.Key{tableOffer}, End: state.Key{tableAuction + 1}},
}

var accountRecordKinds = [256]RecordKind{
	0: RecordAccount, fieldHeldFunds: RecordHeldFunds, fieldGrants: RecordGrants, contract.FieldKeyring: RecordGrants,
}

var dropRecordKinds = [256]RecordKind{
	fieldItem: RecordItem, fieldEntry: RecordEntry, fieldOpening: RecordOpening, fieldListingGrant: RecordListingGrant,
	fieldDrop: RecordDropPart, fieldTerms: RecordDropPart, fieldMinted: RecordDropPart,
	fieldPack: RecordDropPart, fieldOpeningCount: RecordDropPart, fieldRoundQueue: RecordDropPart,
}

// ClassifyKey returns the kind of key, and its id and sub-id as the package's documentation lists them.
func ClassifyKey(key state.Key) (kind RecordKind, id, subID uint64) {
	switch key[0] {
	case contract.TableAccount:
		kind = accountRecordKinds[key[9]]
	case tableDrop:
		kind = dropRecordKinds[key[9]]
	case tableOffer:
		kind = RecordOffer
	case tableAuction:
		kind = RecordAuction
	case protocol.ActivationTable:
		kind = RecordActivation
	}
	return kind, binary.BigEndian.Uint64(key[1:]), binary.BigEndian.Uint64(key[10:])
}
