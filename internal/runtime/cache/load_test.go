package cache

import (
	"errors"
	"io"
	"testing"
)

func TestLoadValueKeepsValuesButNoErrors(t *testing.T) {
	c := NewGenerational[int, func() (int, error)](2)
	if _, err := LoadValue(c, 1, func() (int, error) { return 0, io.EOF }); !errors.Is(err, io.EOF) {
		t.Fatalf("error %v, expected io.EOF", err)
	}
	for _, loaded := range []int{7, 8} {
		if value, err := LoadValue(c, 1, func() (int, error) { return loaded, nil }); value != 7 || err != nil {
			t.Fatalf("value=%d and error=%v, expected 7", value, err)
		}
	}
}
