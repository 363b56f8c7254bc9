package backoffice

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
)

// historyWriter inserts the rows of the history tables on its own connections, because PostgreSQL runs a transaction on
// one core (journal/back-office.md).
type historyWriter struct {
	database Database
	// connections has one element for the table events, and one for the others. Each is nil until its first use.
	connections [2]*pgx.Conn
}

// insertRows returns once all of history is committed. The caller's later commit also makes it durable.
func (h *historyWriter) insertRows(ctx context.Context, history tableRows[*historyTable]) error {
	var group errgroup.Group
	for index, tables := range [...][]*historyTable{{eventsTable}, {salesTable, escrowsTable, contentsTable}} {
		group.Go(func() (err error) {
			for _, table := range tables {
				if err == nil && history[table] != nil {
					err = h.insertTableRows(ctx, index, table, history[table])
				}
			}
			return err
		})
	}
	return group.Wait()
}

func (h *historyWriter) insertTableRows(ctx context.Context, connectionIndex int, table *historyTable, input *rows) (err error) {
	connection := &h.connections[connectionIndex]
	if *connection == nil {
		config := h.database.config.Copy()
		// A lock that waits for the caller's transaction would be a deadlock which PostgreSQL cannot see.
		config.RuntimeParams["lock_timeout"] = "5s"
		config.RuntimeParams["idle_session_timeout"], config.RuntimeParams["synchronous_commit"] = "0", "off"
		if *connection, err = pgx.ConnectConfig(ctx, config); err != nil {
			return err
		}
	}
	return table.insertRows(ctx, *connection, input)
}

func (h *historyWriter) closeConnections(ctx context.Context) {
	for _, connection := range h.connections {
		if connection != nil {
			_ = connection.Close(ctx)
		}
	}
}

// deleteHistoryAbove deletes the rows of heights whose transaction has failed.
func deleteHistoryAbove(ctx context.Context, connection *pgx.Conn, height uint64) error {
	var script strings.Builder
	for _, table := range historyTables {
		fmt.Fprintf(&script, "DELETE FROM %s WHERE height > %d;", table.name, height)
	}
	_, err := connection.Exec(ctx, script.String())
	return err
}
