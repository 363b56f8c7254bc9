package backoffice

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	connectTimeout = 10 * time.Second
	// defaultStatementTimeout is the deadline of a statement on a bounded number of rows, and bulkTimeout that of one on a whole table.
	defaultStatementTimeout, bulkTimeout = 30 * time.Second, time.Hour

	// primaryHint makes Pgpool-II send a statement to the primary.
	primaryHint = "/*NO LOAD BALANCE*/ "
	// primaryCondition is true on a primary, and raises an error on a standby. PostgreSQL evaluates it before any row.
	primaryCondition = "(SELECT CASE WHEN pg_is_in_recovery() THEN 'the query has reached a standby, expected the primary' ELSE 'true' END::boolean)"

	// These are SQLSTATE codes.
	invalidParameterCode, undefinedTableCode, lockTimeoutCode = "22023", "42P01", "55P03"
)

// startupSettings are the only ones in the startup packet, because poolers refuse most others there.
var startupSettings = map[string]string{"application_name": "remint index", "client_encoding": "UTF8"}

// sessionSettings apply to every session. The timeouts end the session of a frozen or unreachable process, which
// releases its locks.
var sessionSettings = map[string]string{
	"search_path": "pg_temp, remint", "jit": "off", "statement_timeout": "0", "default_transaction_isolation": "read committed",
	"idle_session_timeout": "60s", "idle_in_transaction_session_timeout": "60s", "tcp_user_timeout": "60s",
	"tcp_keepalives_idle": "30", "tcp_keepalives_interval": "10",
	// Each statement looks keys up in a table that may have been empty when it was last analyzed.
	"enable_seqscan": "off", "enable_bitmapscan": "off", "enable_hashjoin": "off", "enable_mergejoin": "off",
}

// unambiguousURL has at most one @, before any /, ? or #. Otherwise a part of the password could be parsed as the host
// or the database, which errors name.
var unambiguousURL = regexp.MustCompile(`^postgres(ql)?://([^@/?#]*@)?[^@]*$`)

// Database is the address of a PostgreSQL database, with its credentials.
type Database struct {
	config           *pgx.ConnConfig
	settings         map[string]string
	statementTimeout time.Duration
	// serverID, if not empty, is that of the only server that a session may reach.
	serverID string
}

// ParseDatabaseURL returns errors that contain no part of url.
func ParseDatabaseURL(url string) (Database, error) {
	config, err := pgx.ParseConfig(url)
	if err != nil || !unambiguousURL.MatchString(url) {
		return Database{}, errors.New("the PostgreSQL URL is malformed or names an unreadable file, expected one such as " +
			"postgres://USER:PASSWORD@HOST:5432/DATABASE, with special characters percent-encoded")
	}
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, connectTimeout)
	maps.Copy(config.RuntimeParams, startupSettings)
	return Database{config: config, settings: sessionSettings, statementTimeout: defaultStatementTimeout}, nil
}

// withSettings returns d with further settings for its sessions.
func (d Database) withSettings(settings map[string]string) Database {
	d.settings = maps.Clone(d.settings)
	maps.Copy(d.settings, settings)
	return d
}

// session is a connection to the primary. Each of its statements has a deadline, whose expiry closes the connection.
// Each of its queries fails if a pooler sends it to a standby, as a write does by itself.
type session struct {
	raw *pgx.Conn
	// database is restricted to the server of this session.
	database Database
}

// dial returns a session without settings, on the first host of the URL that is a primary.
func (d Database) dial(ctx context.Context) (*session, error) {
	s, config := &session{database: d}, d.config.Copy()
	config.Tracer = s
	config.ValidateConnect = func(ctx context.Context, connection *pgconn.PgConn) error {
		results, err := connection.Exec(ctx, primaryHint+"SELECT pg_is_in_recovery(), extract(epoch FROM pg_postmaster_start_time())").ReadAll()
		if err != nil {
			return err
		}
		row := results[0].Rows[0]
		if s.database.serverID = string(row[1]); string(row[0]) != "f" {
			return errors.New("the server is a standby, expected the primary")
		}
		if d.serverID != "" && d.serverID != s.database.serverID {
			return errors.New("the server is not the one on which this process holds its lock")
		}
		return nil
	}
	var err error
	s.raw, err = pgx.ConnectConfig(ctx, config)
	return s, err
}

