// Package long keeps slow tests out of the default test run, which should take about 10 minutes on 2 cores.
package long

import (
	"flag"
	"testing"
)

// SkipByDefault skips t unless the build has the tag long or a -run pattern selected t.
func SkipByDefault(t testing.TB) {
	t.Helper()
	if !hasTag && flag.Lookup("test.run").Value.String() == "" {
		t.Skip("a long test needs -tags long or a -run pattern")
	}
}
