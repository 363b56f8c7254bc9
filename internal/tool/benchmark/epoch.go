package benchmark

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"time"

	"github.com/remint/remint/internal/assembly/membership"
	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/tool/devnet"
	"github.com/remint/remint/internal/tool/load"
)

const (
	membershipPollInterval = time.Second
	// changeTimeout bounds a change, from its proposal.
	changeTimeout = 2 * time.Minute
)

// membershipSample is the output of `remint membership show --json`, with its time since the proposal.
type membershipSample struct {
	Time      time.Duration      `json:"time_ns"`
	Epoch     uint64             `json:"epoch"`
	Proposals []membership.Tally `json:"proposals"`
}

func (p *period) getProposalTime() time.Time { return p.startTime.Add(p.Duration / 3) }

func (c *Config) runMembership(ctx context.Context, directory string, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, c.Start.Executable, slices.Concat([]string{"membership"}, arguments, []string{"--dir=" + directory})...)
	output, err := command.CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %s", command, err, output)
	}
	return output, nil
}

// pollMembership returns the samples from directory up to the first that satisfies isDone. It repeats a
// command that fails, as one can at the epoch boundary.
func (c *Config) pollMembership(ctx context.Context, p *period, directory string, isDone func(*membershipSample) bool) (samples []membershipSample, err error) {
	ctx, cancel := context.WithDeadline(ctx, p.getProposalTime().Add(changeTimeout))
	defer cancel()
	for {
		var sample membershipSample
		output, err := c.runMembership(ctx, directory, "show", "--json")
		if err == nil && json.Unmarshal(output, &sample) == nil {
			sample.Time = time.Since(p.getProposalTime())
			if samples = append(samples, sample); isDone(&sample) {
				return samples, nil
			}
		}
		if load.SleepUntil(ctx, time.Now().Add(membershipPollInterval)) != nil {
			return samples, fmt.Errorf("wait for the change of %s: %w", p.name, errors.Join(ctx.Err(), err))
		}
	}
}

// runOperator acts for the operator of the consensus node with name. It only logs a failure, so that the
// machine's nodes keep running. recordChange fails if the change does.
func (c *Config) runOperator(ctx context.Context, p *period, name string, isProposer bool) error {
	err := c.approveChange(ctx, p, devnet.GetNodePath(c.Directory, name), isProposer)
	if err != nil {
		_, err = fmt.Fprintf(c.Log, "%s did not approve: %v\n", name, err)
	}
	return err
}

// approveChange proposes a resharing for the node in directory, or approves the one that reaches that node.
func (c *Config) approveChange(ctx context.Context, p *period, directory string, isProposer bool) error {
	epoch, err := c.waitForProposalTime(ctx, p, directory)
	if err != nil {
		return err
	} else if isProposer {
		_, err := c.runMembership(ctx, directory, "propose", "--reshare")
		return err
	}
	samples, err := c.pollMembership(ctx, p, directory, func(s *membershipSample) bool { return len(s.Proposals) > 0 || s.Epoch > epoch })
	if err != nil || samples[len(samples)-1].Epoch > epoch {
		return err
	}
	_, err = c.runMembership(ctx, directory, "approve", "--proposal="+samples[len(samples)-1].Proposals[0].ID.String())
	return err
}

// waitForProposalTime returns the epoch that directory shows at the start of p.
func (c *Config) waitForProposalTime(ctx context.Context, p *period, directory string) (epoch uint64, err error) {
	if err := load.SleepUntil(ctx, p.warmupTime.Add(-setupTime)); err != nil {
		return 0, err
	}
	samples, err := c.pollMembership(ctx, p, directory, func(*membershipSample) bool { return true })
	if err != nil {
		return 0, err
	}
	return samples[0].Epoch, load.SleepUntil(ctx, p.getProposalTime())
}

// recordChange writes the progress of the change of p, until the gateways prove the next epoch.
func (c *Config) recordChange(ctx context.Context, p *period) error {
	epoch, err := c.waitForProposalTime(ctx, p, c.Directory)
	if err != nil {
		return err
	}
	samples, err := c.pollMembership(ctx, p, c.Directory, func(s *membershipSample) bool { return s.Epoch > epoch })
	return errors.Join(err, fileio.WriteJSON(c.getResultPath("%s-change.json", p.name), samples, 0o644))
}