// connect returns a session with the settings of d. Unlike SET, set_config leaves the standbys behind Pgpool-II unchanged.
func (d Database) connect(ctx context.Context) (*session, error) {
	s, err := d.dial(ctx)
	if err != nil {
		return nil, err
	}
	var values []string
	names := slices.Sorted(maps.Keys(d.settings))
	for _, name := range names {
		values = append(values, d.settings[name])
	}
	_, err = s.Exec(ctx, "SELECT set_config(name, value, false) FROM unnest($1::text[], $2::text[]) settings (name, value)", names, values)
	if err == nil {
		// A pooled server process keeps the size with which another client has used a temporary table.
		if _, err = s.Exec(ctx, "SELECT set_config('temp_buffers', '64MB', false)"); hasErrorCode(err, invalidParameterCode) {
			err = nil
		}
	}
	if err != nil {
		s.Close(ctx)
		return nil, fmt.Errorf("apply the settings of a session: %w", err)
	}
	return s, nil
}

// withConnection calls use with a new session, which it then closes.
func (d Database) withConnection(ctx context.Context, use func(*session) error) error {
	connection, err := d.connect(ctx)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	return use(connection)
}

// checkPooling returns an error if two open connections share a server process. Such a pooler would apply the settings
// and locks of a session to its other clients.
func (d Database) checkPooling(ctx context.Context) error {
	var processIDs []int
	var connections []*session
	for range 2 {
		connection, err := d.dial(ctx)
		if err != nil {
			return err
		}
		defer connection.Close(ctx)
		connections = append(connections, connection)
	}
	for _, connection := range slices.Repeat(connections, 2) {
		var processID int
		if err := connection.QueryRow(ctx, "SELECT pg_backend_pid()", pgx.QueryExecModeSimpleProtocol).Scan(&processID); err != nil {
			return err
		}
		processIDs = append(processIDs, processID)
	}
	if processIDs[0] == processIDs[1] || !slices.Equal(processIDs[:2], processIDs[2:]) {
		return errors.New("the PostgreSQL URL names a transaction pooler, expected the server or a pooler of sessions")
	}
	return nil
}

func hasErrorCode(err error, code string) bool {
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	return isServerError && serverError.Code == code
}

// These are the keys of context values.
type (
	timeoutKey struct{}
	cancelKey  struct{}
)

// withBulkTimeout returns the context for statements on whole tables.
func withBulkTimeout(ctx context.Context) context.Context {
	return context.WithValue(ctx, timeoutKey{}, bulkTimeout)
}

func (s *session) withDeadline(ctx context.Context) (context.Context, context.CancelFunc) {
	timeout, _ := ctx.Value(timeoutKey{}).(time.Duration)
	return context.WithTimeout(ctx, cmp.Or(timeout, s.database.statementTimeout))
}

// TraceQueryStart implements pgx.QueryTracer, through which every statement but COPY gets its deadline.
func (s *session) TraceQueryStart(ctx context.Context, _ *pgx.Conn, _ pgx.TraceQueryStartData) context.Context {
	ctx, cancel := s.withDeadline(ctx)
	return context.WithValue(ctx, cancelKey{}, cancel)
}

// TraceQueryEnd implements pgx.QueryTracer.
func (*session) TraceQueryEnd(ctx context.Context, _ *pgx.Conn, _ pgx.TraceQueryEndData) {
	ctx.Value(cancelKey{}).(context.CancelFunc)()
}

func (s *session) Exec(ctx context.Context, statement string, arguments ...any) (pgconn.CommandTag, error) {
	return s.raw.Exec(ctx, primaryHint+statement, arguments...)
}

func restrictToPrimary(query string) string {
	return primaryHint + "SELECT * FROM (" + query + ") result WHERE " + primaryCondition
}

// Query returns rows that also report its error.
func (s *session) Query(ctx context.Context, query string, arguments ...any) pgx.Rows {
	result, _ := s.raw.Query(ctx, restrictToPrimary(query), arguments...)
	return result
}

func (s *session) QueryRow(ctx context.Context, query string, arguments ...any) pgx.Row {
	return s.raw.QueryRow(ctx, restrictToPrimary(query), arguments...)
}

func (s *session) runTransaction(ctx context.Context, run func() error) error {
	return pgx.BeginFunc(ctx, s.raw, func(pgx.Tx) error { return run() })
}

func (s *session) Close(ctx context.Context) {
	ctx, cancel := s.withDeadline(ctx)
	defer cancel()
	_ = s.raw.Close(ctx)
}
