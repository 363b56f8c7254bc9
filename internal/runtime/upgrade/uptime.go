package upgrade

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/remint/remint/internal/fileio"
)

const (
	// uptimeName is the file of the uptimeRecord in a node directory.
	uptimeName = "remint.uptime"
	bootIDPath = "/proc/sys/kernel/random/boot_id"
)

// processIdentity is unique among the processes of all machines and boots, and survives the replacement of the binary.
type processIdentity struct {
	BootID     string `json:"boot_id"`
	PID        int    `json:"pid"`
	StartTicks uint64 `json:"start_ticks"`
}

// uptimeRecord states that Process was already running the node at MonotonicTime, so a copy in a backup applies to no other process.
// The kernel's age of the process is no substitute: it includes any program that waited before it executed the node.
type uptimeRecord struct {
	Process       processIdentity `json:"process"`
	MonotonicTime time.Duration   `json:"monotonic_ns"`
}

// RecordUptime is part of a trial, and notes that the parent process runs the node in directory. Every release makes a trial
// of a binary before it announces or executes it, so MeasureUptime needs no help from the binary that is replaced.
func RecordUptime(directory string) error {
	parent, err := procfs.NewProc(os.Getppid())
	if err != nil {
		return fmt.Errorf("find the parent process in /proc: %w", err)
	}
	arguments, err := parent.CmdLine()
	if err != nil {
		return fmt.Errorf("read the arguments of the parent process: %w", err)
	}
	// Unlike `remint stage`, a node passes its own arguments, followed by TrialFlag.
	if len(arguments) < 2 || !slices.Equal(arguments[1:], os.Args[1:len(os.Args)-1]) {
		return nil
	}
	return writeUptimeRecord(directory, parent.PID)
}

// writeUptimeRecord keeps an earlier record of the same process.
func writeUptimeRecord(directory string, pid int) error {
	current, err := makeUptimeRecord(pid)
	if err != nil {
		return err
	}
	if stored, err := readUptimeRecord(directory); err == nil && stored.Process == current.Process {
		return nil
	}
	data, err := json.Marshal(current)
	if err != nil {
		return err
	}
	return fileio.WriteAtomically(filepath.Join(directory, uptimeName), data, 0o644)
}

// MeasureUptime returns a lower bound of the time for which this process has run the node in directory under earlier binaries:
// the time since its first trial of a binary, or 0.
func MeasureUptime(directory string) (time.Duration, error) {
	stored, err := readUptimeRecord(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, fmt.Errorf("read %s: %w", uptimeName, err)
	}
	current, err := makeUptimeRecord(os.Getpid())
	if err != nil || current.Process != stored.Process {
		return 0, err
	}
	return current.MonotonicTime - stored.MonotonicTime, nil
}

func readUptimeRecord(directory string) (record uptimeRecord, err error) {
	data, err := os.ReadFile(filepath.Join(directory, uptimeName))
	if err == nil {
		err = json.Unmarshal(data, &record)
	}
	return record, err
}

// makeUptimeRecord returns the record of process pid at the current time.
func makeUptimeRecord(pid int) (uptimeRecord, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return uptimeRecord{}, fmt.Errorf("find process %d in /proc: %w", pid, err)
	}
	var now unix.Timespec
	status, statusErr := process.Stat()
	bootID, bootErr := os.ReadFile(bootIDPath)
	if err := errors.Join(statusErr, bootErr, unix.ClockGettime(unix.CLOCK_MONOTONIC, &now)); err != nil {
		return uptimeRecord{}, fmt.Errorf("identify process %d: %w", pid, err)
	}
	return uptimeRecord{processIdentity{string(bootID), pid, status.Starttime}, time.Duration(now.Nano())}, nil
}
