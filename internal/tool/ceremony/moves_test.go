//go:build !fakecrypto

package ceremony

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/fileio"
	"github.com/remint/remint/internal/runtime/nodedir"
)

// storedPath holds files that commit 198a0f1 wrote, and is never regenerated. After launch/, the proposal
// move/ moved two of four consensus nodes into epoch 1. move-back/ has the launch registration of one.
const storedPath = "testdata/format-1"

func openStoredProposal(t *testing.T, name string) *Proposal {
	proposal, err := OpenProposal(filepath.Join(storedPath, name))
	require.NoError(t, err)
	return proposal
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
	shared := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(shared, registrationsName), 0o700))
	for index, registration := range registrations {
		require.NoError(t, fileio.WriteJSON(filepath.Join(shared, registrationsName, fmt.Sprint(index)), registration, 0o600))
	}
	_, err := Propose(shared, committee, ProposalTerms{})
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
	move := openStoredProposal(t, "move")
	require.ErrorContains(t, move.ApprovalErr, "2 move, expected at most f=1")
	require.NoError(t, move.Join(copyStoredNode(t, peer.Consensus), ""))
	changeData, err := move.EncodeChange()
	if expected := openStoredProposal(t, "move-back").Committee.Transition.ChangeData; err != nil || string(changeData) != string(expected) {
		t.Errorf("EncodeChange = %s, %v, expected %s", changeData, err, expected)
	}
}

func TestApproveRefusesASupersededRegistration(t *testing.T) {
	node := copyStoredNode(t, peer.Consensus)
	require.ErrorContains(t, openStoredProposal(t, "move-back").Approve(node), "is superseded")
	if changes := node.ListChanges(); len(changes) > 0 {
		t.Errorf("the node stores %d changes, expected none", len(changes))
	}
}

func TestRegistrationMovesAMemberOnlyIntoItsEpoch(t *testing.T) {
	node, committee := copyStoredNode(t, peer.Consensus), openStoredProposal(t, "move-back").Committee
	signMove := func(address string, epoch uint64) Registration {
		registration, err := signRegistration(node.Identity, NodeSpec{Network: committee.Name, Role: peer.Consensus, Address: address}, epoch)
		require.NoError(t, err)
		return registration
	}
	path, err := Register(node, "new.invalid:1", "", 0)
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
		_, err = Register(node, "", "", epoch)
		require.ErrorContains(t, err, expected)
	}
	_, err = Register(node, "127.0.0,1:1", "", 0)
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
