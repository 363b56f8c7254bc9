//go:build !byzantine

package system

import (
	"fmt"

	"github.com/remint/remint/internal/assembly/roles"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

func listBehaviors(peer.Role) []string { return nil }

func startByzantine(_ node.Env, _ roles.Config, behavior string) (roles.Running, error) {
	return roles.Running{}, fmt.Errorf("behavior %q needs the byzantine build tag", behavior)
}
