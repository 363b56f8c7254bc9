// Package require provides assertions on errors, which stop the test when they fail.
package require

import (
	"strings"
	"testing"
)

// NoError requires that err is nil.
func NoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// ErrorContains requires that the text of err contains expected.
func ErrorContains(t testing.TB, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error=%v, expected one with %q", err, expected)
	}
}
