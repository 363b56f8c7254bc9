package launch

import (
	"context"
	"os"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/remint/remint/internal/protocol/peer"
)

// verifierTimerSlack is how much later than requested the kernel may end a verifier's sleep. Each pairing and each
// sync wakes the Go runtime's monitor thread, which then sleeps for 20 us at a time. See journal/forwarded-reports.md.
const verifierTimerSlack = time.Millisecond

// ApplyTimerSlack executes the binary of a verifier again with verifierTimerSlack, because the monitor thread
// inherits its slack before any Go code runs. It returns if that is done or fails, which affects only speed.
func ApplyTimerSlack(ctx context.Context, role peer.Role) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if role != peer.Verifier || hasTimerSlack() {
		return
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(verifierTimerSlack), 0, 0, 0)
	// The kernel ignores the slack of a real-time thread, which would otherwise execute itself forever.
	if path, err := os.Executable(); err == nil && hasTimerSlack() && ctx.Err() == nil {
		_ = syscall.Exec(path, os.Args, os.Environ())
	}
}

func hasTimerSlack() bool {
	nanoseconds, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return err == nil && time.Duration(nanoseconds) >= verifierTimerSlack
}
