package main

import (
	"io"
	"os"
	"strings"
	"testing"
)

func TestErrorsNameTheCause(t *testing.T) {
	t.Chdir(t.TempDir())
	trace := `{"at_ms":0,"op":"get_drop","drop":0}` + "\n" + `{"at_ms":3600000,"op":"get_drop"}`
	if err := os.WriteFile("trace.jsonl", []byte(trace), 0o600); err != nil {
		t.Fatal(err)
	}
	for line, expected := range map[string]string{
		"network unknown":                  `unknown command "unknown"`,
		"genesis unknown":                  `unknown command "unknown"`,
		"wallet unknown":                   `unknown command "unknown"`,
		"status":                           "no network selected",
		"get item 1":                       "expected " + getTargets,
		"get drop x":                       `argument "x"`,
		"audit --sample 0":                 "--sample is 0",
		"devnet --dir net --profile large": `unknown profile "large"`,
		"devnet --dir net --verifiers 0":   "0 verifier nodes",
		"load --workload unknown":          `workload="unknown"`,
		// The trace is checked before a network is needed.
		"load --trace trace.jsonl": `trace line 2: field "drop" is missing`,
	} {
		command := newRootCommand()
		command.SetArgs(strings.Fields(line))
		command.SetOut(io.Discard)
		if err := command.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error %v, expected %q", line, err, expected)
		}
	}
}
