package topology

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func readText(t *testing.T, text string) (*Topology, error) {
	path := filepath.Join(t.TempDir(), "sites.json")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return Read(path)
}

func TestPublishedSitesFilesAreValid(t *testing.T) {
	paths, err := filepath.Glob("../../../bench/sites/*.json")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		_, err := Read(path)
		require.NoError(t, err)
	}
}

func TestDelayIsHalfOfTheRoundTrip(t *testing.T) {
	sites, err := readText(t, `{"sites": ["a", "b"], "round_trips_ms": [[0, 65], [65, 2]]}`)
	require.NoError(t, err)
	require.Equal(t, 32500*time.Microsecond, sites.GetDelay(1, 0))
	require.Equal(t, time.Millisecond, sites.GetDelay(1, 1))
}

func TestReadNamesTheInvalidValue(t *testing.T) {
	for text, expected := range map[string]string{
		`{"sites": [], "round_trips_ms": []}`:                         "sites is empty",
		`{"sites": ["a", "a"], "round_trips_ms": [[0, 1], [1, 0]]}`:   `sites[1] is "a"`,
		`{"sites": ["a", "b"], "round_trips_ms": [[0, 1]]}`:           "has 1 rows",
		`{"sites": ["a", "b"], "round_trips_ms": [[0, 1], [1]]}`:      "round_trips_ms[1] has 1 values",
		`{"sites": ["a", "b"], "round_trips_ms": [[0, -1], [-1, 0]]}`: "from a to b is -1 ms",
		`{"sites": ["a", "b"], "round_trips_ms": [[0, 1], [2, 0]]}`:   "opposite direction",
	} {
		_, err := readText(t, text)
		require.ErrorContains(t, err, expected)
	}
}

func TestLabelings(t *testing.T) {
	sites := NewEquidistant(2, time.Second)
	for labeling, expected := range map[Labeling][]string{
		TrueLabels:   {"region0", "region1", "region0", "region1"},
		NoLabels:     {"", "", "", ""},
		WrongLabels:  {"region0", "region0", "region1", "region1"},
		UniqueLabels: {"region0-0", "region1-1", "region0-2", "region1-3"},
	} {
		for index, label := range expected {
			require.Equal(t, label, sites.GetLabel(labeling, index, sites.GetSite(index)), "labeling=%s", labeling)
		}
	}
}
