//go:build byzantine && fakecrypto

package dropday

import (
	"cmp"
	"flag"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/runtime/trace"
)

var traceDirectory = flag.String("trace-dir", "", "write a file for `remint trace` into this directory")

// enableTrace makes the nodes of config record their trace events until the test ends, if -trace-dir is set.
func enableTrace(t *testing.T, config *Config) {
	if *traceDirectory == "" {
		return
	}
	writer, err := trace.CreateWriter(*traceDirectory, "model")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, writer.Close()) })
	config.Logger = slog.New(writer.WrapHandler(cmp.Or(config.Logger, slog.New(slog.DiscardHandler)).Handler(), ""))
}
