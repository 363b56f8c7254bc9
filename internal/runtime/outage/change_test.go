package outage

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire/bitmap"
)

// changeCase describes one role. Its joining nodes have the indexes from memberCount on.
type changeCase struct {
	role                                peer.Role
	memberCount, joiningCount           int
	leaving, moving, down, catchingUp   []int
	convicted, outdated, declaredAbsent []int
	abstaining                          []int
	// historySources, if not nil, applies to every executor that it does not list.
	historySources []int
	// expected is a part of the error, or empty if the change may proceed.
	expected string
}

func (c *changeCase) makeMember(index int) protocol.Member {
	return protocol.Member{Address: fmt.Sprint("node-", index), NodeKey: makeNodeKey(peer.ID{Role: c.role, Index: index})}
}

func (c *changeCase) listKeys(indexes []int) (keys []eddsa.PublicKey) {
	for _, index := range indexes {
		keys = append(keys, c.makeMember(index).NodeKey)
	}
	return keys
}

func (c *changeCase) answerQuery(_ context.Context, member *protocol.Member) ([]byte, error) {
	isAmong := func(indexes []int) bool { return slices.Contains(c.listKeys(indexes), member.NodeKey) }
	switch {
	case isAmong(c.down):
		return nil, errors.New("connection refused")
	case isAmong(c.abstaining):
		return json.Marshal(ServingStatus{IsAbstaining: true})
	case c.historySources != nil && !isAmong(c.historySources):
		return json.Marshal(ServingStatus{HistorySources: c.historySources})
	}
	return json.Marshal(ServingStatus{IsServing: !isAmong(c.catchingUp)})
}

func (c *changeCase) makePendingChange() *PendingChange {
	var members []protocol.Member
	change := &protocol.Change{Leaving: c.listKeys(c.leaving)}
	for index := range c.memberCount + c.joiningCount {
		member := c.makeMember(index)
		if index < c.memberCount {
			members = append(members, member)
			member.Address += "-moved"
		}
		if index >= c.memberCount || slices.Contains(c.moving, index) {
			change.Entries = append(change.Entries, protocol.Entry{Role: c.role, Member: member})
		}
	}
	committee := &protocol.Committee{}
	*map[peer.Role]*[]protocol.Member{
		peer.Consensus: &committee.Consensus, peer.Executor: &committee.Executors, peer.Verifier: &committee.Verifiers,
	}[c.role] = members
	pending := &PendingChange{Committee: committee, Change: change, DeclaredAbsent: c.listKeys(c.declaredAbsent)}
	pending.Convicted[c.role], pending.Outdated[c.role] = bitmap.New(c.convicted...), bitmap.New(c.outdated...)
	return pending
}

func TestChangeWaitsForEnoughServingNodes(t *testing.T) {
	// makeReplacement replaces executor-0 of four.
	makeReplacement := func(c changeCase) changeCase {
		c.role, c.memberCount, c.leaving, c.joiningCount = peer.Executor, 4, []int{0}, 1
		return c
	}
	for name, c := range map[string]changeCase{
		"healthy role":           makeReplacement(changeCase{}),
		"joiner is not started":  makeReplacement(changeCase{down: []int{4}}),
		"leaving node is down":   makeReplacement(changeCase{down: []int{0}}),
		"other node is down":     makeReplacement(changeCase{down: []int{1}, expected: "2 of the next 4 executor nodes"}),
		"other node catches up":  makeReplacement(changeCase{catchingUp: []int{1}, expected: "waiting for [executor-1]"}),
		"other node is outdated": makeReplacement(changeCase{outdated: []int{2}, expected: "waiting for [executor-2]"}),
		"every node catches up":  makeReplacement(changeCase{catchingUp: []int{0, 1, 2, 3}, expected: "4 of the next 4"}),
		"conviction during a catch-up": makeReplacement(changeCase{
			convicted: []int{0}, catchingUp: []int{3}, expected: "waiting for [executor-3]",
		}),
		"repair beyond f":             makeReplacement(changeCase{down: []int{0, 1}}),
		"repair without its joiner":   makeReplacement(changeCase{down: []int{0, 1, 4}, expected: "[executor-1 node-4]"}),
		"repair that leaves one copy": makeReplacement(changeCase{down: []int{0, 1, 2}, expected: "3 of the next 4"}),
		"last holder is down":         makeReplacement(changeCase{down: []int{0}, historySources: []int{0}, expected: "4 of the next 4"}),
		"last holder is abandoned":    makeReplacement(changeCase{historySources: []int{0}, declaredAbsent: []int{0}}),
		"other holder remains": makeReplacement(changeCase{
			historySources: []int{0, 1}, declaredAbsent: []int{0}, expected: "[executor-2 executor-3]",
		}),
		"unchanged role":              {role: peer.Executor, memberCount: 4, down: []int{0, 1, 2}},
		"activation":                  {role: peer.Executor, memberCount: 4, outdated: []int{0}, down: []int{0}},
		"activation during a stop":    {role: peer.Executor, memberCount: 4, outdated: []int{0}, down: []int{1}, expected: "2 of the next 4"},
		"growth of a small role":      {role: peer.Executor, memberCount: 1, joiningCount: 1},
		"growth without its joiner":   {role: peer.Executor, memberCount: 1, joiningCount: 1, down: []int{1}, expected: "[node-1]"},
		"smaller fault bound":         {role: peer.Verifier, memberCount: 7, leaving: []int{0}, down: []int{1, 2}, expected: "f=1"},
		"move while a node is down":   {role: peer.Consensus, memberCount: 4, moving: []int{0}, down: []int{1}, expected: "[consensus-1]"},
		"move of an unreachable node": {role: peer.Consensus, memberCount: 4, moving: []int{0}, down: []int{0}},
		"declared absent node that answers": {
			role: peer.Consensus, memberCount: 4, leaving: []int{2}, joiningCount: 1,
			catchingUp: []int{0}, declaredAbsent: []int{0}, outdated: []int{1}, expected: "[consensus-0 consensus-1]",
		},
		"move while a node abstains":      {role: peer.Consensus, memberCount: 4, moving: []int{0}, abstaining: []int{1}, expected: "[consensus-1]"},
		"move while a node fetches seals": {role: peer.Consensus, memberCount: 4, moving: []int{0}, catchingUp: []int{1}},
		"replacement of an abstainer":     {role: peer.Consensus, memberCount: 4, leaving: []int{0}, joiningCount: 1, abstaining: []int{0}},
		"consensus joiner":                {role: peer.Consensus, memberCount: 4, leaving: []int{0}, joiningCount: 1, down: []int{1}},
	} {
		t.Run(name, func(t *testing.T) {
			monitor := &Monitor{config: Config{QueryServing: c.answerQuery}}
			err := monitor.CheckChange(t.Context(), c.makePendingChange())
			if c.expected == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, c.expected)
			}
		})
	}
}
