//go:build !fakecrypto

package meter

// Count does nothing.
func Count(Operation, int) {}

// TakeCounts returns zeros.
func TakeCounts() Counts { return Counts{} }
