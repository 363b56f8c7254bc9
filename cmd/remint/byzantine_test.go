//go:build byzantine

package main

import (
	"io"
	"strings"
	"testing"
)

func TestMoreFaultyNodesThanTheRoleHasIsAnError(t *testing.T) {
	command := newRootCommand()
	command.SetArgs([]string{
		"devnet", "--dir", t.TempDir(), "--accounts", "10", "--byzantine", "verifier:silent:5", "--byzantine", "verifier:approve-all:3",
	})
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	const expected = "8 verifier nodes, but the network has 7"
	if err := command.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error %v, expected %q", err, expected)
	}
}
