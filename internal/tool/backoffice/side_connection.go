package backoffice

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
)

// sideConnection works beside the transaction of the state, because PostgreSQL runs a transaction on one core
// (journal/back-office.md).
type sideConnection struct {
	database Database
	// connection is nil until its first use.
	connection *pgx.Conn
}

// runTask calls task with the connection. The log is sequential, so the caller's later commit makes its writes durable.
func (s *sideConnection) runTask(ctx context.Context, task func(*pgx.Conn) error) (err error) {
	if s.connection == nil {
		config := s.database.config.Copy()
		// A wait behind a lock that waits for the caller's transaction would be a deadlock which PostgreSQL cannot see.
		config.RuntimeParams["lock_timeout"] = "5s"
		config.RuntimeParams["idle_session_timeout"], config.RuntimeParams["synchronous_commit"] = "0", "off"
		if s.connection, err = pgx.ConnectConfig(ctx, config); err != nil {
			return err
		}
	}
	return task(s.connection)
}

func (s *sideConnection) closeConnection(ctx context.Context) {
	if s.connection != nil {
		_ = s.connection.Close(ctx)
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
