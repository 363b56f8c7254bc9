//go:build !linux

package state

// adviseHugePages does nothing: transparent huge pages are specific to Linux.
func adviseHugePages[T any]([]T) {}
