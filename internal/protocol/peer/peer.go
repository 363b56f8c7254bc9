// Package peer identifies the nodes of a network by role and index.
package peer

import (
	"fmt"
	"slices"
)

// Role is the job of a node in the pipeline.
type Role uint8

// The first four roles are the members of an epoch. Gateways are anonymous, and workers are known
// only to their executor and to the verifiers that it names them to.
const (
	Collector Role = iota
	Consensus
	Executor
	Verifier
	Gateway
	Worker
	RoleCount
)

var roleNames = [RoleCount]string{"collector", "consensus", "executor", "verifier", "gateway", "worker"}

func (r Role) String() string {
	if r >= RoleCount {
		return fmt.Sprintf("role(%d)", uint8(r))
	}
	return roleNames[r]
}

// HasState reports whether nodes of r hold the ledger state.
func (r Role) HasState() bool { return r == Executor || r == Gateway }

// ParseRole returns the role whose String is name.
func ParseRole(name string) (Role, error) {
	if index := slices.Index(roleNames[:], name); index >= 0 {
		return Role(index), nil
	}
	return 0, fmt.Errorf("unknown role %q: expected one of %v", name, roleNames)
}

// MarshalText implements encoding.TextMarshaler.
func (r Role) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Role) UnmarshalText(text []byte) (err error) {
	*r, err = ParseRole(string(text))
	return err
}

// ID identifies a node. For a registered role, Index is the node's index in its epoch.
// The host and the transport use one index for all epochs, which package epoch translates.
// For a gateway, Index is assigned by the receiving node and has no meaning elsewhere.
type ID struct {
	Role  Role
	Index int
}

func (id ID) String() string { return fmt.Sprintf("%s-%d", id.Role, id.Index) }

// ListIDs returns the IDs of role with indexes 0 to count-1.
func ListIDs(role Role, count int) []ID {
	ids := make([]ID, count)
	for index := range ids {
		ids[index] = ID{Role: role, Index: index}
	}
	return ids
}

// ComputeFaultBound returns f, the largest number below a third of nodeCount.
func ComputeFaultBound(nodeCount int) int { return (nodeCount - 1) / 3 }
