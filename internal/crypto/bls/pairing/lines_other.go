//go:build !amd64

package pairing

// Lines is never created on this architecture.
type Lines struct{}

// NewLines returns nil.
func NewLines([2][]byte) *Lines { return nil }

// IsProductOne confirms nothing.
func (*Lines) IsProductOne([2][]byte) bool { return false }
