package pebblestore

import (
	"encoding/binary"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// The tags of the fields with which an edit of the manifest begins. Pebble does not export its decoder.
const (
	tagComparerName        = 1
	tagFirstLogNumber      = 2
	tagNextFileNumber      = 3
	tagLastSequenceNumber  = 4
	tagCreatedBackingTable = 105
	tagRemovedBackingTable = 106
)

// firstSequenceNumber is that of a store's first write.
const firstSequenceNumber = 10

// manifestSummary describes the edits of a manifest up to the first invalid one, which are those that Pebble applies.
type manifestSummary struct {
	editCount int
	// firstLogNumber is the lowest number of a log that is not flushed.
	firstLogNumber wal.NumWAL
	// nextSequenceNumber is above those of all flushed and ingested writes.
	nextSequenceNumber uint64
}

func readManifest(files vfs.FS, path string) (manifestSummary, error) {
	summary := manifestSummary{nextSequenceNumber: firstSequenceNumber}
	file, err := files.Open(path)
	if err != nil {
		return summary, err
	}
	for records := record.NewReader(file, 0); ; summary.editCount++ {
		var edit []byte
		reader, err := records.Next()
		if err == nil {
			edit, err = io.ReadAll(reader)
		}
		if errors.Is(err, io.EOF) || record.IsInvalidRecord(err) {
			return summary, file.Close()
		} else if err != nil {
			return summary, errors.Join(err, file.Close())
		}
		summary.applyEdit(edit)
	}
}

// applyEdit reads edit up to its last sequence number, which every edit has.
func (s *manifestSummary) applyEdit(edit []byte) {
	readNumber := func() uint64 {
		number, byteCount := binary.Uvarint(edit)
		edit = edit[max(byteCount, 0):]
		return number
	}
	for {
		switch tag, value := readNumber(), readNumber(); tag {
		case tagComparerName:
			edit = edit[min(value, uint64(len(edit))):]
		case tagFirstLogNumber:
			s.firstLogNumber = wal.NumWAL(value)
		case tagCreatedBackingTable:
			readNumber()
		case tagNextFileNumber, tagRemovedBackingTable:
		case tagLastSequenceNumber:
			s.nextSequenceNumber = max(s.nextSequenceNumber, value+1)
			return
		default:
			return
		}
	}
}
