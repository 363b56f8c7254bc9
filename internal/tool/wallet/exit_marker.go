package wallet

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/remint/remint/client"
)

// An exit marker is the file with this suffix beside a pendingRecord. It has the ID of a successful transaction and one byte,
// which is 1 if the command has exited with 0. The record then no longer counts.
const exitMarkerSuffix = ".exit"

// exitWithSuccess ends the record and the process together. A kill between the two would invite a retry without a record, and
// a signal that arrives during a system call takes effect after it. So the record ends by a store into a shared mapping, and a
// later command removes it. exitWithSuccess returns only if it cannot map the marker.
func (r *pendingRecord) exitWithSuccess(id client.Hash, exit func(code int)) {
	file, err := os.OpenFile(r.path+exitMarkerSuffix, os.O_CREATE|os.O_RDWR|os.O_TRUNC, privateFileMode)
	if err != nil {
		return
	}
	defer file.Close()
	if _, err := file.Write(append(id[:], 0)); err != nil {
		return
	}
	marker, err := unix.Mmap(int(file.Fd()), 0, len(id)+1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return
	}
	copy(marker, id[:]) // This takes the page fault.
	if !r.hasWaiter() {
		marker[len(id)] = 1
		exit(0)
	}
	_ = unix.Munmap(marker) // The process is about to end.
}

// applyExitMarker removes the exit marker of r, and empties r if that says so.
func (r *pendingRecord) applyExitMarker() error {
	marker, err := os.ReadFile(r.path + exitMarkerSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if idLength := len(client.Hash{}); len(marker) == idLength+1 && marker[idLength] == 1 && r.hasTransaction(client.Hash(marker)) {
		if err := r.removeFile(); err != nil {
			return err
		}
		r.transactions, r.isReported = nil, false
	}
	return os.Remove(r.path + exitMarkerSuffix)
}

// removeEndedRecords applies the exit markers in directory whose records no process holds.
func removeEndedRecords(ledger *client.Client, directory string) {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()                                                       // acquireLock then tries once.
	names, _ := fs.Glob(os.DirFS(directory), "*"+exitMarkerSuffix) // The pattern is well-formed.
	for _, name := range names {
		path := filepath.Join(directory, strings.TrimSuffix(name, exitMarkerSuffix))
		if record, err := openPendingRecord(ctx, ledger, path, false); err == nil {
			record.releaseLock()
		}
	}
}
