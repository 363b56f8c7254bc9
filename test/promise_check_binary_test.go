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

// buildScaledBinary returns a binary that differs only in two constants, which a short run would never reach.
var buildScaledBinary = sync.OnceValues(func() (string, error) {
	outputPath, replacements := binaryPath+"-scaled", map[string]string{}
	for _, constant := range []struct {
		path, name string
		value      int64
	}{
		{"../internal/ledger/contract/nonces.go", "NonceRetentionMs", scaledNonceRetention.Milliseconds()},
		{"../internal/market/index/index.go", "maxSegmentHeights", scaledIndexSegmentHeights},
	} {
		sourcePath, pathErr := filepath.Abs(constant.path)
		source, err := os.ReadFile(sourcePath)
		definition := regexp.MustCompile(constant.name + ` += [0-9_]+\n`)
		if !definition.Match(source) {
			return "", errors.Join(fmt.Errorf("%s does not define %s", constant.path, constant.name), pathErr, err)
		}
		replacements[sourcePath] = outputPath + "-" + filepath.Base(sourcePath)
		if err := os.WriteFile(replacements[sourcePath], definition.ReplaceAll(source, fmt.Appendf(nil, "%s = %d\n", constant.name, constant.value)), 0o600); err != nil {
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
})

func (s *scenario) selectScaledBinary() {
	var err error
	s.binaryPath, err = buildScaledBinary()
	require.NoError(s.T, err)
}
