package transport

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol/peer"
)

func TestQueryIdentifiesBothSides(t *testing.T) {
	const repeatCount = 10_000
	configs := makeConfigs(t, 3)
	for index := range 2 {
		configs[index].AllowAnonymous = index == 0
		configs[index].AnswerQuery = func(sender peer.ID, request []byte) []byte {
			return bytes.Repeat(append(request, sender.String()...), repeatCount)
		}
		startNode(t, configs[index])
	}
	peers, anonymousKey := configs[0].Peers, makeKey(1000)
	for _, test := range []struct {
		key      []byte
		server   int
		expected string
	}{{configs[2].Key, 1, "from consensus-2"}, {anonymousKey, 0, "from gateway-0"}} {
		answer, err := Query(t.Context(), test.key, [32]byte{}, peers[test.server], []byte("from "))
		require.NoError(t, err)
		require.Equal(t, bytes.Repeat([]byte(test.expected), repeatCount), answer)
	}
	answer, _ := Query(t.Context(), anonymousKey, [32]byte{}, peers[1], []byte("from "))
	require.Empty(t, answer)
	_, err := Query(t.Context(), anonymousKey, [32]byte{1}, peers[0], nil)
	require.ErrorIs(t, err, errProtocolMismatch)
	_, err = Query(t.Context(), anonymousKey, [32]byte{}, Peer{Address: peers[0].Address, Key: peers[1].Key}, nil)
	require.ErrorIs(t, err, errUnexpectedKey)
}

func TestRefusedDialReportsTheMismatch(t *testing.T) {
	configs, refusingPeers := makeConfigs(t, 2), make(chan Peer)
	configs[1].ChainID[0] = 1
	configs[0].OnProtocolMismatch = func(ctx context.Context, entry Peer) {
		select {
		case refusingPeers <- entry:
		case <-ctx.Done():
		}
	}
	startNode(t, configs[1])
	startNode(t, configs[0]).Connect(configs[1].Self)
	require.Equal(t, configs[0].Peers[1], <-refusingPeers)
}

func TestVerifierAnswersTheQueryOfAGateway(t *testing.T) {
	config := makeConfigs(t, 1)[0]
	config.Self.Role, config.Peers[0].ID.Role = peer.Verifier, peer.Verifier
	config.AnswerQuery = func(sender peer.ID, _ []byte) []byte { return []byte(sender.String()) }
	startNode(t, config)
	answer, err := Query(t.Context(), makeKey(1000), [32]byte{}, config.Peers[0], nil)
	require.NoError(t, err)
	require.Equal(t, "gateway-0", string(answer))
}
