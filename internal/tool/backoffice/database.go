package backoffice

import (
	"bytes"
	"cmp"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/runtime/backoff"
)

const (
	// A database of minSchemaVersion can be reconciled, and a writer migrates it to schemaVersion.
	minSchemaVersion, schemaVersion = 1, 2
	// minServerVersion is the first with MERGE.
	minServerVersion = 15_00_00

	// pollInterval is the time between two checks for new heights or new events.
	pollInterval, lockPollInterval = 100 * time.Millisecond, 500 * time.Millisecond
	minRetryDelay, maxRetryDelay   = 100 * time.Millisecond, 5 * time.Second
)

//go:embed schema.sql
var schemaSQL string

// permanentError is a failure that no retry can repair.
type permanentError struct{ error }

func (e permanentError) Unwrap() error { return e.error }

func newPermanentError(format string, arguments ...any) error {
	return permanentError{fmt.Errorf(format, arguments...)}
}

func isPermanent(err error) bool {
	_, isMarked := errors.AsType[permanentError](err)
	_, isFork := errors.AsType[*client.ForkError](err)
	return isMarked || isFork
}

// retryUntilPermanent repeats attempt until ctx ends or it returns a permanentError.
func retryUntilPermanent(ctx context.Context, logger *slog.Logger, attempt func() error) error {
	for delay := time.Duration(0); ; {
		startTime := time.Now()
		err := attempt()
		if isPermanent(err) || ctx.Err() != nil {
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
func endFrozenSessions(ctx context.Context, connection *session) error {
	processIDs, err := pgx.CollectRows(connection.Query(ctx, `SELECT pid FROM pg_stat_activity
		WHERE (datname, application_name, state) = (current_database(), current_setting('application_name'), 'active')
		AND wait_event_type = 'Client' AND state_change < now() - current_setting('idle_session_timeout')::interval
		AND pg_has_role(usesysid, 'USAGE')`), pgx.RowTo[int])
	for _, processID := range processIDs {
		// Pgpool-II takes the end of a session for a shutdown of the server, unless the argument is a constant.
		if _, err := connection.Exec(ctx, fmt.Sprintf("SELECT pg_terminate_backend(%d)", processID)); err != nil {
			return err
		}
	}
	return err
}

// waitForLock takes the advisory lock with name for the life of connection.
func waitForLock(ctx context.Context, connection *session, logger *slog.Logger, name string) error {
	for attemptCount := 0; ; attemptCount++ {
		if err := endFrozenSessions(ctx, connection); err != nil {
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
func createSchema(ctx context.Context, connection *session, genesis *client.Genesis) error {
	return connection.runTransaction(ctx, func() error {
		_, err := connection.Exec(ctx, "SELECT pg_advisory_xact_lock(hashtextextended('remint schema', 0)); SET LOCAL search_path = remint")
		if err != nil {
			return err
		}
		var version int
		var encoding string
		var hasSchema bool
		err = connection.QueryRow(ctx, `SELECT current_setting('server_version_num')::integer, current_setting('server_encoding'),
			EXISTS (SELECT FROM pg_tables WHERE schemaname = 'remint' AND tablename = 'progress')`).Scan(&version, &encoding, &hasSchema)
		if err != nil || hasSchema {
			return err
		}
		if version < minServerVersion || encoding != "UTF8" {
			return fmt.Errorf("the database has server_version_num=%d and encoding %s, expected at least %d and UTF8", version, encoding, minServerVersion)
		}
		if _, err := connection.Exec(ctx, schemaSQL+schema2SQL); err != nil {
			return fmt.Errorf("create the schema remint: %w", err)
		}
		genesisResult := genesis.MakeGenesisResult()
		resultID := genesisResult.ComputeID()
		_, err = connection.Exec(ctx, "INSERT INTO progress (schema_version, genesis_hash, result_id) VALUES ($1, $2, $3)",
			schemaVersion, genesis.GenesisHash[:], resultID[:])
		return err
	})
}

// progress is the row of the table with that name.
type progress struct {
	SchemaVersion                                           int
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
func checkPrimaryKeys(ctx context.Context, connection *session) error {
	var names []string
	err := connection.QueryRow(ctx, `SELECT array_agg(name) FROM unnest($1::text[]) name
		WHERE NOT EXISTS (SELECT FROM pg_index WHERE indrelid = to_regclass('remint.' || name) AND indisprimary)`, tableNames).Scan(&names)
	if err == nil && len(names) > 0 {
		return fmt.Errorf("the tables %v have no primary key, as when a restore is incomplete", names)
	}
	return err
}

// readProgress returns a permanentError unless the database has a supported schema version and the network of genesis. It also
// calls checkPrimaryKeys.
func readProgress(ctx context.Context, connection *session, genesis *client.Genesis) (progress, error) {
	var version int
	var genesisHash []byte
	err := connection.QueryRow(ctx, "SELECT schema_version, genesis_hash FROM remint.progress").Scan(&version, &genesisHash)
	switch {
	case hasErrorCode(err, undefinedTableCode):
		return progress{}, fmt.Errorf("the database has no index, which remint index creates when it starts: %w", err)
	case err != nil:
		return progress{}, fmt.Errorf("read the table remint.progress: %w", err)
	case version < minSchemaVersion || version > schemaVersion:
		return progress{}, newPermanentError("the database has schema_version=%d, but this binary supports only %d to %d", version, minSchemaVersion, schemaVersion)
	case !bytes.Equal(genesisHash, genesis.GenesisHash[:]):
		return progress{}, newPermanentError("the database indexes another network: its genesis hash is %x, expected %s", genesisHash, genesis.GenesisHash)
	}
	if err := checkPrimaryKeys(ctx, connection); err != nil {
		return progress{}, err
	}
	return pgx.CollectOneRow(connection.Query(ctx, `SELECT schema_version, height, time_ms, epoch_end_height, base_height, ready_height,
		result_id, snapshot_key, is_ready, has_been_ready FROM remint.progress`), pgx.RowToStructByName[progress])
}

// isAt reports whether p and other describe the same contents of the tables.
func (p *progress) isAt(other *progress) bool {
	return p.SchemaVersion == other.SchemaVersion && p.Height == other.Height && p.BaseHeight == other.BaseHeight && bytes.Equal(p.ResultID, other.ResultID) &&
		bytes.Equal(p.SnapshotKey, other.SnapshotKey) && (p.SnapshotKey == nil) == (other.SnapshotKey == nil)
}
