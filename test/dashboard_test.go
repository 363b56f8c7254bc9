//go:build linux

package test

import (
	"io/fs"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The test reads the source, because a node exports some metrics only with an archive, a stall or a refusal.
func TestDashboardAndAlertsNameExistingMetrics(t *testing.T) {
	literalPattern, isDefined := regexp.MustCompile(`"(remint_\w+)"`), map[string]bool{}
	for _, directory := range []string{"assembly", "ledger", "market", "role", "runtime"} {
		require.NoError(t, filepath.WalkDir(filepath.Join("../internal", directory), func(path string, _ fs.DirEntry, err error) error {
			if strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go") {
				for _, match := range literalPattern.FindAllSubmatch(readFile(t, path), -1) {
					isDefined[string(match[1])] = true
				}
			}
			return err
		}))
	}
	dashboard := readFile(t, "../deploy/dashboard.json")
	require.NotEmpty(t, decodeJSON[struct{ Panels []any }](t, dashboard).Panels)
	for _, metric := range regexp.MustCompile(`remint_\w+`).FindAllString(string(dashboard)+string(readFile(t, "../deploy/alerts.yml")), -1) {
		if !isDefined[strings.TrimSuffix(metric, "_bucket")] {
			t.Errorf("no node defines the metric %s", metric)
		}
	}
}
