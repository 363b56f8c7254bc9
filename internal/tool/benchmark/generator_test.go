package benchmark

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/tool/devnet"
)

func TestPlayersPreferTheGatewaysAndFollowersOfTheirSite(t *testing.T) {
	manifest := &devnet.Manifest{Gateways: []string{"g0", "g1"}, Followers: []string{"f0", "f1"}, Nodes: []devnet.NodeEntry{
		{Name: "gateway-0", Role: peer.Gateway, Host: "a"}, {Name: "gateway-1", Role: peer.Gateway, Host: "b"},
		{Name: "gateway-2", Role: peer.Gateway, Host: "a"}, {Name: "gateway-3", Role: peer.Gateway, Host: "b"},
	}}
	config := &Config{Hosts: []devnet.Host{{Address: "a", Site: "east"}, {Address: "b", Site: "west"}}}
	generators, err := listGenerators(config, manifest)
	require.NoError(t, err)
	require.Equal(t, []string{"--gateway=g1", "--gateway=g0", "--prefer=1"}, generators[1].gatewayFlags)
	require.Equal(t, []string{"--gateway=g1", "--gateway=f1", "--gateway=g0", "--gateway=f0", "--prefer=2"}, generators[1].playerFlags)
}
