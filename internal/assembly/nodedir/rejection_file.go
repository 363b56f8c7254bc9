package nodedir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/ledger/outsideseal"
	"github.com/remint/remint/internal/wire"
)

// rejectionName is the file with the outsideseal.Rejection of a consensus node's operator.
const rejectionName = "seal-rejection.bin"

// WriteRejection replaces the operator's rejection, and returns the path of its file.
func (d *Directory) WriteRejection(rejection *outsideseal.Rejection) (path string, err error) {
	path = d.ResolvePath(rejectionName)
	return path, fileio.WriteAtomically(path, wire.Encode(rejection), 0o644)
}

// ReadRejection returns the unverified argument of WriteRejection, or nil. It is safe for concurrent use.
func (d *Directory) ReadRejection() (*outsideseal.Rejection, error) {
	path := d.ResolvePath(rejectionName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var rejection outsideseal.Rejection
	if err := wire.Decode(data, &rejection); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &rejection, nil
}
