//go:build linux

package test

import (
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var newArchivePath = flag.String("write-archive", "", "make TestStoredArchiveIsAccepted first write its fixture to the new `DIRECTORY`")

// The fixture is an archive of the ledger in testdata/format-1, and is never regenerated. A gateway
// replaces each object that it finds invalid, so an object that it leaves alone has the present format.
func TestStoredArchiveIsAccepted(t *testing.T) {
	const segmentHeights, groupSize = 1, 16
	n := reserveStoredNetwork(t)
	n.extractFixture("testdata/format-1")
	directory := n.getPath("archive")
	if require.NoError(t, os.Mkdir(directory, 0o700)); *newArchivePath == "" {
		runTar(t, "--extract", "--no-same-owner", "--file", "testdata/archive-1/segments.tar.gz", "--directory", directory)
	}
	paths, err := filepath.Glob(directory + "/*/*/*/*/*")
	require.NoError(t, err)
	stored := map[string]os.FileInfo{}
	for _, path := range paths {
		stored[path], err = os.Stat(path)
		require.NoError(t, err)
	}

	n.updateConfigs(map[string]any{"archive": map[string]any{"directory": directory, "segment_heights": segmentHeights}}, "gateway-0")
	n.startNodes("gateway-0")
	n.waitForMetric("remint_replica_sealed_height", 0, "gateway-0")
	sealedHeight := int(n.sumMetric("remint_replica_sealed_height", "gateway-0"))
	indexCount := sealedHeight/segmentHeights + sealedHeight/segmentHeights/groupSize*groupSize
	n.waitForMetric("remint_archive_index_objects_total", float64(indexCount-1), "gateway-0")
	if *newArchivePath != "" {
		require.NoError(t, os.Mkdir(*newArchivePath, 0o755))
		runTar(t, "--create", "--gzip", "--owner=0", "--group=0", "--file", filepath.Join(*newArchivePath, "segments.tar.gz"), "--directory", directory, ".")
		return
	}
	if len(paths) != sealedHeight/segmentHeights+indexCount || !strings.Contains(paths[len(paths)-1], "index-1") {
		t.Errorf("the fixture has the objects %q, expected the blocks and two levels of the index", paths)
	}
	for path, expected := range stored {
		if actual, err := os.Stat(path); err != nil || !actual.ModTime().Equal(expected.ModTime()) {
			t.Errorf("the gateway replaced %s; error: %v", path, err)
		}
	}
}
