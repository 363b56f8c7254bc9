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

// deferAcceptSeconds is how long the kernel withholds a connection that has sent nothing.
const deferAcceptSeconds = 1

// setHandshakeOptions makes listener accept a connection together with its ClientHello, and lets the first
// acknowledgments share the packets of the responses. listen(2) resets TCP_QUICKACK, so it cannot be set
// with maxUnsentBytes.
func setHandshakeOptions(listener net.Listener) {
	// Without the options, a connection only costs more packets and wake-ups.
	if socket, err := listener.(syscall.Conn).SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, deferAcceptSeconds)
		})
	}
}
