//go:build !fakecrypto

package ceremony

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

var exampleOperator = protocol.OperatorInfo{Operator: "Zürich Nodes", Contact: "ops@example.com"}

func TestRegistrationSignsTheOperator(t *testing.T) {
	spec := NodeSpec{Network: "example", Role: peer.Executor, Address: "a.invalid:1", OperatorInfo: exampleOperator}
	node, err := CreateNode(t.TempDir(), spec)
	require.NoError(t, err)
	registration := readRegistration(t, node.Path, RegistrationName)
	require.Equal(t, exampleOperator, registration.OperatorInfo)
	require.NoError(t, registration.Verify(spec.Network))
	registration.Contact = "other@example.com"
	require.ErrorContains(t, registration.Verify(spec.Network), "was edited")
	registration.OperatorInfo, registration.Version = protocol.OperatorInfo{}, formatVersion
	require.ErrorContains(t, registration.Verify(spec.Network), "was edited")

	stored := readRegistration(t, storedPath, "move/registrations/consensus-a.json")
	stored.OperatorInfo = exampleOperator
	require.ErrorContains(t, stored.Verify(stored.Network), "expected version 3")

	for _, spec.Operator = range []string{"a\nb", "\x1b[2J", "a\u202eb", "\xff", " a", strings.Repeat("a", 101)} {
		_, err := CreateNode(filepath.Join(t.TempDir(), "node"), spec)
		require.ErrorContains(t, err, "printable characters")
	}
}

func TestMemberChangesOnlyItsOperator(t *testing.T) {
	node, committee := copyStoredNode(t, peer.Consensus), loadStoredEpoch(t)
	path, err := Register(node, "", "", exampleOperator, 0)
	require.NoError(t, err)
	proposal, err := MakeProposal(committee, &protocol.ChainState{}, ProposalTerms{Registrations: []Registration{readRegistration(t, path)}})
	require.NoError(t, err)
	change, err := CheckProposal(proposal, committee, &protocol.ChainState{})
	require.NoError(t, err)
	expected, _ := findMember(committee, node.Identity.NodeKey.Public())
	expected.OperatorInfo = exampleOperator
	require.Contains(t, committee.Changes().ListNextMembers(change, peer.Consensus), expected)
}
