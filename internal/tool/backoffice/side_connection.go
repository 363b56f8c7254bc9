package backoffice

import (
	"context"
	"fmt"
	"strings"
)

// sideConnection works beside the transaction of the state, because PostgreSQL runs a transaction on one core
// (journal/back-office.md).
type sideConnection struct {
	// database is restricted to the server of that transaction.
	database Database
	// connection is nil until its first use.
	connection *session
}

// sideSettings has a lock_timeout, because a wait behind a lock that waits for the transaction of the state would be a
// deadlock which PostgreSQL cannot see. The log is sequential, so that transaction's commit makes the writes durable.
var sideSettings = map[string]string{"lock_timeout": "5s", "idle_session_timeout": "0", "synchronous_commit": "off"}

// runTask calls task with the connection.
func (s *sideConnection) runTask(ctx context.Context, task func(*session) error) (err error) {
	if s.connection == nil {
		if s.connection, err = s.database.withSettings(sideSettings).connect(ctx); err != nil {
			return err
		}
	}
	return task(s.connection)
}

func (s *sideConnection) closeConnection(ctx context.Context) {
	if s.connection != nil {
		s.connection.Close(ctx)
	}
}

func insertHistoryRows(ctx context.Context, connection *session, history tableRows[*historyTable]) error {
	for table, input := range history {
		if err := copyRows(ctx, connection, table.name, table.columns, input); err != nil {
			return err
		}
	}
	return nil
}

// deleteHistoryAboveProgress deletes the rows of heights whose transaction has failed. It needs the lock on the row of progress.
func deleteHistoryAboveProgress(ctx context.Context, connection *session) error {
	var script strings.Builder
	for _, table := range historyTables {
		fmt.Fprintf(&script, "DELETE FROM %s WHERE height > (SELECT height FROM progress);", table.name)
	}
	_, err := connection.Exec(ctx, script.String())
	return err
}
