package transport

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// setAcknowledgementTimeout makes the kernel fail the connection when sent bytes stay
// unacknowledged for timeout.
func (s *socket) setAcknowledgementTimeout(timeout time.Duration) error {
	raw, err := s.SyscallConn()
	if err != nil {
		return err
	}
	var optionErr error
	err = raw.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	return errors.Join(err, optionErr)
}
