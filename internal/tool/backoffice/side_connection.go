package backoffice

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
)

// historyWriter inserts rows of the history tables on its own connection, because PostgreSQL runs a transaction on
// one core (journal/back-office.md).
type historyWriter struct {
	database Database
	// connection is nil until its first use.
	connection *pgx.Conn
}

// insertRows returns once all of history is committed. The log is sequential, so the caller's later commit makes it durable.
func (h *historyWriter) insertRows(ctx context.Context, history tableRows[*historyTable]) (err error) {
	if h.connection == nil {
		config := h.database.config.Copy()
		// A wait behind a lock that waits for the caller's transaction would be a deadlock which PostgreSQL cannot see.
		config.RuntimeParams["lock_timeout"] = "5s"
		config.RuntimeParams["idle_session_timeout"], config.RuntimeParams["synchronous_commit"] = "0", "off"
		if h.connection, err = pgx.ConnectConfig(ctx, config); err != nil {
			return err
		}
	}
	return insertHistoryRows(ctx, h.connection, history)
}

func (h *historyWriter) closeConnection(ctx context.Context) {
	if h.connection != nil {
		_ = h.connection.Close(ctx)
	}
}

func insertHistoryRows(ctx context.Context, connection *pgx.Conn, history tableRows[*historyTable]) error {
	for table, input := range history {
		if err := copyRows(ctx, connection, table.name, table.columns, input); err != nil {
			return err
		}
	}
	return nil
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
