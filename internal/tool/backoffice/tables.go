package backoffice

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
)

// stateTable describes a table of schema.sql whose rows follow from the state.
type stateTable struct {
	name string
	// The first of valueColumns is never NULL, except in a change that deletes the row.
	keyColumns, valueColumns []string
}

func newStateTable(name, keyColumns, valueColumns string) *stateTable {
	return &stateTable{name, strings.Fields(keyColumns), strings.Fields(valueColumns)}
}

var (
	recordsTable  = newStateTable("records", "key", "value account")
	accountsTable = newStateTable("accounts", "account", "balance public_key height")
	holdsTable    = newStateTable("holds", "account", "amount")
	dropsTable    = newStateTable("drops", "drop_id", `creator supply minted price account_limit royalty_bps status start_time_ms
		raffle_end_time_ms cosigner edition_of metadata metadata_bytes terms pack`)
	itemsTable    = newStateTable("items", "drop_id serial", "height owner lock")
	listingsTable = newStateTable("stored_listings", "drop_id serial", "seller price end_time_ms")
	offersTable   = newStateTable("stored_offers", "buyer offer", "drop_id serial price end_time_ms is_void")
	auctionsTable = newStateTable("stored_auctions", "drop_id serial", "seller price bidder bid end_time_ms is_void")
	entriesTable  = newStateTable("raffle_entries", "drop_id entry", "account status")
	openingsTable = newStateTable("pack_openings", "drop_id opening", "account serial open_height is_delivered")

	stateTables = []*stateTable{
		recordsTable, accountsTable, holdsTable, dropsTable, itemsTable, listingsTable, offersTable, auctionsTable, entriesTable, openingsTable,
	}
)

// deleteAllRows uses no TRUNCATE, which would also empty tables for the transactions that have begun earlier.
func deleteAllRows(ctx context.Context, connection *session, tables ...*stateTable) error {
	for _, table := range tables {
		if _, err := connection.Exec(withBulkTimeout(ctx), "DELETE FROM "+table.name); err != nil {
			return err
		}
	}
	return nil
}

// historyTable is a table of schema.sql to which each height only adds rows.
type historyTable struct{ name, columns string }

var (
	eventsTable = &historyTable{"stored_events", `height, position, time_ms, transaction_id, step, account, nonce, sponsor, fee, op, code,
		drop_id, serial, allocated, reference, fields`}
	salesTable = &historyTable{"stored_sales", `height, position, time_ms, op, drop_id, serial, buyer, seller, price, proceeds, creator,
		royalty, royalty_shares, marketplace, marketplace_fee`}
	escrowsTable  = &historyTable{"stored_escrows", "height, position, is_refund, account, amount"}
	contentsTable = &historyTable{"stored_pack_contents", "height, position, slot, pack_drop_id, opening, account, drop_id, serial"}

	historyTables = []*historyTable{eventsTable, salesTable, escrowsTable, contentsTable}
)

// tableRows holds the new rows of each table.
type tableRows[T comparable] map[T]*rows

func (t tableRows[T]) get(table T) *rows {
	if t[table] == nil {
		t[table] = new(rows)
	}
	return t[table]
}

func copyRows(ctx context.Context, connection *session, tableName, columns string, input *rows) error {
	if len(input.data) == 0 {
		return nil
	}
	ctx, cancel := connection.withDeadline(ctx)
	defer cancel()
	_, err := connection.raw.PgConn().CopyFrom(ctx, bytes.NewReader(input.data), fmt.Sprintf("COPY %s (%s) FROM STDIN", tableName, columns))
	if err != nil {
		return fmt.Errorf("copy rows into %s: %w", tableName, err)
	}
	return nil
}

// listColumns returns the names of all columns, each with prefix.
func (t *stateTable) listColumns(prefix string) string {
	return joinNames(prefix, slices.Concat(t.keyColumns, t.valueColumns))
}

func joinNames(prefix string, names []string) string {
	return prefix + strings.Join(names, ", "+prefix)
}

// addDeletion completes a change whose key columns are in r.
func (t *stateTable) addDeletion(r *rows) {
	for range t.valueColumns {
		r.addNull()
	}
	r.endRow()
}

// createStagingTables creates the temporary tables of mergeRows.
func createStagingTables(ctx context.Context, connection *session) error {
	var script strings.Builder
	for _, table := range stateTables {
		fmt.Fprintf(&script, "CREATE TEMPORARY TABLE staged_%[1]s ON COMMIT DELETE ROWS AS SELECT %[2]s FROM remint.%[1]s WITH NO DATA;",
			table.name, table.listColumns(""))
	}
	_, err := connection.Exec(ctx, script.String())
	return err
}

// truncateStagingTables empties the temporary tables of mergeRows, and advances their relfrozenxid, which no VACUUM of another session can.
func truncateStagingTables(ctx context.Context, connection *session) error {
	names := make([]string, len(stateTables))
	for index, table := range stateTables {
		names[index] = table.name
	}
	_, err := connection.Exec(ctx, "TRUNCATE "+joinNames("staged_", names))
	return err
}

// mergeRows applies changes, which have distinct keys. It needs a transaction in which the staging table of t is empty.
func (t *stateTable) mergeRows(ctx context.Context, connection *session, changes *rows) error {
	if err := copyRows(ctx, connection, "staged_"+t.name, t.listColumns(""), changes); err != nil || len(changes.data) == 0 {
		return err
	}
	_, err := connection.Exec(ctx, fmt.Sprintf(`MERGE INTO %[1]s old USING staged_%[1]s new ON (%[2]s) = (%[3]s)
		WHEN MATCHED AND new.%[4]s IS NULL THEN DELETE
		WHEN MATCHED THEN UPDATE SET (%[5]s) = ROW (%[6]s)
		WHEN NOT MATCHED AND new.%[4]s IS NOT NULL THEN INSERT (%[7]s) VALUES (%[8]s)`,
		t.name, joinNames("old.", t.keyColumns), joinNames("new.", t.keyColumns), t.valueColumns[0],
		joinNames("", t.valueColumns), joinNames("new.", t.valueColumns), t.listColumns(""), t.listColumns("new.")))
	if err != nil {
		return fmt.Errorf("merge rows into %s: %w", t.name, err)
	}
	return nil
}
