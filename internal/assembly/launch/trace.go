package launch

import (
	"context"
	"log/slog"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/internal/runtime/trace"
)

// startTrace returns a logger that also writes trace events to a new file in traceDirectory, until ctx ends. They
// carry the name of nodeDirectory, because a gateway or a worker does not know its index.
func startTrace(ctx context.Context, group *errgroup.Group, logger *slog.Logger, traceDirectory, nodeDirectory string) (*slog.Logger, error) {
	nodeName := filepath.Base(nodeDirectory)
	writer, err := trace.CreateWriter(traceDirectory, nodeName)
	if err != nil {
		return nil, err
	}
	group.Go(func() error { return writer.Run(ctx, nodeName) })
	return slog.New(writer.WrapHandler(logger.Handler(), nodeName)), nil
}
