//go:build !linux

package httpserver

import "syscall"

// limitUnsentBytes has an effect only on Linux.
func limitUnsentBytes(string, string, syscall.RawConn) error { return nil }
