package benchmark

import (
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// listAllowedCores returns the cores on which the process with pid may run.
func listAllowedCores(pid int) (indexes []int, err error) {
	var allowed unix.CPUSet
	err = unix.SchedGetaffinity(pid, &allowed)
	for index := 0; len(indexes) < allowed.Count(); index++ {
		if allowed.IsSet(index) {
			indexes = append(indexes, index)
		}
	}
	return indexes, err
}

// makeThreadRealTime binds the goroutine to a thread that preempts all ordinary ones of one core. The thread
// ends with the goroutine.
func makeThreadRealTime(coreIndex int) error {
	runtime.LockOSThread()
	var allowed unix.CPUSet
	allowed.Set(coreIndex)
	err := unix.SchedSetaffinity(0, &allowed)
	if err == nil {
		err = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0)
	}
	if err != nil {
		return fmt.Errorf("steal time from core %d, which needs root or CAP_SYS_NICE: %w", coreIndex, err)
	}
	return nil
}

// sleepThread sleeps in the kernel, so that no ordinary thread has to wake the caller.
func sleepThread(duration time.Duration) {
	remaining := unix.NsecToTimespec(int64(max(duration, 0)))
	for unix.Nanosleep(&remaining, &remaining) == unix.EINTR { //nolint:staticcheck // The call updates remaining.
	}
}
