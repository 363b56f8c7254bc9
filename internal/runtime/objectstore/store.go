// Package objectstore keeps named, immutable objects in a directory or an S3-compatible bucket.
package objectstore

import (
	"bytes"
	"errors"
	"io"
)

// ErrNotFound reports that a reachable store has no object of a name. Every other error may be temporary.
var ErrNotFound = errors.New("object does not exist")

// Store holds objects under slash-separated names. It is safe for concurrent use, and its calls block.
type Store interface {
	// WriteObject creates or replaces an object with the bytes of write, atomically and durably. It
	// changes nothing if write fails.
	WriteObject(name string, write func(io.Writer) error) error
	// ReadRange returns byteCount bytes from offset, or fewer at the end of the object.
	ReadRange(name string, offset int64, byteCount int) ([]byte, error)
	// ReadSuffix returns the last byteCount bytes, or all of a shorter object.
	ReadSuffix(name string, byteCount int) ([]byte, error)
	// ListObjects visits the names of all objects below directory, at any depth.
	ListObjects(directory string, visit func(name string)) error
}

// readUpTo returns at most byteCount bytes of reader. Unlike io.ReadFull, it tells the end of the data
// from a broken connection.
func readUpTo(reader io.Reader, byteCount int) ([]byte, error) {
	buffer := bytes.NewBuffer(make([]byte, 0, byteCount+bytes.MinRead))
	_, err := buffer.ReadFrom(io.LimitReader(reader, int64(byteCount)))
	return buffer.Bytes(), err
}
