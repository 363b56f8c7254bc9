package segments

import (
	"errors"
	"io"

	"github.com/remint/remint/internal/runtime/objectstore"
)

// getHeadName returns the name of the object with the latest seals, which is replaced as the chain grows.
func (a *Archive) getHeadName() string { return a.root + "/head" }

// ReadHead returns at most maxBytes of the unverified head, which are none if it does not exist.
func (a *Archive) ReadHead(maxBytes int) ([]byte, error) {
	// A read allocates its limit, which nearly every head is far below.
	const usualBytes = 2 << 10
	data, err := a.store.ReadSuffix(a.getHeadName(), min(maxBytes, usualBytes))
	if err == nil && len(data) == usualBytes {
		data, err = a.store.ReadSuffix(a.getHeadName(), maxBytes)
	}
	if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return nil, newOutageError(a.getHeadName(), err)
	}
	return data, nil
}

// WriteHead replaces the head by data.
func (a *Archive) WriteHead(data []byte) error {
	return a.store.WriteObject(a.getHeadName(), func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	})
}
