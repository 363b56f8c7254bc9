package launch

import (
	"context"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/assembly/roles"
	"github.com/remint/remint/internal/runtime/logqueue"
	"github.com/remint/remint/internal/runtime/node"
)

func TestNodeRunsAndExitsWithoutALogReader(t *testing.T) {
	if path := os.Getenv(childDirectoryVariable); path != "" {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		require.NoError(t, Run(ctx, writeGatewayDirectory(t, path), Options{Start: func(env node.Env, _ roles.Config) (roles.Running, error) {
			node.Repeat(env, 0, func() {
				if env.Logger().Info("running"); logqueue.Stderr.CountDroppedLines() > 0 {
					cancel()
				}
			})
			return roles.Running{}, nil
		}}))
		return
	}
	for name, isClosed := range map[string]bool{"stalled": false, "closed": true} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		t.Cleanup(cancel)
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
		if isClosed {
			require.NoError(t, reader.Close())
		}
		child := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env, child.Stderr = append(os.Environ(), childDirectoryVariable+"="+t.TempDir()), writer
		output, err := child.Output()
		require.NoError(t, err, "reader=%s, output=%s", name, output)
	}
}
