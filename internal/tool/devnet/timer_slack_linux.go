package devnet

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how much later than requested the kernel may end a sleep. It lengthens the 20 us
// sleeps of the Go runtime's monitor thread, which starts before a node could set its own slack.
const timerSlack = time.Millisecond

// raiseTimerSlack makes the processes that this goroutine starts inherit timerSlack, until it calls
// restore. Errors are ignored, because the slack affects only speed.
func raiseTimerSlack() (restore func()) {
	runtime.LockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack.Nanoseconds()), 0, 0, 0)
	return func() {
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) // 0 selects the thread's default.
		runtime.UnlockOSThread()
	}
}
