package transport

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol/peer"
)

func TestGatewayTakesLargeMessagesFromUpstreamsButNotFromFollowers(t *testing.T) {
	upstreamID, upstreamConfig := peer.ID{Role: peer.Gateway, Index: 1}, makeGatewayConfig(nil, 0)
	upstreamConfig.Listener, upstreamConfig.AllowAnonymous = openListener(t, "127.0.0.1:0"), true
	upstream := startNode(t, upstreamConfig)
	follower := startNode(t, makeGatewayConfig([]Peer{{ID: upstreamID, Address: upstreamConfig.Listener.Addr().String(), Key: upstream.publicKey}}, 1))
	large := strings.Repeat("x", maxFollowerMessageBytes)
	follower.sendText(bulkSpec, large, upstreamID)
	follower.sendText(bulkSpec, "request", upstreamID)
	followerID := upstream.expectText(t, "request")
	require.Equal(t, 1, upstream.countDrops(dropTooLarge))

	upstream.sendText(bulkSpec, large, followerID)
	require.Equal(t, upstreamID, follower.expectText(t, large))
}
