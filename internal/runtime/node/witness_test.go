package node

import (
	"bytes"
	"testing"
)

func FuzzDecodeSyncCount(f *testing.F) {
	f.Add(encodeSyncCount(7))
	f.Add([]byte{syncCountVersion})
	f.Fuzz(func(t *testing.T, record []byte) {
		if count, err := decodeSyncCount(record); err == nil && len(record) > 0 && !bytes.Equal(encodeSyncCount(count), record) {
			t.Fatalf("record %x decodes to %d, whose encoding is %x", record, count, encodeSyncCount(count))
		}
	})
}
