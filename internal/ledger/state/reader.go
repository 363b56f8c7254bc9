package state

import (
	"encoding/binary"
	"fmt"

	"github.com/remint/remint/internal/crypto/merkle"
)

// byteReader reads the fields of a proof or a page. After the first error, every read yields zeros.
type byteReader struct {
	remaining []byte
	// err wraps sentinel.
	sentinel, err error
}

func (r *byteReader) reject(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", r.sentinel, fmt.Sprintf(format, arguments...))
		r.remaining = nil
	}
}

func (r *byteReader) readBytes(count int) []byte {
	if count > len(r.remaining) {
		r.reject("expected %d bytes, found %d", count, len(r.remaining))
		return make([]byte, count)
	}
	result := r.remaining[:count]
	r.remaining = r.remaining[count:]
	return result
}

func (r *byteReader) readHash() merkle.Hash { return merkle.Hash(r.readBytes(len(merkle.Hash{}))) }

func (r *byteReader) readVarint() uint64 {
	value, size := binary.Uvarint(r.remaining)
	if size != countVarintBytes(value) {
		r.reject("truncated or non-canonical integer")
		return 0
	}
	r.remaining = r.remaining[size:]
	return value
}
