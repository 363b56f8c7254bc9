package upstream

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyALedgerSlowerThanTheNetworkFallsBehind(t *testing.T) {
	const heightsPerSample = 10
	for name, test := range map[string]struct {
		initialLag, ledgerStep, networkStep uint64
		expected                            bool
	}{
		"current":                       {1, heightsPerSample, heightsPerSample, false},
		"at half the speed":             {0, heightsPerSample / 2, heightsPerSample, true},
		"stuck":                         {0, 0, heightsPerSample, true},
		"catching up":                   {1000, heightsPerSample + 1, heightsPerSample, false},
		"slower than a burst of seals":  {0, 2 * heightsPerSample, 10 * heightsPerSample, false},
		"as slow as an overloaded seal": {1, heightsPerSample / 2, heightsPerSample / 2, false},
		"stuck in a stall":              {5, 0, 0, false},
	} {
		window, hasFallenBehind := ProgressWindow{Period: 4 * time.Second}, false
		for index := range uint64(20) {
			height := index * test.ledgerStep
			window.AddSample(Progress{
				NetworkHeight: test.initialLag + index*test.networkStep,
				LedgerHeight:  height, LedgerTimeMs: height * uint64(SampleInterval.Milliseconds()) / heightsPerSample,
			})
			hasFallenBehind = hasFallenBehind || window.IsFallingBehind()
		}
		require.Equal(t, test.expected, hasFallenBehind, name)
	}
}
