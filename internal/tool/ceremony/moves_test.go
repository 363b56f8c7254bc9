//go:build !fakecrypto

package ceremony

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/assembly/membership"
	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// storedPath holds files that commit 198a0f1 wrote, and is never regenerated. After launch/, the registrations
// in move/ moved two of four consensus nodes into epoch 1. move-back/ has that epoch and one launch registration.
const storedPath = "testdata/format-1"

func loadStoredEpoch(t *testing.T) *protocol.Committee {
	path := filepath.Join(storedPath, "move-back")
	genesis, err := genesisfile.Load(filepath.Join(path, genesisfile.GenesisName))
	require.NoError(t, err)
	committee, err := genesisfile.LoadEpochs(path, genesis)
	require.NoError(t, err)
	return committee
}

func copyStoredNode(t *testing.T, role peer.Role) *nodedir.Directory {
	path := t.TempDir()
	require.NoError(t, os.CopyFS(path, os.DirFS(filepath.Join(storedPath, "nodes", role.String()+"-a"))))
	node, err := nodedir.Load(path)
	require.NoError(t, err)
	return node
}

func readRegistration(t *testing.T, path ...string) (registration Registration) {
	require.NoError(t, fileio.ReadJSON(filepath.Join(path...), &registration))
	return registration
}

func proposeRegistrations(t *testing.T, committee *protocol.Committee, registrations ...Registration) error {
	proposal, err := MakeProposal(committee, &protocol.ChainState{}, ProposalTerms{Registrations: registrations})
	require.NoError(t, err)
	_, err = CheckProposal(proposal, committee, &protocol.ChainState{})
	return err
}

func TestStoredFilesVerify(t *testing.T) {
	launch, err := Open(filepath.Join(storedPath, "launch"))
	require.NoError(t, err)
	_, err = launch.VerifyGenesis()
	require.NoError(t, err)
	for role := range peer.RoleCount {
		require.NoError(t, copyStoredNode(t, role).Validate())
	}
	committee, moves := loadStoredEpoch(t), readStoredMoves(t, "move")
	require.ErrorContains(t, proposeRegistrations(t, committee.Previous, moves...), "2 move, expected at most f=1")
	proposal, err := MakeProposal(committee.Previous, &protocol.ChainState{}, ProposalTerms{Registrations: moves})
	require.NoError(t, err)
	require.Equal(t, string(committee.Transition.ChangeData), string(proposal.ChangeData))
	require.True(t, membership.IsOutcomeOf(committee.Transition, proposal.ComputeID()))
	proposal.Reshares = true
	require.False(t, membership.IsOutcomeOf(committee.Transition, proposal.ComputeID()))
}

func readStoredMoves(t *testing.T, name string) []Registration {
	registrations, _, err := readRegistrations(filepath.Join(storedPath, name))
	require.NoError(t, err)
	return registrations
}

func TestSupersededRegistrationIsRefused(t *testing.T) {
	require.ErrorContains(t, proposeRegistrations(t, loadStoredEpoch(t), readStoredMoves(t, "move-back")...), "is superseded")
}

// The ID does not cover the registrations, so any node could replace them.
func TestEveryEntryNeedsItsRegistration(t *testing.T) {
	committee, moves := loadStoredEpoch(t).Previous, readStoredMoves(t, "move")
	proposal, err := MakeProposal(committee, &protocol.ChainState{}, ProposalTerms{Registrations: moves[:1]})
	require.NoError(t, err)
	require.NoError(t, checkRegistrations(proposal, committee))
	unsigned := moves[0]
	unsigned.Signature[0] ^= 1
	for _, registrations := range [][]Registration{nil, moves, moves[1:], {unsigned}} {
		proposal.Registrations, err = json.Marshal(registrations)
		require.NoError(t, err)
		require.Error(t, checkRegistrations(proposal, committee))
	}
}

func TestRegistrationMovesAMemberOnlyIntoItsEpoch(t *testing.T) {
	node, committee := copyStoredNode(t, peer.Consensus), loadStoredEpoch(t)
	signMove := func(address string, epoch uint64) Registration {
		registration, err := signRegistration(node.Identity, NodeSpec{Network: committee.Name, Role: peer.Consensus, Address: address}, epoch)
		require.NoError(t, err)
		return registration
	}
	path, err := Register(node, "new.invalid:1", "", protocol.OperatorInfo{}, 0)
	require.NoError(t, err)
	latest, firstMove := readRegistration(t, path), readRegistration(t, storedPath, "move/registrations/consensus-a.json")
	require.NoError(t, proposeRegistrations(t, committee, latest))
	require.NoError(t, proposeRegistrations(t, committee, firstMove)) // It has the current address.
	require.NoError(t, proposeRegistrations(t, committee.Previous, firstMove))
	for _, epoch := range []uint64{0, 1, 3} {
		require.ErrorContains(t, proposeRegistrations(t, committee, signMove("old.invalid:1", epoch)), "not signed for epoch 2")
	}
	require.ErrorContains(t, proposeRegistrations(t, committee, latest, signMove(firstMove.Address, 2)), "two registrations")
	require.ErrorContains(t, proposeRegistrations(t, committee.Previous, firstMove, signMove("127.0.0.1:12504", 1)), "two registrations")
	require.ErrorContains(t, proposeRegistrations(t, committee, signMove("127.0.0,1:1", 2)), "neither an IP address nor a host name")
	secondMove := readRegistration(t, storedPath, "move/registrations/consensus-b.json")
	require.ErrorContains(t, proposeRegistrations(t, committee.Previous, firstMove, secondMove), "fault bound")

	for epoch, expected := range map[uint64]string{1: "more than the node's epoch 1", 3: "needs an explicit address"} {
		_, err = Register(node, "", "", protocol.OperatorInfo{}, epoch)
		require.ErrorContains(t, err, expected)
	}
	_, err = Register(node, "127.0.0,1:1", "", protocol.OperatorInfo{}, 0)
	require.ErrorContains(t, err, "neither an IP address nor a host name")
}

func TestCreateNodeWritesNothingForAnInvalidSpec(t *testing.T) {
	executorPath := copyStoredNode(t, peer.Executor).Path
	for expected, spec := range map[string]NodeSpec{
		"neither an IP address": {Address: "127.0.0,1:1"},
		`listen="9000"`:         {Address: "a.invalid:1", Listen: "9000"},
		"different ports":       {Address: "a.invalid:1", MonitorListen: "127.0.0.1:1"},
		"has no site":           {Address: "a.invalid:1", Role: peer.Gateway, Site: "east"},
		"an earlier partner":    {Address: "127.0.0.1:12560", Role: peer.Worker, ExecutorPath: executorPath},
	} {
		path := t.TempDir()
		spec.Network = "example"
		_, err := CreateNode(path, spec)
		require.ErrorContains(t, err, expected)
		require.NoError(t, os.Remove(path)) // It fails unless the directory is empty.
	}
}
