package backoffice

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
)

// stateUpdate derives the changes of the state tables from changes.
type stateUpdate struct {
	changes changeSet
	// newRows can be copied straight into their tables, which takes half the time of a merge.
	newRows, changedRows tableRows[*stateTable]
	// newDerivedRows and changedDerivedRows are the result of deriveRows. They share no table with newRows and changedRows.
	newDerivedRows, changedDerivedRows tableRows[*stateTable]
	// derivedKeys holds the keys of the drops, listings, offers and auctions that may have changed.
	derivedKeys map[state.Key]bool
	// grantAccounts holds the accounts whose orders may all have changed.
	grantAccounts []uint64
	isActivation  bool
}

// prepareRows does the part of the work that needs no database.
func (u *stateUpdate) prepareRows() error {
	u.newRows, u.changedRows, u.derivedKeys = tableRows[*stateTable]{}, tableRows[*stateTable]{}, map[state.Key]bool{}
	// Ascending keys touch each page of an index once.
	for _, key := range slices.SortedFunc(maps.Keys(u.changes), state.CompareKeys) {
		if err := u.addChange(key, u.changes[key]); err != nil {
			return newRecordError(key, err)
		}
	}
	return nil
}

// writeRows follows prepareRows. It needs a transaction with empty staging tables.
func (u *stateUpdate) writeRows(ctx context.Context, connection *session) error {
	if err := u.deriveRows(ctx, connection); err != nil {
		return err
	}
	if err := writeStateRows(ctx, connection, u.newRows, u.changedRows); err != nil {
		return err
	}
	return writeStateRows(ctx, connection, u.newDerivedRows, u.changedDerivedRows)
}

// deriveRows follows prepareRows, and reads the table records as it is before the update.
func (u *stateUpdate) deriveRows(ctx context.Context, connection *session) error {
	records := newRecordReader(connection, u.changes)
	if err := u.findOrdersOfGrants(ctx, records); err != nil {
		return err
	}
	derivedKeys := slices.SortedFunc(maps.Keys(u.derivedKeys), state.CompareKeys)
	return records.evaluate(ctx, func() (firstErr error) {
		u.newDerivedRows, u.changedDerivedRows = tableRows[*stateTable]{}, tableRows[*stateTable]{}
		for _, key := range derivedKeys {
			if err := u.addDerivedRow(key, records.getValue); err != nil && firstErr == nil {
				firstErr = newRecordError(key, err)
			}
		}
		return firstErr
	})
}

func writeStateRows(ctx context.Context, connection *session, newRows, changedRows tableRows[*stateTable]) error {
	for _, table := range stateTables {
		if err := copyRows(ctx, connection, table.name, table.listColumns(""), newRows.get(table)); err != nil {
			return err
		}
		if err := table.mergeRows(ctx, connection, changedRows.get(table)); err != nil {
			return err
		}
	}
	return nil
}

func newRecordError(key state.Key, cause error) error {
	return newPermanentError("this binary cannot decode the record with key %x, which may be of later rules: %w", key, cause)
}

// addChange adds the rows that depend only on key, and notes those that also depend on others.
func (u *stateUpdate) addChange(key state.Key, changed change) error {
	output := u.changedRows
	if changed.isNew && changed.Exists() {
		output = u.newRows
	}
	kind, id, subID := market.ClassifyKey(key)
	switch kind {
	case market.RecordAccount:
		return addAccount(output.get(accountsTable).addIntegers(id), changed.Leaf)
	case market.RecordHeldFunds:
		amount, err := contract.DecodeCounter(changed.Value)
		u.changedRows.get(holdsTable).addIntegers(id).addOptionalInteger(amount, amount > 0).endRow()
		return err
	case market.RecordEntry:
		return addEntry(output.get(entriesTable).addIntegers(id, subID), changed.Value)
	case market.RecordOpening:
		return addOpening(output.get(openingsTable).addIntegers(id, subID), changed.Value)
	case market.RecordItem:
		if err := addItem(output.get(itemsTable).addIntegers(id, subID), changed.Leaf); err != nil || changed.orders == 0 {
			return err
		}
		if u.derivedKeys[key] = true; changed.orders&auctionOrder != 0 {
			u.derivedKeys[market.MakeAuctionKey(id, subID)] = true
		}
		if changed.hasNoStoredOrder && findOrders(changed.Value) != 0 {
			addRecord(u.newRows.get(recordsTable), key, kind, id, changed.Value)
			return nil
		}
	case market.RecordOffer, market.RecordAuction:
		u.derivedKeys[key] = true
	case market.RecordDropPart:
		u.derivedKeys[market.MakeDropKey(id)] = true
	case market.RecordListingGrant:
		u.derivedKeys[market.MakeItemKey(id, subID)] = true
	case market.RecordGrants:
		u.grantAccounts = append(u.grantAccounts, id)
	case market.RecordActivation:
		u.isActivation = true
	}
	addRecord(u.changedRows.get(recordsTable), key, kind, id, changed.Value)
	return nil
}

// findOrdersOfGrants adds the stored orders that may have ended with a key to derivedKeys.
func (u *stateUpdate) findOrdersOfGrants(ctx context.Context, records *recordReader) error {
	if u.isActivation {
		start, end := contract.MakeAccountKey(0), market.MakeDropKey(0)
		keys, err := records.loadRecords(ctx, "key >= $1 AND key < $2", start[:], end[:])
		if err != nil {
			return err
		}
		for _, key := range keys {
			_, account, _ := market.ClassifyKey(key)
			u.grantAccounts = append(u.grantAccounts, account)
		}
	}
	if len(u.grantAccounts) == 0 {
		return nil
	}
	keys, err := records.loadRecords(ctx, "account = ANY ($1)", u.grantAccounts)
	for _, key := range keys {
		if kind, _, _ := market.ClassifyKey(key); kind != market.RecordGrants {
			u.derivedKeys[key] = true
		}
	}
	return err
}

