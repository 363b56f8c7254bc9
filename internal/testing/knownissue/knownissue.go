// Package knownissue marks the tests of the bugs in docs/known-issues.md as expected to fail.
package knownissue

import "testing"

// ExpectFailure takes the result of a check of the right behaviour. It skips t if the check failed, and otherwise
// fails t, so that a fix also removes the mark.
func ExpectFailure(t testing.TB, checkErr error) {
	t.Helper()
	AllowFailure(t, checkErr)
	t.Fatal("the known issue no longer shows: assert the behaviour directly, and remove the issue from docs/known-issues.md")
}

// AllowFailure is ExpectFailure for an issue that depends on timing. It never fails t.
func AllowFailure(t testing.TB, checkErr error) {
	t.Helper()
	if checkErr != nil {
		t.Skipf("known issue: %v", checkErr)
	}
}
