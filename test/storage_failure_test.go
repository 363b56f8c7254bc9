//go:build linux

package test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// requireFailure requires that p, the process of the node with name, exits with status 1 and that its
// last log line contains cause.
func (n *network) requireFailure(p *process, name, cause string) {
	n.Helper()
	code, log := p.waitForExit(n.T), bytes.TrimSpace(readFile(n.T, n.getLogPath(name)))
	if lastLine := log[bytes.LastIndexByte(log, '\n')+1:]; code != 1 || !bytes.Contains(lastLine, []byte(cause)) {
		n.Errorf("%s has exit code %d and the last log line %q, expected 1 and %q", name, code, lastLine, cause)
	}
}

func TestStartOnFullOrCorruptDisk(t *testing.T) {
	n := startLoadedNetwork(t)
	n.checkPromises()
	n.killNodes("consensus-0", "gateway-0")

	command := newCommand(context.Background(), "node", "--dir", n.getPath("nodes", "consensus-0"))
	command.Path, command.Args = "/bin/sh", slices.Concat([]string{"sh", "-c", `ulimit -f 0 && exec "$@"`, "sh"}, command.Args)
	n.requireFailure(startProcess(t, command, n.getLogPath("consensus-0")), "consensus-0", "file too large")

	// This restart flushes the sealed blocks from the write-ahead log to a blob file.
	n.startNodes("consensus-0", "gateway-0")
	n.waitUntilReady("consensus-0", "gateway-0")
	paths, err := filepath.Glob(filepath.Join(n.getDataPath("gateway-0"), "archive", "format-*", "*.blob"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("the archive has no blob file: error=%v", err)
	}
	n.killNodes("gateway-0")
	for _, path := range paths {
		content := readFile(t, path)
		clear(content[:len(content)/2])
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	n.startNodes("gateway-0")
	gateway := n.running["gateway-0"]
	delete(n.running, "gateway-0")
	n.waitUntil("gateway-0 reads the corrupt file and exits", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 10*pollInterval)
		defer cancel()
		_, _ = tryCommand(ctx, "export", "--dir", n.directory, "--gateway", n.Gateways[0])
		return gateway.hasExited()
	})
	n.requireFailure(gateway, "gateway-0", "checksum mismatch")
}
