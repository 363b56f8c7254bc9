//go:build byzantine

package system

import (
	"slices"

	"github.com/remint/remint/internal/assembly/roles"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus"
)

var startByzantine = roles.StartByzantine

// listBehaviors omits "spam": these nodes have unlimited cores, so it would only be a slower "mutate".
// It omits fieldMutation, which run.mutator provides from the seed.
// It omits "report-backlog", which differs from "report-idle" only if cores are scarce.
// It omits consensus.CorruptBundles, which needs the larger sites of TestCombinerSeeds, and consensus.RandomMessages, which has TestRandomLeaderSeeds.
func listBehaviors(role peer.Role) []string {
	return slices.DeleteFunc(roles.ListBehaviors(role), func(behavior string) bool {
		return slices.Contains([]string{"spam", fieldMutation, "report-backlog", consensus.CorruptBundles, consensus.RandomMessages}, behavior)
	})
}
