package wallet

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/fileio"
)

const (
	pendingFileVersion = 1
	lockPollInterval   = 20 * time.Millisecond
)

func getStateDirectory(ledger *client.Client) (string, error) {
	directory, err := os.UserConfigDir()
	return filepath.Join(directory, "remint", ledger.Genesis().GenesisHash.String()), err
}

// getStatePath returns the path of the wallet's file of kind for operation of account on the network of ledger.
func getStatePath(ledger *client.Client, kind string, account uint64, operation client.Operation) (string, error) {
	directory, err := getStateDirectory(ledger)
	return filepath.Join(directory, fmt.Sprintf("%s-%d-%x.json", kind, account, sha256.Sum256(operation.Encode()))), err
}

var errLocked = errors.New("another process is sending the same operation")

type pendingFile struct {
	Version      int      `json:"version"`
	Transactions [][]byte `json:"transactions"`
	IsReported   bool     `json:"reported,omitempty"`
}

// pendingRecord holds what the wallet has signed for one operation of one account, until it has reported the outcome.
// All its transactions have the same nonce, so at most one executes.
type pendingRecord struct {
	path         string
	lock         *os.File
	transactions []*client.Transaction
	// isReported is set once an equal payment has been refused because of the record. That command may be repeated at any
	// time, so only a lookup removes the record.
	isReported bool
}

// openPendingRecord waits until no other process holds the record at path. The caller calls releaseLock.
// isAnnounced is as in acquireLock.
func openPendingRecord(ctx context.Context, ledger *client.Client, path string, isAnnounced bool) (*pendingRecord, error) {
	err := os.MkdirAll(filepath.Dir(path), 0o700)
	if err != nil {
		return nil, err
	}
	record := &pendingRecord{path: path}
	record.lock, err = acquireLock(ctx, path+".lock", isAnnounced)
	if err != nil {
		return nil, err
	}
	if err = record.readFile(ledger); err == nil {
		err = record.applyExitMarker()
	}
	if err != nil {
		record.releaseLock()
		return nil, err
	}
	return record, nil
}

// acquireLock returns the exclusively locked file at path. Its holder removes it, so a waiter opens it again.
// If isAnnounced is set, a waiter gives the file a length of 1, which the holder can see.
func acquireLock(ctx context.Context, path string, isAnnounced bool) (*os.File, error) {
	for {
		file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, privateFileMode)
		if err != nil {
			return nil, err
		}
		err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		locked, _ := file.Stat()
		current, _ := os.Stat(path) // SameFile is false for a missing file.
		if err == nil && os.SameFile(locked, current) {
			return file, nil
		}
		if errors.Is(err, unix.EWOULDBLOCK) && isAnnounced {
			err = file.Truncate(1)
		}
		file.Close()
		if err != nil && !errors.Is(err, unix.EWOULDBLOCK) {
			return nil, fmt.Errorf("lock %s: %w", path, err)
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", errLocked, ctx.Err())
		case <-time.After(lockPollInterval):
		}
	}
}

func releaseLock(lock *os.File) {
	_ = os.Remove(lock.Name()) // A remaining file is reused.
	lock.Close()
}

func (r *pendingRecord) releaseLock() { releaseLock(r.lock) }

// hasWaiter reports whether an equal payment has begun while this process held the record.
func (r *pendingRecord) hasWaiter() bool {
	info, err := r.lock.Stat()
	return err != nil || info.Size() > 0
}

func (r *pendingRecord) readFile(ledger *client.Client) error {
	var saved pendingFile
	switch err := fileio.ReadJSON(r.path, &saved); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case saved.Version != pendingFileVersion:
		return fmt.Errorf("%s has version=%d, expected %d", r.path, saved.Version, pendingFileVersion)
	}
	r.isReported = saved.IsReported
	for _, data := range saved.Transactions {
		transaction, err := ledger.ParseTransaction(data)
		if err != nil {
			return fmt.Errorf("%s: %w", r.path, err)
		}
		r.transactions = append(r.transactions, transaction)
	}
	return nil
}

// writeFile durably replaces the content of the record.
func (r *pendingRecord) writeFile() error {
	saved := pendingFile{Version: pendingFileVersion, IsReported: r.isReported}
	for _, transaction := range r.transactions {
		saved.Transactions = append(saved.Transactions, transaction.Bytes())
	}
	return fileio.WriteJSON(r.path, saved, privateFileMode)
}

func (r *pendingRecord) markReported() error {
	if r.isReported || len(r.transactions) == 0 {
		return nil
	}
	r.isReported = true
	return r.writeFile()
}

// removeFile does not sync, because a record that returns after a power loss only needs a lookup.
func (r *pendingRecord) removeFile() error { return os.Remove(r.path) }

func (r *pendingRecord) hasTransaction(id client.Hash) bool {
	return slices.ContainsFunc(r.transactions, func(t *client.Transaction) bool { return t.ID() == id })
}

// findPendingRecord opens the record with the transaction id, or returns nil. The caller calls releaseLock.
func findPendingRecord(ctx context.Context, ledger *client.Client, id client.Hash) (*pendingRecord, error) {
	directory, err := getStateDirectory(ledger)
	if err != nil {
		return nil, nil // No command can have saved a record.
	}
	names, _ := fs.Glob(os.DirFS(directory), "pending-*.json") // The pattern is well-formed.
	for _, name := range names {
		unlocked := pendingRecord{path: filepath.Join(directory, name)}
		if unlocked.readFile(ledger) != nil || !unlocked.hasTransaction(id) {
			continue
		}
		record, err := openPendingRecord(ctx, ledger, unlocked.path, false)
		if err != nil || record.hasTransaction(id) {
			return record, err
		}
		record.releaseLock()
	}
	return nil, nil
}

// findStateFile returns the result of getStatePath, if that file exists.
func findStateFile(ledger *client.Client, kind string, account uint64, operation client.Operation) (path string, found bool) {
	path, err := getStatePath(ledger, kind, account, operation)
	if err == nil {
		_, err = os.Stat(path)
	}
	return path, err == nil
}
