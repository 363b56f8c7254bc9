package backoffice

import (
	"bytes"
	"cmp"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"regexp"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/runtime/backoff"
)

const (
	schemaVersion = 1
	// minServerVersion is the first with MERGE.
	minServerVersion = 15_00_00
	// undefinedTableCode is the SQLSTATE of a missing table.
	undefinedTableCode = "42P01"

	connectTimeout = 10 * time.Second
	// pollInterval is the time between two checks for new heights or new events.
	pollInterval, lockPollInterval = 100 * time.Millisecond, 500 * time.Millisecond
	minRetryDelay, maxRetryDelay   = 100 * time.Millisecond, 5 * time.Second
)

//go:embed schema.sql
var schemaSQL string

// sessionSettings apply to every connection. The timeouts end the session of a frozen or unreachable process, which
// releases its locks.
var sessionSettings = map[string]string{
	"application_name": "remint index", "search_path": "pg_temp, remint", "client_encoding": "UTF8",
	"jit": "off", "temp_buffers": "64MB", "statement_timeout": "0", "default_transaction_isolation": "read committed",
	"idle_session_timeout": "60s", "idle_in_transaction_session_timeout": "60s", "tcp_user_timeout": "60s",
	"tcp_keepalives_idle": "30", "tcp_keepalives_interval": "10",
	// Each statement looks keys up in a table that may have been empty when it was last analyzed.
	"enable_seqscan": "off", "enable_bitmapscan": "off", "enable_hashjoin": "off", "enable_mergejoin": "off",
}

// unambiguousURL has at most one @, before any /, ? or #. Otherwise a part of the password could be parsed as the host
// or the database, which errors name.
var unambiguousURL = regexp.MustCompile(`^postgres(ql)?://([^@/?#]*@)?[^@]*$`)

// Database is the address of a PostgreSQL database, with its credentials.
type Database struct{ config *pgx.ConnConfig }

// ParseDatabaseURL returns errors that contain no part of url.
func ParseDatabaseURL(url string) (Database, error) {
	config, err := pgx.ParseConfig(url)
	if err != nil || !unambiguousURL.MatchString(url) {
		return Database{}, errors.New("the PostgreSQL URL is malformed or names an unreadable file, expected one such as " +
			"postgres://USER:PASSWORD@HOST:5432/DATABASE, with special characters percent-encoded")
	}
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, connectTimeout)
	maps.Copy(config.RuntimeParams, sessionSettings)
	return Database{config}, nil
}

// withConnection calls use with a new connection, which it then closes.
func (d Database) withConnection(ctx context.Context, use func(*pgx.Conn) error) error {
	connection, err := pgx.ConnectConfig(ctx, d.config)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	return use(connection)
}

// permanentError is a failure that no retry can repair.
type permanentError struct{ error }

func (e permanentError) Unwrap() error { return e.error }

func newPermanentError(format string, arguments ...any) error {
	return permanentError{fmt.Errorf(format, arguments...)}
}

