//go:build !fakecrypto

package membership

import (
	"encoding/json"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/outage"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
)

// The network has 7 consensus nodes, so f is 2. The machine with joinerIndex has a node that is not a member.
const memberCount, joinerIndex = 7, 7

type machine struct {
	isEnding bool
	*simulation.Node
	directory *nodedir.Directory
	agent     *Agent
	// renewedBudget is the latest argument of RoleState.RenewDraws.
	renewedBudget int
}

// fixture runs the Agents of one epoch on a lossy network.
type fixture struct {
	*testing.T
	*simulation.World
	committee  *protocol.Committee
	processIDs ProcessIDs
	joiner     protocol.Member
	machines   []*machine
	executors  []*machine
	// canRequestCopies is false unless a test lets the machines use the executors' copies.
	canRequestCopies bool
	decidedID        protocol.Hash
	// alterUpdate may modify the update from the machine with index sender, and returns false to drop it.
	alterUpdate func(sender, recipient int, message *update) bool
	// membersErr is the result of each RoleState.CheckChange.
	membersErr error
	// wrapEnv, if not nil, applies to each process that starts.
	wrapEnv func(node.Env) node.Env
}

// machineEnv routes the ID to which an Agent binds the joining node, and applies alterUpdate.
type machineEnv struct {
	node.Env
	fixture *fixture
}

func (e machineEnv) Send(message node.Message, recipients ...peer.ID) {
	if recipients[0].Role == peer.Executor {
		if _, isRequest := message.(*copyRequest); !isRequest || e.fixture.canRequestCopies {
			e.Env.Send(message, recipients...)
		}
		return
	}
	recipient := peer.ID{Role: peer.Consensus, Index: min(recipients[0].Index, joinerIndex)}
	if e.fixture.alterUpdate(e.Self().Index, recipient.Index, message.(*update)) {
		e.Env.Send(message, recipient)
	}
}

func newFixture(t *testing.T, seed uint64) *fixture {
	size := devkeys.Size{Clusters: 1, ClusterSize: 4, Consensus: memberCount, Executors: 4, Verifiers: 4}
	genesis, identities := devkeys.Deal(protocol.Hash{}, size)
	otherGenesis, otherIdentities := devkeys.Deal(protocol.Hash{1}, size)
	committee, err := protocol.NewCommittee(genesis)
	require.NoError(t, err)
	network := simulation.Network{Delay: 40 * time.Millisecond, Jitter: 20 * time.Millisecond, LossRate: 0.1, DuplicationRate: 0.05, ReorderRate: 0.05}
	f := &fixture{
		T: t, World: simulation.NewWorld(seed, simulation.Options{Network: network}), committee: committee, joiner: otherGenesis.Consensus[0],
		alterUpdate: func(int, int, *update) bool { return true },
	}
	for role := range peer.Gateway {
		f.processIDs[role] = committee.ListIDs(role)
	}
	for _, id := range f.processIDs[peer.Consensus] {
		f.addMachine(identities[id])
	}
	joining := otherIdentities[peer.ID{Role: peer.Consensus}]
	f.joiner.ShareKey, f.joiner.Address, joining.ShareKey = nil, "joiner.invalid:1", nil
	f.addMachine(joining)
	for _, id := range f.processIDs[peer.Executor] {
		f.addExecutor(id, identities[id])
	}
	return f
}

func (f *fixture) addExecutor(id peer.ID, identity protocol.Identity) {
	m := &machine{directory: &nodedir.Directory{Path: f.TempDir(), Identity: identity, Config: nodedir.Config{Role: peer.Executor}}}
	m.Node = f.AddNode(id, func(env node.Env) error {
		if f.wrapEnv != nil {
			env = f.wrapEnv(env)
		}
		StartCopyServer(env, m.directory).EnterEpoch(f.committee, f.processIDs)
		return nil
	})
	f.executors = append(f.executors, m)
}

func (f *fixture) addMachine(identity protocol.Identity) {
	m := &machine{directory: &nodedir.Directory{Path: f.TempDir(), Identity: identity, Config: nodedir.Config{Role: peer.Consensus}}}
	require.NoError(f, m.directory.Write())
	m.Node = f.AddNode(peer.ID{Role: peer.Consensus, Index: len(f.machines)}, func(env node.Env) error {
		if f.wrapEnv != nil {
			env = f.wrapEnv(env)
		}
		m.agent = StartAgent(machineEnv{env, f}, m.directory, RoleState{
			GetChainState: func() *protocol.ChainState { return nil }, GetDecidedChangeID: func() protocol.Hash { return f.decidedID },
			CheckChange: func(*outage.PendingChange) error { return f.membersErr },
			RenewDraws:  func(number int) { m.renewedBudget = number },
			SetEnding:   func(_ *protocol.Committee, isEnding bool) { m.isEnding = isEnding },
		})
		m.agent.EnterEpoch(f.committee, f.processIDs)
		return nil
	})
	m.SetKey(identity.NodeKey.Public())
	f.machines = append(f.machines, m)
}

