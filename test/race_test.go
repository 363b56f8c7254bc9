//go:build linux && race

package test

import "os"

// With -race, the binary under test has the race detector too. A node or command exits at its first
// race, which fails the test and prints the report.
func init() {
	buildFlags = append(buildFlags, "-race")
	if err := os.Setenv("GORACE", "halt_on_error=1 atexit_sleep_ms=0"); err != nil {
		panic(err)
	}
}
