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

// getStatePath returns the path of the wallet's file of kind for operation of account on the network of ledger.
func getStatePath(ledger *client.Client, kind string, account uint64, operation client.Operation) (string, error) {
	directory, err := os.UserConfigDir()
	name := fmt.Sprintf("%s-%d-%x.json", kind, account, sha256.Sum256(operation.Encode()))
	return filepath.Join(directory, "remint", ledger.Genesis().GenesisHash.String(), name), err
}

type pendingFile struct {
	Version      int      `json:"version"`
	Transactions [][]byte `json:"transactions"`
}

// pendingRecord holds what the wallet has signed for one operation of one account, until it has reported the outcome.
// All its transactions have the same nonce, so at most one executes.
type pendingRecord struct {
	path         string
	lock         *os.File
	transactions []*client.Transaction
}

// openPendingRecord waits until no other process holds the record at path. The caller calls releaseLock.
func openPendingRecord(ctx context.Context, ledger *client.Client, path string) (*pendingRecord, error) {
	err := os.MkdirAll(filepath.Dir(path), 0o700)
	if err != nil {
		return nil, err
	}
	record := &pendingRecord{path: path}
	record.lock, err = acquireLock(ctx, path+".lock")
	if err != nil {
		return nil, err
	}
	err = record.readTransactions(ledger)
	if err != nil {
		record.releaseLock()
		return nil, err
	}
	return record, nil
}

// acquireLock returns the exclusively locked file at path. Its holder removes it, so a waiter opens it again.
func acquireLock(ctx context.Context, path string) (*os.File, error) {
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
		file.Close()
		if err != nil && !errors.Is(err, unix.EWOULDBLOCK) {
			return nil, fmt.Errorf("lock %s: %w", path, err)
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("another process is sending the same operation: %w", ctx.Err())
		case <-time.After(lockPollInterval):
		}
	}
}

func releaseLock(lock *os.File) {
	_ = os.Remove(lock.Name()) // A remaining file is reused.
	lock.Close()
}

func (r *pendingRecord) releaseLock() { releaseLock(r.lock) }

func (r *pendingRecord) readTransactions(ledger *client.Client) error {
	var saved pendingFile
	switch err := fileio.ReadJSON(r.path, &saved); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case saved.Version != pendingFileVersion:
		return fmt.Errorf("%s has version=%d, expected %d", r.path, saved.Version, pendingFileVersion)
	}
	for _, data := range saved.Transactions {
		transaction, err := ledger.ParseTransaction(data)
		if err != nil {
			return fmt.Errorf("%s: %w", r.path, err)
		}
		r.transactions = append(r.transactions, transaction)
	}
	return nil
}

// writeTransactions durably replaces the content of the record.
func (r *pendingRecord) writeTransactions(transactions []*client.Transaction) error {
	saved := pendingFile{Version: pendingFileVersion}
	for _, transaction := range transactions {
		saved.Transactions = append(saved.Transactions, transaction.Bytes())
	}
	return fileio.WriteJSON(r.path, saved, privateFileMode)
}

func (r *pendingRecord) removeFile() error {
	return errors.Join(os.Remove(r.path), fileio.SyncDirectory(filepath.Dir(r.path)))
}

func (r *pendingRecord) hasTransaction(id client.Hash) bool {
	return slices.ContainsFunc(r.transactions, func(t *client.Transaction) bool { return t.ID() == id })
}

// findPendingPath searches the records of the sender of event for its transaction, without their locks. A record is named
// after the operation of its command line, which the transaction may have in another form.
func findPendingPath(ledger *client.Client, event client.Event) (path string, found bool) {
	path, err := getStatePath(ledger, "pending", event.Account, event.Operation)
	if err != nil {
		return "", false
	}
	directory := filepath.Dir(path)
	names, _ := fs.Glob(os.DirFS(directory), fmt.Sprintf("pending-%d-*.json", event.Account)) // The pattern is well-formed.
	for _, name := range names {
		record := pendingRecord{path: filepath.Join(directory, name)}
		if record.readTransactions(ledger) == nil && record.hasTransaction(event.Transaction.ID()) {
			return record.path, true
		}
	}
	return "", false
}

// removePendingRecord removes the record that holds the transaction of event, whose outcome the wallet has printed.
func removePendingRecord(ctx context.Context, session *Session, event client.Event) error {
	path, found := findPendingPath(session.Ledger, event)
	if !found {
		return nil
	}
	record, err := openPendingRecord(ctx, session.Ledger, path)
	if err != nil {
		return err
	}
	defer record.releaseLock()
	if !record.hasTransaction(event.Transaction.ID()) {
		return nil
	}
	fmt.Fprintln(session.Stderr, "This is the outcome of the unfinished command. Repeating it now sends a new transaction.")
	return record.removeFile()
}

// findStateFile returns the result of getStatePath, if that file exists.
func findStateFile(ledger *client.Client, kind string, account uint64, operation client.Operation) (path string, found bool) {
	path, err := getStatePath(ledger, kind, account, operation)
	if err == nil {
		_, err = os.Stat(path)
	}
	return path, err == nil
}
