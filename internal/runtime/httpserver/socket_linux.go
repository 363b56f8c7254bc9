package httpserver

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes replaces the megabytes that the kernel buffers for a client that does not read. It
// does not limit the bytes in flight, and so not the throughput.
const maxUnsentBytes = 16 << 10

// limitUnsentBytes sets maxUnsentBytes on a listener, from which its connections inherit it.
func limitUnsentBytes(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		// Without the option, net.ipv4.tcp_mem still bounds the buffers.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	})
}

// delayAcknowledgments lets the first acknowledgments of listener's connections share the packets of the
// responses. listen(2) resets the option, so it cannot be set with maxUnsentBytes.
func delayAcknowledgments(listener net.Listener) {
	// Without the option, a connection only sends more packets.
	if socket, err := listener.(syscall.Conn).SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
		})
	}
}
