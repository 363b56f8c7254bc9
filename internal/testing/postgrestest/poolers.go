//go:build linux

package postgrestest

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"
)

// newPooler skips the test unless the program at path is installed.
func (s *Server) newPooler(path string) *Server {
	if _, err := os.Stat(path); err != nil {
		s.t.Skipf("the test needs %s", path)
	}
	return newServer(s.t, nil)
}

func (s *Server) writeFile(name, format string, arguments ...any) {
	require.NoError(s.t, os.WriteFile(filepath.Join(s.directory, name), fmt.Appendf(nil, format, arguments...), 0o644)) //nolint:gosec // The user postgres reads it.
}

// StartPgBouncer returns a running PgBouncer in front of s, with poolMode such as "session".
func (s *Server) StartPgBouncer(poolMode string) *Server {
	const path = "/usr/sbin/pgbouncer"
	pooler := s.newPooler(path)
	pooler.writeFile("users.txt", `"postgres" ""`+"\n")
	pooler.writeFile("pgbouncer.ini", `[databases]
postgres = host=%s port=5432
[pgbouncer]
listen_port = 5432
unix_socket_dir = %s
auth_type = trust
auth_file = users.txt
pool_mode = %s
`, s.directory, pooler.directory, poolMode)
	pooler.startProcess(path, "pgbouncer.ini")
	return pooler
}

// StartPgpool returns a running Pgpool-II that sends every query that it can balance to standby, also after a write, and the others to s.
func (s *Server) StartPgpool(standby *Server) *Server {
	const path = "/usr/sbin/pgpool"
	pooler := s.newPooler(path)
	pooler.writeFile("pcp.conf", "")
	pooler.writeFile("pgpool.conf", `backend_clustering_mode = 'streaming_replication'
disable_load_balance_on_write = 'off'
listen_addresses = ''
port = 5432
pcp_listen_addresses = ''
socket_dir = '%[1]s'
unix_socket_directories = '%[1]s'
pcp_socket_dir = '%[1]s'
logdir = '%[1]s'
pid_file_name = '%[1]s/pid'
pool_passwd = ''
backend_hostname0 = '%[2]s'
backend_port0 = 5432
backend_weight0 = 0
backend_hostname1 = '%[3]s'
backend_port1 = 5432
backend_weight1 = 1
sr_check_user = 'postgres'
num_init_children = 16
`, pooler.directory, s.directory, standby.directory)
	pooler.startProcess(path, "-n", "-f", filepath.Join(pooler.directory, "pgpool.conf"), "-F", filepath.Join(pooler.directory, "pcp.conf"))
	return pooler
}
