package upgrade

import (
	"cmp"
	"context"
	"fmt"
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

// UnsupportedOptions describes the metric that a Switcher exports, and that the caller of WaitForBinary must export.
var UnsupportedOptions = prometheus.GaugeOpts{
	Name: "remint_rules_unsupported", Help: "1 if the node has no role because it has no binary for the network's epoch.",
}

// Switcher watches the staged binary of a running node, and executes it once it is required. Its methods
// may be called only from the loop.
type Switcher struct {
	ctx    context.Context
	env    node.Env
	onPoll func(staged protocol.Versions)

	staged candidate
	// required and prepare are the arguments of RequireVersions. prepare is nil before that call.
	required    protocol.Versions
	prepare     func() error
	isSwitching bool

	waitLog                                     rate.Sometimes
	protocolGauge, rulesGauge, unsupportedGauge prometheus.Gauge
}

// StartSwitcher polls the node directory until ctx ends, and calls onPoll with the versions of its staged
// binary, or with the zero value.
func StartSwitcher(ctx context.Context, env node.Env, directory string, onPoll func(staged protocol.Versions)) *Switcher {
	s := &Switcher{
		ctx: ctx, env: env, onPoll: onPoll, staged: candidate{directory: directory, name: stagedName},
		waitLog: rate.Sometimes{Interval: logInterval},
		protocolGauge: node.NewGauge(env, "remint_staged_peer_protocol",
			"The peer protocol of the staged binary, or 0 without one that passes its trial."),
		rulesGauge: node.NewGauge(env, "remint_staged_rules_version",
			"The highest rules version of the staged binary, or 0 without one that passes its trial."),
		unsupportedGauge: node.NewGauge(env, UnsupportedOptions.Name, UnsupportedOptions.Help),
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
	s.env.Go(func() { err = staged.refresh(s.ctx, s.env.Now()) }, func() {
		if s.isSwitching {
			return
		}
		if err != nil {
			s.env.Logger().Warn("the staged binary fails its trial", "error", err)
		} else if staged.versions != s.staged.versions && staged.file != nil {
			s.env.Logger().Info("found a staged binary", "versions", staged.versions.String())
		}
		s.staged = staged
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

func (s *Switcher) switchIfStaged() {
	if s.prepare == nil || s.isSwitching || !s.staged.covers(s.required) {
		return
	}
	s.isSwitching = true
	s.env.Logger().Info("switching to the staged binary", "peer_protocol", s.staged.versions.PeerProtocol, "rules_version", s.staged.versions.Rules)
	prepare, staged := s.prepare, s.staged
	s.env.Go(func() {
		// The next binary would not know of a SIGTERM that this one has received.
		err := cmp.Or(prepare(), s.ctx.Err())
		if err == nil {
			err = staged.execute()
		}
		s.env.Fail(fmt.Errorf("switch to the staged binary: %w", err))
	}, nil)
}
