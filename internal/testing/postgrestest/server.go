//go:build linux

// Package postgrestest runs a private PostgreSQL server for a test.
package postgrestest

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
)

// waitTimeout is far above any expected duration, so it detects only a stall.
const waitTimeout, pollInterval = 90 * time.Second, 10 * time.Millisecond

// startingUpCode is the SQLSTATE with which a server in recovery refuses a connection.
const startingUpCode = "57P03"

const logName, maxPrintedLogBytes = "server.log", 4 << 10

var binaryDirectory = flag.String("postgres", "", "the `DIRECTORY` of PostgreSQL's programs, such as /usr/lib/postgresql/15/bin")

// Server listens only on a socket in its own directory.
type Server struct {
	// URL is that of the database postgres.
	URL       string
	t         testing.TB
	directory string
	settings  []string
	// credential is that of the user postgres if the test runs as root, which PostgreSQL refuses.
	credential *syscall.Credential
	process    *exec.Cmd
}

// SkipWithoutServer skips t without the flag -postgres.
func SkipWithoutServer(t testing.TB) {
	if *binaryDirectory == "" {
		t.Skip("the test needs -postgres DIRECTORY")
	}
}

// Start returns a running server with settings such as "max_wal_size=8GB", which ends with t. It calls SkipWithoutServer.
func Start(t testing.TB, settings ...string) *Server {
	s := newServer(t, settings)
	s.RunProgram("initdb", "--pgdata=data", "--username=postgres", "--encoding=UTF8", "--no-locale", "--no-sync", "--auth=trust")
	s.Restart()
	return s
}

// StartStandby returns a running hot standby of s.
func (s *Server) StartStandby(settings ...string) *Server {
	standby := newServer(s.t, settings)
	standby.RunProgram("pg_basebackup", "--dbname="+s.URL, "--pgdata=data", "--write-recovery-conf", "--checkpoint=fast", "--no-sync")
	standby.Restart()
	return standby
}

// GetDirectory returns the directory of the server's socket, which is its host in a URL.
func (s *Server) GetDirectory() string { return s.directory }

// newServer returns a server with an empty directory.
func newServer(t testing.TB, settings []string) *Server {
	SkipWithoutServer(t)
	directory, err := os.MkdirTemp("", "remint-postgres-")
	require.NoError(t, err)
	s := &Server{URL: "postgres://postgres@/postgres?host=" + directory, t: t, directory: directory, settings: settings}
	t.Cleanup(func() {
		s.Kill()
		if log, _ := os.ReadFile(filepath.Join(directory, logName)); t.Failed() {
			t.Logf("the end of the log of %s:\n%s", s.URL, log[max(len(log)-maxPrintedLogBytes, 0):])
		}
		require.NoError(t, os.RemoveAll(directory))
	})
	if os.Getuid() == 0 {
		account, err := user.Lookup("postgres")
		require.NoError(t, err)
		userID, _ := strconv.Atoi(account.Uid)
		groupID, _ := strconv.Atoi(account.Gid)
		s.credential = &syscall.Credential{Uid: uint32(userID), Gid: uint32(groupID)}
		require.NoError(t, os.Chown(directory, userID, groupID))
	}
	return s
}

// newCommand looks for name in the directory of -postgres, unless it is an absolute path.
func (s *Server) newCommand(name string, arguments ...string) *exec.Cmd {
	if !filepath.IsAbs(name) {
		name = filepath.Join(*binaryDirectory, name)
	}
	command := exec.Command(name, arguments...)
	command.Dir, command.SysProcAttr = s.directory, &syscall.SysProcAttr{Credential: s.credential, Pdeathsig: syscall.SIGKILL}
	return command
}

// RunProgram runs one of PostgreSQL's programs in the server's directory.
func (s *Server) RunProgram(name string, arguments ...string) {
	output, err := s.newCommand(name, arguments...).CombinedOutput()
	require.NoError(s.t, err, "%s", output)
}

