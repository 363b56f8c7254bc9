//go:build linux && byzantine && promises

package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"sync"
	"time"

	"github.com/stretchr/testify/require"
)

// An archive segment, an index segment and the least retention of a real network have 1,024, 4,096 and 10,000
// heights. The scaled values keep those ratios.
const (
	scaledIndexSegmentHeights, scaledRetainedHeights = 4 * segmentHeights, 10 * segmentHeights
	scaledNonceRetention                             = 10 * time.Second
)

// sourcePatch replaces the matches of the regular expression pattern in the source file with path.
type sourcePatch struct{ path, pattern, replacement string }

func patchConstant(path, name string, value int64) sourcePatch {
	return sourcePatch{path, name + ` += [0-9_]+\n`, fmt.Sprintf("%s = %d\n", name, value)}
}

// buildScaledBinary returns a binary that differs only in two constants, which a short run would never reach.
var buildScaledBinary = sync.OnceValues(func() (string, error) {
	return buildPatchedBinary("scaled",
		patchConstant("../internal/ledger/contract/nonces.go", "NonceRetentionMs", scaledNonceRetention.Milliseconds()),
		patchConstant("../internal/market/index/index.go", "maxSegmentHeights", scaledIndexSegmentHeights))
})

// buildPatchedBinary returns the path of a binary with patches, each for another file.
func buildPatchedBinary(name string, patches ...sourcePatch) (string, error) {
	outputPath, replacements := binaryPath+"-"+name, map[string]string{}
	for _, patch := range patches {
		sourcePath, pathErr := filepath.Abs(patch.path)
		source, err := os.ReadFile(sourcePath)
		pattern := regexp.MustCompile(patch.pattern)
		if !pattern.Match(source) {
			return "", errors.Join(fmt.Errorf("%s has no match of %s", patch.path, patch.pattern), pathErr, err)
		}
		replacements[sourcePath] = outputPath + "-" + filepath.Base(sourcePath)
		err = os.WriteFile(replacements[sourcePath],
			pattern.ReplaceAllLiteral(source, []byte(patch.replacement)), 0o600)
		if err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err := errors.Join(err, os.WriteFile(outputPath+".json", overlay, 0o600)); err != nil {
		return "", err
	}
	if output, err := exec.Command("go", "build", "-overlay", outputPath+".json", "-o", outputPath, "../cmd/remint").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", outputPath, err, output)
	}
	return outputPath, nil
}

func (s *scenario) selectScaledBinary() {
	var err error
	s.binaryPath, err = buildScaledBinary()
	require.NoError(s.T, err)
}
