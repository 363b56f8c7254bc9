package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"
)

// MeasureUptime returns the time since the start of the process if it runs the active binary of directory, and otherwise 0. That includes
// the time under the binaries that it has replaced. The kernel keeps it across the replacement, so it needs no help from those.
func MeasureUptime(directory string) (time.Duration, error) {
	if os.Args[0] != filepath.Join(directory, activeName) {
		return 0, nil
	}
	process, err := procfs.Self()
	if err != nil {
		return 0, fmt.Errorf("find this process in /proc: %w", err)
	}
	status, err := process.Stat()
	if err != nil {
		return 0, fmt.Errorf("read the status of this process: %w", err)
	}
	startSeconds, err := status.StartTime()
	if err != nil {
		return 0, fmt.Errorf("read the start time of this process: %w", err)
	}
	// The kernel rounds the time of the boot down to a second, and the result must not exceed the true value.
	return max(time.Since(time.UnixMilli(int64(startSeconds*1000)))-time.Second, 0), nil
}
