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
// can double. An error is ignored, because it affects only speed and the option needs Linux 6.15.
func (s *socket) limitRetransmissionBackoff() {
	_ = s.setOption(unix.TCP_RTO_MAX_MS, int(maxRetransmissionTimeout.Milliseconds()))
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
