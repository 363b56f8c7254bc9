package transport

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Without SO_REUSEADDR, a node cannot listen on the connection's local port. The test does not listen
// there, because the connections of other programs can share that port.
func TestOutboundConnectionAllowsAddressReuse(t *testing.T) {
	outbound, err := dialAddress(t.Context(), openListener(t, "127.0.0.1:0").Addr().String(), testTimeout)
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

func TestNearConnectionHasShortRetransmissionTimeout(t *testing.T) {
	configs := makeConfigs(t, 2)
	startNode(t, configs[1])
	outbound, err := startNode(t, configs[0]).dialLane(configs[0].Peers[1], bulkLane)
	require.NoError(t, err)
	defer outbound.close()
	// A starved kernel can take longer than minDistantRoundTrip for the first segment, but not for all.
	outbound.socket.tuneLossRecovery()
	var timeoutMicroseconds int
	err = outbound.socket.controlDescriptor(func(descriptor int) (err error) {
		timeoutMicroseconds, err = unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US)
		return err
	})
	if errors.Is(err, unix.ENOPROTOOPT) {
		t.Skip("TCP_RTO_MIN_US needs Linux 6.15")
	}
	require.NoError(t, err)
	require.EqualValues(t, minRetransmissionTimeout.Microseconds(), timeoutMicroseconds)
}
