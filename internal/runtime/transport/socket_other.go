//go:build !linux

package transport

import (
	"syscall"
	"time"
)

// setAcknowledgementTimeout has no portable equivalent. Pings and TCP's own timeouts remain.
func (s *socket) setAcknowledgementTimeout(time.Duration) error { return nil }

// getSendState reports no stall.
func (s *socket) getSendState() sendState { return sendState{isIdle: true} }

// tuneLossRecovery has no portable equivalent either.
func (s *socket) tuneLossRecovery() {}

// AllowAddressReuse has an effect only on Linux.
func AllowAddressReuse(string, string, syscall.RawConn) error { return nil }

func (s *socket) readDirectly(buffer []byte) (int, error) { return s.TCPConn.Read(buffer) }
func (s *socket) writeDirectly(data []byte) (int, error)  { return s.TCPConn.Write(data) }
