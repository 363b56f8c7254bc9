//go:build !fakecrypto

package ceremony

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/protocol/dkg"
	"github.com/remint/remint/internal/protocol/peer"
)

func TestJoinInstallsANodeThatAlreadyHasTheGenesisFile(t *testing.T) {
	f := newFixture(t)
	member := f.nodes[peer.Executor][0]
	committee, err := f.closeRounds(dkg.Finished).Join(member)
	require.NoError(t, err)
	joiner, err := CreateNode(t.TempDir(), NodeSpec{Network: terms.Network, Role: peer.Executor, Address: "joiner.invalid:1"})
	require.NoError(t, err)
	require.NoError(t, fileio.WriteJSON(joiner.ResolvePath(genesisfile.GenesisName), committee.Genesis, 0o644))

	require.ErrorContains(t, InstallEpochs(joiner, committee, ""), "expected the accounts.bin of the launch")
	require.NoError(t, InstallEpochs(joiner, committee, member.ResolvePath(genesisfile.AccountsName)))
	require.NoError(t, InstallEpochs(joiner, committee, ""))
	joiner, err = nodedir.Load(joiner.Path)
	require.NoError(t, err)
	require.True(t, joiner.IsExpectedIn(committee))
	require.Equal(t, committee.GenesisHash, joiner.Config.GenesisHash)
	require.FileExists(t, joiner.ResolvePath(genesisfile.AccountsName))
}

func TestRepeatedJoinKeepsTheShareOfAResharing(t *testing.T) {
	f := newFixture(t)
	c, node, laterShare := f.closeRounds(dkg.Finished), f.nodes[peer.Consensus][0], bls.NewPrivateKey([32]byte{1})
	node.Identity.ShareKey = laterShare
	_, err := c.Join(node)
	require.NoError(t, err)
	node, err = nodedir.Load(node.Path)
	require.NoError(t, err)
	require.Equal(t, laterShare, node.Identity.ShareKey)
}

func TestOnlyTheFirstJoinPermitsALaunch(t *testing.T) {
	f := newFixture(t)
	c, node := f.closeRounds(dkg.Finished), f.nodes[peer.Consensus][0]
	_, err := c.Join(node)
	require.NoError(t, err)
	require.True(t, node.HasLaunchFile())
	require.NoError(t, node.RemoveLaunchFile())
	_, err = c.Join(node)
	require.NoError(t, err)
	require.False(t, node.HasLaunchFile())
}

func TestOnlyANewConsensusNodeJoinsWithALaunchFile(t *testing.T) {
	f := newFixture(t)
	member := f.nodes[peer.Consensus][0]
	committee, err := f.closeRounds(dkg.Finished).Join(member)
	require.NoError(t, err)
	joiner, err := CreateNode(t.TempDir(), NodeSpec{Network: terms.Network, Role: peer.Consensus, Address: "joiner.invalid:1"})
	require.NoError(t, err)
	require.NoError(t, InstallEpochs(joiner, committee, ""))
	require.True(t, joiner.HasLaunchFile())
	for _, node := range []*nodedir.Directory{member, joiner} {
		require.NoError(t, node.RemoveLaunchFile())
		require.NoError(t, InstallEpochs(node, committee, ""))
		require.False(t, node.HasLaunchFile())
	}
}