// retryUntilPermanent repeats attempt until ctx ends or it returns a permanentError.
func retryUntilPermanent(ctx context.Context, logger *slog.Logger, attempt func() error) error {
	for delay := time.Duration(0); ; {
		startTime := time.Now()
		err := attempt()
		_, isPermanent := errors.AsType[permanentError](err)
		if _, isFork := errors.AsType[*client.ForkError](err); isPermanent || isFork || ctx.Err() != nil {
			return cmp.Or(ctx.Err(), err)
		}
		if time.Since(startTime) > maxRetryDelay {
			delay = 0
		}
		delay = backoff.DoubleDelay(delay, minRetryDelay, maxRetryDelay)
		logger.Warn("retrying after a failure", "delay", delay, "error", err)
		if err := sleep(ctx, delay); err != nil {
			return err
		}
	}
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// endFrozenSessions ends the sessions of an indexer that has stopped within a statement such as COPY, where no timeout applies.
const endFrozenSessions = `SELECT pg_terminate_backend(pid) FROM pg_stat_activity
	WHERE (datname, usename, application_name, state) = (current_database(), current_user, current_setting('application_name'), 'active')
	AND wait_event_type = 'Client' AND state_change < now() - current_setting('idle_session_timeout')::interval`

// waitForLock takes the advisory lock with name for the life of connection.
func waitForLock(ctx context.Context, connection *pgx.Conn, logger *slog.Logger, name string) error {
	for attemptCount := 0; ; attemptCount++ {
		if _, err := connection.Exec(ctx, endFrozenSessions); err != nil {
			return err
		}
		// A blocking statement would hold a snapshot, and so keep VACUUM from removing any row.
		var isLocked bool
		err := connection.QueryRow(ctx, "SELECT pg_try_advisory_lock(hashtextextended($1, 0))", "remint "+name).Scan(&isLocked)
		if err != nil || isLocked {
			return err
		}
		if attemptCount == 0 {
			logger.Info("standing by, because another process holds the lock", "lock", name)
		}
		if err := sleep(ctx, lockPollInterval); err != nil {
			return err
		}
	}
}

// createSchema creates the tables for the network of genesis, unless they exist.
func createSchema(ctx context.Context, connection *pgx.Conn, genesis *client.Genesis) error {
	return pgx.BeginFunc(ctx, connection, func(transaction pgx.Tx) error {
		_, err := transaction.Exec(ctx, "SELECT pg_advisory_xact_lock(hashtextextended('remint schema', 0)); SET LOCAL search_path = remint")
		if err != nil {
			return err
		}
		var version int
		var encoding string
		var hasSchema bool
		err = transaction.QueryRow(ctx, `SELECT current_setting('server_version_num')::integer, current_setting('server_encoding'),
			EXISTS (SELECT FROM pg_tables WHERE schemaname = 'remint' AND tablename = 'progress')`).Scan(&version, &encoding, &hasSchema)
		if err != nil || hasSchema {
			return err
		}
		if version < minServerVersion || encoding != "UTF8" {
			return fmt.Errorf("the database has server_version_num=%d and encoding %s, expected at least %d and UTF8", version, encoding, minServerVersion)
		}
		if _, err := transaction.Exec(ctx, schemaSQL); err != nil {
			return fmt.Errorf("create the schema remint: %w", err)
		}
		genesisResult := genesis.MakeGenesisResult()
		resultID := genesisResult.ComputeID()
		_, err = transaction.Exec(ctx, "INSERT INTO progress (schema_version, genesis_hash, result_id) VALUES ($1, $2, $3)",
			schemaVersion, genesis.GenesisHash[:], resultID[:])
		return err
	})
}

// progress is the row of the table with that name.
type progress struct {
	Height, TimeMs, EpochEndHeight, BaseHeight, ReadyHeight uint64
	ResultID, SnapshotKey                                   []byte
	IsReady, HasBeenReady                                   bool
}

// tableNames lists the tables of schema.sql.
var tableNames = func() (names []string) {
	for _, match := range regexp.MustCompile(`(?m)^CREATE TABLE (\w+)`).FindAllStringSubmatch(schemaSQL, -1) {
		names = append(names, match[1])
	}
	return names
}()

// checkPrimaryKeys fails during the restore of a dump, which adds each table's primary key after its rows.
func checkPrimaryKeys(ctx context.Context, connection *pgx.Conn) error {
	var names []string
	err := connection.QueryRow(ctx, `SELECT array_agg(name) FROM unnest($1::text[]) name
		WHERE NOT EXISTS (SELECT FROM pg_index WHERE indrelid = to_regclass('remint.' || name) AND indisprimary)`, tableNames).Scan(&names)
	if err == nil && len(names) > 0 {
		return fmt.Errorf("the tables %v have no primary key, as when a restore is incomplete", names)
	}
	return err
}

// readProgress returns a permanentError unless the database has this schema version and the network of genesis. It also
// calls checkPrimaryKeys.
func readProgress(ctx context.Context, connection *pgx.Conn, genesis *client.Genesis) (progress, error) {
	var version int
	var genesisHash []byte
	err := connection.QueryRow(ctx, "SELECT schema_version, genesis_hash FROM remint.progress").Scan(&version, &genesisHash)
	switch serverError, _ := errors.AsType[*pgconn.PgError](err); {
	case serverError != nil && serverError.Code == undefinedTableCode:
		return progress{}, fmt.Errorf("the database has no index, which remint index creates when it starts: %w", err)
	case err != nil:
		return progress{}, fmt.Errorf("read the table remint.progress: %w", err)
	case version != schemaVersion:
		return progress{}, newPermanentError("the database has schema_version=%d, but this binary supports only %d", version, schemaVersion)
	case !bytes.Equal(genesisHash, genesis.GenesisHash[:]):
		return progress{}, newPermanentError("the database indexes another network: its genesis hash is %x, expected %s", genesisHash, genesis.GenesisHash)
	}
	if err := checkPrimaryKeys(ctx, connection); err != nil {
		return progress{}, err
	}
	rows, _ := connection.Query(ctx, `SELECT height, time_ms, epoch_end_height, base_height, ready_height, result_id, snapshot_key,
		is_ready, has_been_ready FROM remint.progress`) // CollectOneRow returns the error.
	return pgx.CollectOneRow(rows, pgx.RowToStructByName[progress])
}

// isAt reports whether p and other describe the same contents of the tables.
func (p *progress) isAt(other *progress) bool {
	return p.Height == other.Height && p.BaseHeight == other.BaseHeight && bytes.Equal(p.ResultID, other.ResultID) &&
		bytes.Equal(p.SnapshotKey, other.SnapshotKey) && (p.SnapshotKey == nil) == (other.SnapshotKey == nil)
}
