//go:build !amd64

package ifma

// Confirm confirms nothing on this architecture.
func Confirm([]SignedMessage, []bool) {}
