package wire

import (
	"encoding/hex"
	"fmt"
)

// DecodeHex fills all of array from hexadecimal text. name identifies the value in the error.
func DecodeHex(name string, array, text []byte) error {
	if len(text) != 2*len(array) {
		return fmt.Errorf("%w: %s has %d characters, expected %d", ErrMalformed, name, len(text), 2*len(array))
	}
	if _, err := hex.Decode(array, text); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrMalformed, name, err)
	}
	return nil
}
