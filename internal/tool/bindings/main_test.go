package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/market"
)

func TestGeneratedFilesAreCurrent(t *testing.T) {
	const root = "../../.."
	files, err := generateFiles(root)
	require.NoError(t, err)
	for path, expected := range files {
		actual, err := os.ReadFile(filepath.Join(root, path))
		require.NoError(t, err)
		require.Equal(t, expected, string(actual), "%s is out of date: run `go generate ./internal/market`", path)
	}
}

func TestProbeFindsStructuredAndHashedKeys(t *testing.T) {
	reads, writes := probeInputs()
	require.Equal(t, []keyTemplate{{byte(2), "drop", byte(0), uint64(0)}}, reads[market.AwardEntry])
	require.Equal(t, []keyTemplate{{byte(2), "drop", byte(4), "entry"}, {byte(2), "drop", byte(2), "serial"}}, writes[market.AwardEntry])
	require.Equal(t, []keyTemplate{{byte(3), "reference"}}, writes[market.Issue])
	require.Equal(t, []keyTemplate{{byte(255), "publicKey"}}, reads[market.CreateAccount])
	require.Empty(t, reads[market.Transfer])
}
