//go:build !amd64

package pairing

// IsSupported is false on this architecture, so the functions must not be called.
const IsSupported = false

// MillerValue is never created.
type MillerValue struct{}

// RunMillerLoop panics.
func RunMillerLoop([]Pair) *MillerValue { panic("package pairing needs amd64") }

// IsProductOne panics.
func IsProductOne([]*MillerValue) bool { panic("package pairing needs amd64") }
