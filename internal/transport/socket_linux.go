package transport

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// maxRetransmissionTimeout is the lowest value that Linux accepts.
const maxRetransmissionTimeout = time.Second

// setAcknowledgementTimeout makes the kernel fail the connection when sent bytes stay
// unacknowledged for timeout.
func (s *socket) setAcknowledgementTimeout(timeout time.Duration) error {
	return s.setOption(unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

// limitRetransmissionBackoff makes the connection resume soon after a partition, which TCP's backoff
// can double. Errors are ignored, because they affect only speed and TCP_RTO_MAX_MS needs Linux 6.15.
func (s *socket) limitRetransmissionBackoff() {
	_ = s.setOption(unix.TCP_RTO_MAX_MS, int(maxRetransmissionTimeout.Milliseconds()))
	_ = s.setOption(unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
}

func (s *socket) setOption(option, value int) error {
	raw, err := s.SyscallConn()
	if err != nil {
		return err
	}
	var optionErr error
	err = raw.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, option, value)
	})
	return errors.Join(err, optionErr)
}
