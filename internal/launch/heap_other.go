//go:build !linux

package launch

func adviseHeapHugePages(int) {}