func (f *fixture) makeChange() protocol.Change {
	return protocol.Change{Version: protocol.Version, GenesisHash: f.committee.GenesisHash, Epoch: 1, ClusterSize: 4}
}

func makeProposal(change protocol.Change) *Proposal {
	return &Proposal{ChangeData: EncodeChange(change, nil)}
}

// makeReplacement replaces consensus-0 with the joining node.
func (f *fixture) makeReplacement() *Proposal {
	change := f.makeChange()
	change.Leaving = append(change.Leaving, f.committee.Consensus[0].NodeKey)
	change.Entries = append(change.Entries, protocol.Entry{Role: peer.Consensus, Member: f.joiner})
	return &Proposal{ChangeData: EncodeChange(change, nil), Reshares: true}
}

func (f *fixture) approveProposal(proposal *Proposal, indexes ...int) {
	for _, index := range indexes {
		require.NoError(f, f.machines[index].directory.WriteApproval(1, wire.Encode(proposal)))
	}
}

func (f *fixture) getReport(index int) (report Report) {
	require.NoError(f, json.Unmarshal(f.machines[index].agent.AnswerRequest(&Request{Report: true}), &report))
	return report
}

// listVoters returns the indexes of the machines that vote for a change.
func (f *fixture) listVoters() (indexes []int) {
	require.NoError(f, f.Err())
	for index, m := range f.machines {
		if len(m.directory.ListChanges()) > 0 {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// waitForQuorum returns the first change for which a quorum votes.
func (f *fixture) waitForQuorum(timeout time.Duration) []byte {
	for deadline := f.Now().Add(timeout); f.Now().Before(deadline); f.RunFor(tickInterval) {
		require.NoError(f, f.Err())
		voteCounts := map[string]int{}
		for _, m := range f.machines {
			for _, changeData := range m.directory.ListChanges() {
				if voteCounts[string(changeData)]++; voteCounts[string(changeData)] == f.committee.GetQuorum() {
					return changeData
				}
			}
		}
	}
	f.Fatalf("no change has a quorum after %s: %+v", timeout, f.getReport(3).Proposals)
	return nil
}

// makeNextCommittee returns the consensus nodes after changeData, without the proof of that epoch.
func (f *fixture) makeNextCommittee(changeData []byte) *protocol.Committee {
	change, err := protocol.ParseChange(changeData)
	require.NoError(f, err)
	genesis := f.committee.Genesis
	genesis.Consensus = f.committee.Changes().ListNextMembers(change, peer.Consensus)
	for index, shareKey := range change.ShareKeys {
		genesis.Consensus[index].ShareKey = shareKey
	}
	next, err := protocol.NewCommittee(&genesis)
	require.NoError(f, err)
	next.Epoch, next.Previous, next.Transition = 1, f.committee, &protocol.Transition{ChangeData: changeData}
	return next
}

// listHolders returns the indexes of the machines that have their share of next.
func (f *fixture) listHolders(next *protocol.Committee) (indexes []int) {
	for index, m := range f.machines {
		if identity, _ := m.directory.LoadIdentity(next); identity.ShareKey != nil {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// enterReplacement starts next, the epoch of makeReplacement, in new processes.
func (f *fixture) enterReplacement(next *protocol.Committee) {
	f.committee = next
	f.processIDs[peer.Consensus] = slices.Concat([]peer.ID{f.machines[joinerIndex].ID()}, f.processIDs[peer.Consensus][1:])
	for _, m := range slices.Concat(f.machines, f.executors) {
		require.NoError(f, m.directory.SaveCommittee(next))
		m.Restart()
	}
}

// restoreOldKeys restarts m with the keys that it had before any resharing, and without the files of changes.
func (f *fixture) restoreOldKeys(m *machine) {
	require.NoError(f, os.RemoveAll(m.directory.ResolvePath("changes")))
	require.NoError(f, m.directory.Write())
	m.Restart()
	f.RunFor(0)
}

// waitUntilReady returns in the first tick in which m has its share and its Agent is ready.
func (f *fixture) waitUntilReady(m *machine) {
	deadline := f.Now().Add(resharingTimeout)
	for m.agent.CheckReady() != nil || m.agent.board.shares.lacksOwnShare() {
		require.True(f, f.Now().Before(deadline), "%s lacks its share or is not ready: %v",
			m.ID(), m.agent.CheckReady())
		f.RunFor(tickInterval)
	}
	require.NoError(f, f.Err())
}
