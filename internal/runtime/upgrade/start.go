package upgrade

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"github.com/remint/remint/internal/protocol"
)

// ExecuteActive replaces the process with the active binary of the node directory, if that has a later version than
// this one and passes its trial. A staged binary with the same versions replaces the active one first, so staging
// repairs a node that keeps crashing. It must precede every read of the directory, whose formats may be later too.
func ExecuteActive(ctx context.Context, directory string) error {
	active := candidate{directory: directory, name: activeName}
	staged := candidate{directory: directory, name: stagedName}
	_, err := os.Stat(active.getPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	isActive := os.Args[0] == active.getPath()
	versions := protocol.Implemented
	if !isActive {
		versions, err = probeVersions(ctx, active.getPath())
		// If the node needs a binary that does not run, WaitForBinary reports it.
		if err != nil || protocol.Implemented.Covers(versions) {
			return ctx.Err()
		}
	}
	stagedVersions, _ := probeVersions(ctx, staged.getPath())
	if stagedVersions == versions && staged.refresh(ctx, time.Now()) == nil && staged.covers(versions) {
		return staged.execute()
	}
	if !isActive && active.refresh(ctx, time.Now()) == nil && active.covers(versions) {
		return active.execute()
	}
	return ctx.Err()
}

// WaitForBinary replaces the process as soon as the active or the staged binary of the node directory passes its
// trial and covers required. It returns only after a failure or the end of ctx.
func WaitForBinary(ctx context.Context, directory string, required protocol.Versions, logger *slog.Logger) error {
	candidates := []*candidate{{directory: directory, name: activeName}, {directory: directory, name: stagedName}}
	var loggedAt time.Time
	for ticks := time.Tick(pollInterval); ; {
		for _, c := range candidates {
			err := c.refresh(ctx, time.Now())
			if err != nil {
				logger.Error("the binary fails its trial", "path", c.getPath(), "error", err)
			}
			if c.covers(required) && ctx.Err() == nil {
				return c.execute()
			}
		}
		if time.Since(loggedAt) >= logInterval {
			loggedAt = time.Now()
			logger.Error("waiting for a working binary", "reason", required.CheckImplemented())
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