// Restart starts the killed server, and waits for its recovery.
func (s *Server) Restart() {
	arguments := []string{"-D", "data", "-k", s.directory, "-c", "listen_addresses=", "-c", "dynamic_shared_memory_type=mmap"}
	for _, setting := range s.settings {
		arguments = append(arguments, "-c", setting)
	}
	s.startProcess("postgres", arguments...)
}

// startProcess waits until the program answers queries. A failed test prints the end of its log.
func (s *Server) startProcess(name string, arguments ...string) {
	log, err := os.OpenFile(filepath.Join(s.directory, logName), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(s.t, err)
	defer log.Close()
	s.process = s.newCommand(name, arguments...)
	s.process.Stdout, s.process.Stderr = log, log
	require.NoError(s.t, s.process.Start())
	// A recovery first syncs about 1,000 files one by one, which on a busy disk can take longer than waitTimeout without a stall.
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
		_, err := s.tryQuery("SELECT 1")
		if err == nil {
			return
		}
		if serverError, _ := errors.AsType[*pgconn.PgError](err); serverError != nil && serverError.Code == startingUpCode {
			deadline = time.Now().Add(waitTimeout)
		}
		require.True(s.t, time.Now().Before(deadline), "timeout after %s: %s does not answer: %v", waitTimeout, name, err)
	}
}

// Kill sends SIGKILL to every process of the server, and waits until they have released its memory.
func (s *Server) Kill() {
	if s.process == nil {
		return
	}
	// Each child has its own process group. The stopped parent forks no further one, and frees no process ID.
	parentID := s.process.Process.Pid
	require.NoError(s.t, s.process.Process.Signal(syscall.SIGSTOP))
	require.Eventually(s.t, func() bool { return hasState(parentID, "T") }, waitTimeout, pollInterval)
	children, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", parentID))
	require.NoError(s.t, err)
	for child := range strings.FieldsSeq(string(children)) {
		childID, _ := strconv.Atoi(child)
		require.NoError(s.t, syscall.Kill(childID, syscall.SIGKILL))
		require.Eventually(s.t, func() bool { return hasState(childID, "Z") }, waitTimeout, pollInterval)
	}
	require.NoError(s.t, s.process.Process.Kill())
	_ = s.process.Wait() // It reports the signal.
	s.process = nil
}

func hasState(processID int, state string) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
	return strings.Contains(string(status), "\nState:\t"+state)
}

func (s *Server) tryQuery(query string, arguments ...any) ([]string, error) {
	ctx := context.Background()
	connection, err := pgx.Connect(ctx, s.URL)
	if err != nil {
		return nil, err
	}
	defer connection.Close(ctx)
	if _, err := connection.Exec(ctx, "SET search_path = remint"); err != nil {
		return nil, err
	}
	rows, _ := connection.Query(ctx, query, append([]any{pgx.QueryExecModeSimpleProtocol}, arguments...)...) // CollectRows returns the error.
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (string, error) {
		var columns []string
		for _, value := range row.RawValues() {
			columns = append(columns, string(value))
		}
		return strings.Join(columns, "|"), nil
	})
}

// Query runs query in the schema remint, and returns each row as its columns with "|" between them. NULL is empty.
func (s *Server) Query(query string, arguments ...any) []string {
	s.t.Helper()
	rows, err := s.tryQuery(query, arguments...)
	require.NoError(s.t, err, query)
	return rows
}

// WaitUntil waits until "SELECT " + condition returns true.
func (s *Server) WaitUntil(condition string, arguments ...any) {
	s.t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
		rows, err := s.tryQuery("SELECT "+condition, arguments...)
		if err == nil && len(rows) == 1 && rows[0] == "t" {
			return
		}
		require.True(s.t, time.Now().Before(deadline), "timeout after %s: %s with %v is %v, error=%v", waitTimeout, condition, arguments, rows, err)
	}
}
