//go:build !amd64

package simd

// Confirm confirms nothing on this architecture.
func Confirm([]SignedMessage, []bool) (hasRun bool) { return false }
