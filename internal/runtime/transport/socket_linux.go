package transport

import (
	"errors"
	"io"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These are the lowest values that every build of Linux accepts.
const minRetransmissionTimeout, maxRetransmissionTimeout = 20 * time.Millisecond, time.Second

// maxProbeSilenceMs exceeds the time between the answers to the probes of a closed window, of which Linux sends
// at most one in 500 ms.
const maxProbeSilenceMs = 1500

// setAcknowledgementTimeout makes the kernel fail the connection when sent bytes stay
// unacknowledged for timeout.
func (s *socket) setAcknowledgementTimeout(timeout time.Duration) error {
	return s.setOption(unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

// tuneLossRecovery makes lost packets cheaper: see journal/packet-loss.md. Errors are ignored, because they
// affect only speed. The timeouts need Linux 6.15, and BBR must be in net.ipv4.tcp_allowed_congestion_control.
func (s *socket) tuneLossRecovery() {
	// Unlike CUBIC, BBR neither shrinks its window after a random loss nor repeats slow start after a pause.
	_ = s.controlDescriptor(func(descriptor int) error {
		return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
	})
	// TCP's backoff could otherwise double the length of a partition.
	_ = s.setOption(unix.TCP_RTO_MAX_MS, int(maxRetransmissionTimeout.Milliseconds()))
	// Linux's 200 ms are hundreds of round trips within a site.
	if time.Duration(s.getInfo().Min_rtt)*time.Microsecond < minDistantRoundTrip {
		_ = s.setOption(unix.TCP_RTO_MIN_US, int(minRetransmissionTimeout.Microseconds()))
	}
}

// getInfo returns the kernel's statistics, which are zero after an error.
func (s *socket) getInfo() (info unix.TCPInfo) {
	_ = s.controlDescriptor(func(descriptor int) error {
		result, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			info = *result
		}
		return err
	})
	return info
}

// getSendState needs Linux 5.4 for Snd_wnd.
func (s *socket) getSendState() sendState {
	info := s.getInfo()
	return sendState{
		isIdle:                info.Unacked == 0 && info.Notsent_bytes == 0,
		awaitsAcknowledgement: info.Probes > 0 && info.Last_ack_recv > maxProbeSilenceMs || info.Unacked > 0 && info.Snd_wnd > 0,
		// Inbound data is no answer by itself, because only one direction may be lost.
		acknowledgementCount: info.Delivered + info.Segs_in - info.Data_segs_in,
		roundTrip:            time.Duration(info.Rtt) * time.Microsecond,
	}
}

func (s *socket) setOption(option, value int) error {
	return s.controlDescriptor(func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, option, value)
	})
}

func (s *socket) controlDescriptor(apply func(descriptor int) error) error {
	raw, err := s.SyscallConn()
	if err != nil {
		return err
	}
	return controlRawDescriptor(raw, apply)
}

// AllowAddressReuse is a net.Dialer.Control that sets SO_REUSEADDR. A node can then listen on a port
// that the kernel has assigned to the outbound connection, also while that is in TIME_WAIT.
func AllowAddressReuse(_, _ string, raw syscall.RawConn) error {
	return controlRawDescriptor(raw, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
	})
}

func controlRawDescriptor(raw syscall.RawConn, apply func(descriptor int) error) error {
	var applyErr error
	err := raw.Control(func(descriptor uintptr) { applyErr = apply(int(descriptor)) })
	return errors.Join(err, applyErr)
}

// readDirectly is TCPConn.Read through callNonblocking.
func (s *socket) readDirectly(buffer []byte) (int, error) {
	raw, err := s.SyscallConn()
	if err != nil || len(buffer) == 0 {
		return 0, err
	}
	var count int
	var errno unix.Errno
	err = raw.Read(func(descriptor uintptr) bool {
		count, errno = callNonblocking(unix.SYS_READ, descriptor, buffer)
		return errno != unix.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case count == 0:
		return 0, io.EOF
	}
	return count, nil
}

// writeDirectly is TCPConn.Write through callNonblocking. TCPConn.Write takes what that call has not
// written, and waits for buffer space or reports the failure of the connection.
func (s *socket) writeDirectly(data []byte) (int, error) {
	raw, err := s.SyscallConn()
	if err != nil {
		return 0, err
	}
	var count int
	err = raw.Write(func(descriptor uintptr) bool {
		count, _ = callNonblocking(unix.SYS_WRITE, descriptor, data)
		return true
	})
	if err != nil || count == len(data) {
		return count, err
	}
	remainingCount, err := s.TCPConn.Write(data[count:])
	return count + remainingCount, err
}

// callNonblocking reads or writes a non-blocking descriptor without notifying the Go scheduler. The
// notification wakes the runtime's monitor thread, which then polls every 20 us and caused half of
// the context switches of a node. See journal/fixed-costs.md.
func callNonblocking(trap, descriptor uintptr, buffer []byte) (count int, errno unix.Errno) {
	for {
		result, _, errno := unix.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
		if errno == 0 {
			return int(result), 0
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}
