package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Without SO_REUSEADDR, a node cannot listen on the connection's local port. The test does not listen
// there, because the connections of other programs can share that port.
func TestOutboundConnectionAllowsAddressReuse(t *testing.T) {
	configs := makeConfigs(t, 2)
	startNode(t, configs[1])
	outbound, err := startNode(t, configs[0]).dialPeer(configs[0].Peers[1], controlLane)
	require.NoError(t, err)
	defer outbound.close()
	raw, err := outbound.socket.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		if value, err := unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEADDR); value != 1 {
			t.Errorf("SO_REUSEADDR=%d with error %v, expected 1", value, err)
		}
	}))
}
