//go:build !linux

package transport

import (
	"syscall"
	"time"
)

// setAcknowledgementTimeout has no portable equivalent. Pings and TCP's own timeouts remain.
func (s *socket) setAcknowledgementTimeout(time.Duration) error { return nil }

// Neither have these two.
func (s *socket) tuneLossRecovery()             {}
func (s *socket) shortenRetransmissionTimeout() {}

// getMinRoundTrip makes every peer count as near, so that only TCP is used.
func (s *socket) getMinRoundTrip() time.Duration { return 0 }

// AllowAddressReuse has an effect only on Linux.
func AllowAddressReuse(string, string, syscall.RawConn) error { return nil }

func (s *stream) readDirectly(buffer []byte) (int, error) { return s.TCPConn.Read(buffer) }
func (s *stream) writeDirectly(data []byte) (int, error)  { return s.TCPConn.Write(data) }
