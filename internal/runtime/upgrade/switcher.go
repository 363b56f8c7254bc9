package upgrade

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	pollInterval = time.Second
	logInterval  = time.Minute
)

// Switcher watches the staged binary of a running node, and executes it once it is required. Its methods
// may be called only from the loop.
type Switcher struct {
	ctx       context.Context
	env       node.Env
	directory string
	onPoll    func(staged protocol.Versions)

	staged stagedBinary
	// required and prepare are the arguments of RequireVersions. prepare is nil before that call.
	required    protocol.Versions
	prepare     func() error
	isSwitching bool

	probeLog, waitLog                           rate.Sometimes
	protocolGauge, rulesGauge, unsupportedGauge prometheus.Gauge
}

// stagedBinary is the zero value if no binary is staged, or if it does not run.
type stagedBinary struct {
	file     fs.FileInfo
	versions protocol.Versions
}

// StartSwitcher polls the node directory until ctx ends, and calls onPoll with the versions of its staged
// binary, or with the zero value.
func StartSwitcher(ctx context.Context, env node.Env, directory string, onPoll func(staged protocol.Versions)) *Switcher {
	s := &Switcher{
		ctx: ctx, env: env, directory: directory, onPoll: onPoll,
		probeLog: rate.Sometimes{Interval: logInterval}, waitLog: rate.Sometimes{Interval: logInterval},
		protocolGauge:    node.NewGauge(env, "remint_staged_peer_protocol", "The peer protocol of the staged binary, or 0 without one that runs."),
		rulesGauge:       node.NewGauge(env, "remint_staged_rules_version", "The highest rules version of the staged binary, or 0 without one that runs."),
		unsupportedGauge: node.NewGauge(env, "remint_rules_unsupported", "1 if the node has no role because it has no binary for the network's epoch."),
	}
	env.After(0, s.pollStaged)
	return s
}

// RequireVersions replaces the process as soon as the staged binary covers required. prepare runs just
// before that, off the loop.
func (s *Switcher) RequireVersions(required protocol.Versions, prepare func() error) {
	s.required, s.prepare = required, prepare
	s.switchIfStaged()
}

func (s *Switcher) pollStaged() {
	staged := s.staged
	var err error
	s.env.Go(func() { staged, err = s.inspectStaged(staged) }, func() {
		if s.isSwitching {
			return
		}
		if s.staged = staged; err != nil {
			s.probeLog.Do(func() { s.env.Logger().Warn("the staged binary does not run", "error", err) })
		}
		s.protocolGauge.Set(float64(staged.versions.PeerProtocol))
		s.rulesGauge.Set(float64(staged.versions.Rules))
		s.onPoll(staged.versions)
		if s.switchIfStaged(); s.prepare != nil && !s.isSwitching {
			s.unsupportedGauge.Set(1)
			s.waitLog.Do(func() {
				s.env.Logger().Error("this node signs nothing until it is upgraded", "reason", s.required.CheckImplemented())
			})
		}
		s.env.After(pollInterval, s.pollStaged)
	})
}

// inspectStaged probes the staged binary, unless it is still the known one.
func (s *Switcher) inspectStaged(known stagedBinary) (stagedBinary, error) {
	path := filepath.Join(s.directory, stagedName)
	file, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return stagedBinary{}, nil
	case err != nil:
		return stagedBinary{}, err
	case known.file != nil && os.SameFile(file, known.file) && file.ModTime().Equal(known.file.ModTime()) && file.Mode() == known.file.Mode():
		return known, nil
	}
	versions, err := probeVersions(s.ctx, path)
	if err != nil {
		return stagedBinary{}, err
	}
	s.env.Logger().Info("found a staged binary", "peer_protocol", versions.PeerProtocol, "rules_version", versions.Rules)
	return stagedBinary{file, versions}, nil
}

func (s *Switcher) switchIfStaged() {
	if s.prepare == nil || s.isSwitching || !s.staged.versions.Covers(s.required) {
		return
	}
	s.isSwitching = true
	s.env.Logger().Info("switching to the staged binary", "peer_protocol", s.staged.versions.PeerProtocol, "rules_version", s.staged.versions.Rules)
	prepare := s.prepare
	s.env.Go(func() {
		// The next binary would not know of a SIGTERM that this one has received.
		err := cmp.Or(prepare(), s.ctx.Err())
		if err == nil {
			err = activateStaged(s.directory)
		}
		s.env.Fail(fmt.Errorf("switch to the staged binary: %w", err))
	}, nil)
}
