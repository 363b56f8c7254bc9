//go:build !linux

package state

// populateMemory does nothing: transparent huge pages are specific to Linux.
func populateMemory[T any]([]T) {}