// The following functions complete a row whose key columns are in output. An absent value deletes it.

func addAccount(output *rows, leaf state.Leaf) error {
	if !leaf.Exists() {
		accountsTable.addDeletion(output)
		return nil
	}
	account, err := contract.DecodeAccount(leaf.Value)
	output.addIntegers(account.Balance).addOptionalBytes(account.PublicKey[:], account.PublicKey != eddsa.PublicKey{}).addIntegers(leaf.Height).endRow()
	return err
}

func addItem(output *rows, leaf state.Leaf) error {
	if !market.HasItem(leaf.Value) {
		output.addOptionalInteger(leaf.Height, leaf.Exists()).addNull().addNull().endRow()
		return nil
	}
	item, err := market.DecodeItem(leaf.Value)
	output.addIntegers(leaf.Height, item.Owner).addOptionalText(item.Lock.String(), item.Lock != market.Unlocked).endRow()
	return err
}

func addEntry(output *rows, value []byte) error {
	if len(value) == 0 {
		entriesTable.addDeletion(output)
		return nil
	}
	entry, err := market.DecodeEntry(value)
	output.addIntegers(entry.Account).addText(entry.Status.String()).endRow()
	return err
}

func addOpening(output *rows, value []byte) error {
	if len(value) == 0 {
		openingsTable.addDeletion(output)
		return nil
	}
	opening, err := market.DecodeOpening(value)
	output.addIntegers(opening.Account, opening.Serial, opening.Height).addBoolean(opening.IsDelivered).endRow()
	return err
}

// addDerivedRow adds the change of the drop, listing, offer or auction with key.
func (u *stateUpdate) addDerivedRow(key state.Key, get func(state.Key) []byte) error {
	kind, id, subID := market.ClassifyKey(key)
	output := u.changedDerivedRows
	switch value := get(key); kind {
	case market.RecordItem:
		return u.addListing(key, value, get)
	case market.RecordOffer:
		return addOffer(output.get(offersTable).addIntegers(id, subID), value, get)
	case market.RecordAuction:
		return addAuction(output.get(auctionsTable).addIntegers(id, subID), key, value, get)
	default:
		return addDrop(output.get(dropsTable).addIntegers(id), id, value, get)
	}
}

func (u *stateUpdate) addListing(key state.Key, value []byte, get func(state.Key) []byte) (err error) {
	var item market.ItemState
	if market.HasItem(value) {
		item, err = market.ReadItemState(get, key, value)
	}
	tables := u.changedDerivedRows
	if item.Listed && u.changes[key].hasNoStoredOrder {
		tables = u.newDerivedRows
	}
	_, drop, serial := market.ClassifyKey(key)
	if output := tables.get(listingsTable).addIntegers(drop, serial); item.Listed {
		output.addIntegers(item.Owner, item.Price).addOptionalInteger(uint64(item.End), item.End != 0).endRow()
	} else {
		listingsTable.addDeletion(output)
	}
	return err
}

func addOffer(output *rows, value []byte, get func(state.Key) []byte) error {
	if len(value) == 0 {
		offersTable.addDeletion(output)
		return nil
	}
	offer, err := market.ReadOffer(get, value)
	output.addIntegers(offer.Drop).addOptionalInteger(offer.Serial, offer.HasSerial).addIntegers(offer.Price).
		addOptionalInteger(uint64(offer.End), offer.End != 0).addBoolean(offer.IsVoid).endRow()
	return err
}

func addAuction(output *rows, key state.Key, value []byte, get func(state.Key) []byte) error {
	if len(value) == 0 {
		auctionsTable.addDeletion(output)
		return nil
	}
	auction, err := market.ReadAuction(get, key, value)
	output.addIntegers(auction.Seller, auction.Price).addOptionalInteger(auction.Bidder, auction.HasBid).
		addOptionalInteger(auction.Bid, auction.HasBid).addIntegers(uint64(auction.GetEnd())).addBoolean(auction.IsVoid).endRow()
	return err
}

func addDrop(output *rows, id uint64, value []byte, get func(state.Key) []byte) error {
	if len(value) == 0 {
		dropsTable.addDeletion(output)
		return nil
	}
	drop, dropErr := market.DecodeDrop(value)
	terms, termsErr := market.ReadTerms(get, id, &drop)
	minted, mintedErr := contract.DecodeCounter(get(market.MakeMintedKey(id)))
	pack, packErr := readPack(id, get)
	output.addIntegers(drop.Creator, drop.Supply, minted, drop.Price, drop.Limit, drop.RoyaltyBps).addText(drop.Status.String()).
		addIntegers(drop.StartTimeMs).addOptionalInteger(drop.EndTimeMs, drop.IsRaffle()).
		addOptionalInteger(drop.Cosigner.ID, drop.Cosigner.IsSet).addOptionalInteger(drop.Pack, drop.IsEdition).
		addText(sanitizeText(string(drop.Metadata))).addBytes(drop.Metadata).
		addOptionalJSON(terms, true).addOptionalJSON(pack, pack != nil).endRow()
	return errors.Join(dropErr, termsErr, mintedErr, packErr)
}

// readPack returns nil unless the items of drop are packs.
func readPack(drop uint64, get func(state.Key) []byte) (*market.Pack, error) {
	var values [][]byte
	for _, key := range market.ListPackKeys(drop) {
		values = append(values, get(key))
	}
	if len(values[0]) == 0 {
		return nil, nil
	}
	return market.DecodePack(values)
}
