package fileio

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

var errNULCharacter = errors.New("found a NUL character, as in UTF-32 or in UTF-16 without a byte order mark: save the file as UTF-8")

// textReader fails at the first NUL, which no text format of this project has.
type textReader struct{ io.Reader }

func (r textReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.Reader.Read(buffer)
	if bytes.IndexByte(buffer[:byteCount], 0) >= 0 {
		return 0, errNULCharacter
	}
	return byteCount, err
}

// NewTextReader returns source, which is UTF-8 or UTF-16 with a byte order mark, as UTF-8 without one.
func NewTextReader(source io.Reader) io.Reader {
	return textReader{transform.NewReader(source, unicode.BOMOverride(transform.Nop))}
}

// DecodeText is NewTextReader for the whole content of a file.
func DecodeText(data []byte) ([]byte, error) {
	return io.ReadAll(NewTextReader(bytes.NewReader(data)))
}

// ReadText returns the content of the text file at path, after DecodeText.
func ReadText(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if data, err = DecodeText(data); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return data, nil
}

// ReadPEM is ReadText for a concatenation of PEM files, each of which may have a UTF-8 byte order mark. Package pem would
// silently skip the block after one.
func ReadPEM(path string) ([]byte, error) {
	data, err := ReadText(path)
	return bytes.ReplaceAll(data, []byte("\uFEFF"), nil), err
}
