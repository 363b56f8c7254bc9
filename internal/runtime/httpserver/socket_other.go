//go:build !linux

package httpserver

import (
	"net"
	"syscall"
)

// limitUnsentBytes has an effect only on Linux.
func limitUnsentBytes(string, string, syscall.RawConn) error { return nil }

// setHandshakeOptions has an effect only on Linux.
func setHandshakeOptions(net.Listener) {}
