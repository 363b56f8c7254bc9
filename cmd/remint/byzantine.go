//go:build byzantine

package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/remint/remint/internal/assembly/launch"
	"github.com/remint/remint/internal/assembly/roles"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// addBehaviorFlag adds the flag that makes one node misbehave.
func addBehaviorFlag(command *cobra.Command, options *launch.Options) {
	command.Flags().Func("byzantine", "the `BEHAVIOR` of this node", func(behavior string) error {
		options.Start = func(env node.Env, config roles.Config) (roles.Running, error) {
			return roles.StartByzantine(env, config, behavior)
		}
		return nil
	})
}

// addFaultFlag adds the flag that makes nodes of a network misbehave, and returns the function that
// gives each node its flags. Faulty nodes take the lowest indexes, so collectors form whole clusters.
// It counts them in faultyCounts.
func addFaultFlag(command *cobra.Command, faultyCounts *[peer.RoleCount]int) func(peer.ID) []string {
	var behaviors [peer.RoleCount][]string
	command.Flags().Func("byzantine", "make nodes misbehave: `ROLE:BEHAVIOR[@DELAY]:COUNT` (repeatable)", func(value string) error {
		parts := strings.Split(value, ":")
		if len(parts) != 3 {
			return fmt.Errorf("found %d parts, expected ROLE:BEHAVIOR:COUNT", len(parts))
		}
		role, err := peer.ParseRole(parts[0])
		if err != nil {
			return err
		}
		name, _, hasDelay := strings.Cut(parts[1], "@")
		if known := roles.ListBehaviors(role); !slices.Contains(known, name) {
			return fmt.Errorf("unknown %s behavior %q: expected one of %v", role, name, known)
		}
		if delayable := roles.ListDelayableBehaviors(role); hasDelay && !slices.Contains(delayable, name) {
			return fmt.Errorf("%s behavior %q takes no @DELAY: expected one of %v", role, name, delayable)
		}
		behavior, err := node.ScheduleBehavior(parts[1], time.Now())
		if err != nil {
			return err
		}
		count, err := strconv.ParseUint(parts[2], 10, 12)
		if err != nil {
			return fmt.Errorf("COUNT is %q, expected 0 to 4095", parts[2])
		}
		behaviors[role] = append(behaviors[role], slices.Repeat([]string{behavior}, int(count))...)
		faultyCounts[role] = len(behaviors[role])
		return nil
	})
	return func(id peer.ID) []string {
		if id.Index >= len(behaviors[id.Role]) {
			return nil
		}
		return []string{"--byzantine", behaviors[id.Role][id.Index]}
	}
}
