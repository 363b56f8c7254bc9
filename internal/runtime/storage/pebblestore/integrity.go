package pebblestore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/wal"
)

// errCorrupt marks the damage that this package finds by itself.
var errCorrupt = errors.New("corrupt store")

// checkIntegrity returns an error if the manifest and the logs in directory do not hold a prefix of the store's writes.
// It changes no data. Pebble takes a damaged manifest for one with a torn tail, and a lost manifest marker for a new
// store, and does not miss a log. It would replay the newest log, which has the sync count, and delete the unlisted tables.
// A prefix that is too short is left to node.WitnessedStore, because only the witness tells it from a power loss.
func checkIntegrity(directory string, options *pebble.Options) (err error) {
	files := options.FS
	if _, err := files.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	// The files of a store that is open change during the check.
	lock, err := pebble.LockDirectory(directory, files)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	description, err := pebble.Peek(directory, files)
	if _, isIOError := errors.AsType[*fs.PathError](err); isIOError {
		return err
	} else if err != nil {
		return fmt.Errorf("%w: invalid marker: %w", errCorrupt, err)
	}
	logs, err := wal.Scan(wal.Dir{FS: files, Dirname: directory})
	if err != nil {
		return err
	}
	if !description.Exists {
		// A new store gets its marker before its first log.
		if len(logs) > 0 {
			return fmt.Errorf("%w: it has logs, but no file %smanifest.*", errCorrupt, markerPrefix)
		}
		return nil
	}
	if err := checkOptionsFile(directory, description.OptionsFilename, options); err != nil {
		return err
	}
	manifest, err := readManifest(files, description.ManifestFilename)
	if err != nil {
		return err
	}
	// Before its marker exists, the first manifest has one synced edit, and every later one has two.
	if expected := int(min(parseFileNumber(description.ManifestFilename), 2)); manifest.editCount < expected {
		return fmt.Errorf("%w: %s has %d valid edits, expected at least %d", errCorrupt, description.ManifestFilename, manifest.editCount, expected)
	}
	return checkLogs(slices.DeleteFunc(logs, func(log wal.LogicalLog) bool { return log.Num < manifest.firstLogNumber }), manifest, description)
}

// parseFileNumber returns the number that ends the path of a manifest or an options file, or 0 for an empty path.
func parseFileNumber(path string) wal.NumWAL {
	number, _ := strconv.ParseUint(path[strings.LastIndexByte(path, '-')+1:], 10, 64)
	return wal.NumWAL(number)
}

// checkOptionsFile repeats a check whose errors Pebble does not mark as corruption. An empty path needs none.
func checkOptionsFile(directory, path string, options *pebble.Options) error {
	if path == "" {
		return nil
	}
	file, err := options.FS.Open(path)
	if err != nil {
		return err
	}
	content, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := options.CheckCompatibility(directory, string(content)); err != nil {
		return fmt.Errorf("%w: %s: %w", errCorrupt, path, err)
	}
	return nil
}

// checkLogs checks that logs, which are the unflushed ones, continue manifest and each other. Pebble deletes a log only
// after it has synced the edit that flushes it, so a lost edit shows as a missing log.
func checkLogs(logs wal.Logs, manifest manifestSummary, description *pebble.DBDesc) error {
	// nextSequenceNumber follows the previous batch, or is 0.
	var nextSequenceNumber uint64
	for index, log := range logs {
		isFirstBatch := true
		err := scanLog(log, index == len(logs)-1, func(header batchrepr.Header) error {
			sequenceNumber, expected := uint64(header.SeqNum), nextSequenceNumber
			// An ingestion takes sequence numbers outside the log, but never between two unflushed logs.
			if !isFirstBatch || nextSequenceNumber == 0 {
				expected = max(nextSequenceNumber, manifest.nextSequenceNumber)
			}
			if sequenceNumber > expected {
				return fmt.Errorf("%w: a batch has sequence number %d, expected at most %d: an earlier log or %s is damaged",
					errCorrupt, sequenceNumber, expected, description.ManifestFilename)
			}
			nextSequenceNumber, isFirstBatch = sequenceNumber+uint64(header.Count), false
			return nil
		})
		if err != nil {
			return fmt.Errorf("log %s: %w", log.Num, err)
		}
	}
	if len(logs) == 0 || logs[0].Num == manifest.firstLogNumber {
		return nil
	}
	// The flush in Open records a number that no log gets. Open then creates a manifest, a log and an options file, in that order.
	optionsNumber := parseFileNumber(description.OptionsFilename)
	isLogOfOpen := optionsNumber == 0 || logs[0].Num < optionsNumber
	isOpenInterrupted := optionsNumber < manifest.firstLogNumber && manifest.firstLogNumber < parseFileNumber(description.ManifestFilename) &&
		nextSequenceNumber == 0
	if !isLogOfOpen && !isOpenInterrupted {
		return fmt.Errorf("%w: the first unflushed log is %s, expected %s: a log is missing or %s is damaged",
			errCorrupt, logs[0].Num, manifest.firstLogNumber, description.ManifestFilename)
	}
	return nil
}

// scanLog calls visit for each batch of log. Only the newest log may have a torn tail. Pebble ends the others with a
// trailer, and syncs them, before it creates the next.
func scanLog(log wal.LogicalLog, isNewest bool, visit func(batchrepr.Header) error) (err error) {
	size, err := log.PhysicalSize()
	if err != nil {
		return err
	}
	records := log.OpenForRead()
	defer func() { err = errors.Join(err, records.Close()) }()
	for {
		var encoded [batchrepr.HeaderLen]byte
		reader, offset, err := records.NextRecord()
		if err == nil {
			_, err = io.ReadFull(reader, encoded[:])
		}
		isTorn := errors.Is(err, record.ErrUnexpectedEOF) || errors.Is(err, io.EOF) && uint64(offset.Physical) >= size
		switch {
		case isTorn && !isNewest, errors.Is(err, record.ErrInvalidChunk), errors.Is(err, record.ErrZeroedChunk):
			return fmt.Errorf("%w: no valid record at offset %d: %w", errCorrupt, offset.Physical, err)
		case isTorn, errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		}
		header, _ := batchrepr.ReadHeader(encoded[:])
		if err := visit(header); err != nil {
			return err
		}
	}
}
