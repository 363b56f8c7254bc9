package aggregation

import (
	"os"
	"strconv"
)

// Temporary parameters of the experiments in journal/weights.md.
var (
	knobExponent = readKnob("WK", 2)
	knobMargin   = readKnob("WC", 1.25)
	knobBacklog  = readKnob("WQ", 2)
	knobOutlier  = readKnob("WO", 4)
	knobSpares   = readKnob("WS", 40)
	knobIdle     = readKnob("WI", 40)
	knobWide     = readKnob("WW", 40)
	knobNarrow   = readKnob("WN", 1)
	knobProgress = readKnob("WP", 10)
)

func readKnob(name string, value float64) float64 {
	if parsed, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return parsed
	}
	return value
}
