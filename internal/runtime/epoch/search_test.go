package epoch

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

// verifierNetwork answers the queries that reach one of running at its address.
type verifierNetwork struct {
	testNode
	env     node.Env
	latest  *protocol.Committee
	running []protocol.Member
}

func (n *verifierNetwork) QueryTransition(member protocol.Member, epoch uint64, done func(*protocol.Transition)) {
	var transition *protocol.Transition
	if index := protocol.FindKey(n.running, member.NodeKey); index >= 0 && n.running[index].Address == member.Address && epoch < n.latest.Epoch {
		transition = n.latest.FindByEpoch(epoch + 1).Transition
	}
	n.env.After(10*time.Millisecond, func() { done(transition) })
}

// moveVerifier returns the epoch after committee, in which the verifier with index has a new address.
func moveVerifier(t *testing.T, committee *protocol.Committee, index int) *protocol.Committee {
	member := committee.Verifiers[index]
	member.Address = fmt.Sprintf("moved.invalid:%d", committee.Epoch+1)
	changeData, err := json.Marshal(protocol.Change{
		Version: protocol.Version, GenesisHash: committee.GenesisHash, Epoch: committee.Epoch + 1, ClusterSize: 1,
		Entries: []protocol.Entry{{Role: peer.Verifier, Member: member}},
	})
	require.NoError(t, err)
	next, err := committee.Changes().ApplyTransition(makeTransition(committee, changeData))
	require.NoError(t, err)
	return next
}

func TestLateGatewayFollowsMoreThanFVerifiersAtAnyAddress(t *testing.T) {
	largeGenesis, _ := devkeys.Deal(protocol.Hash{}, devkeys.Size{Clusters: 1, ClusterSize: 1, Consensus: 1, Executors: 1, Verifiers: 4})
	for index := range largeGenesis.Verifiers {
		largeGenesis.Verifiers[index].Address = fmt.Sprintf("first.invalid:%d", index+1)
	}
	first, err := protocol.NewCommittee(largeGenesis)
	require.NoError(t, err)
	unmoved := endEpoch(t, endEpoch(t, first))
	moved := moveVerifier(t, moveVerifier(t, endEpoch(t, first), 1), 1)
	for name, test := range map[string]struct {
		latest, expected *protocol.Committee
		runningCount     int
	}{
		"no move":             {unmoved, unmoved, 2},
		"moves in later ones": {moved, moved, 2},
		"only f verifiers":    {moved, first, 1},
	} {
		world, host := simulation.NewWorld(1, simulation.Options{}), &verifierNetwork{latest: test.latest, running: test.latest.Verifiers[:test.runningCount]}
		world.AddNode(peer.ID{Role: peer.Gateway}, func(env node.Env) error {
			host.env, host.Supervisor = env, NewSupervisor(env, Config{
				Committee: first, Host: host, StartRole: func(node.Env, *protocol.Committee, protocol.Identity) error { return nil },
			})
			return host.Start()
		})
		world.RunFor(5 * time.Minute)
		require.NoError(t, world.Err())
		require.Equal(t, test.expected.Epoch, host.Committee.Epoch, name)
	}
}
