package launch

import (
	"testing"

	"github.com/remint/remint/internal/protocol/peer"
)

func TestGCPercentBoundsGarbage(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: 100, 1 << 30: 100, 2 << 30: 50, 4 << 30: 25, 64 << 30: minGCPercent} {
		if actual := runtimeBudgets[peer.Executor].computeGCPercent(liveBytes, 0); actual != expected {
			t.Errorf("computeGCPercent(%d)=%d, expected %d", liveBytes, actual, expected)
		}
	}
}

func TestGCPercentKeepsTheReservedHeapInUse(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: 800, 8 << 20: 400, 64 << 20: 100} {
		if actual := runtimeBudgets[peer.Verifier].computeGCPercent(liveBytes, 0); actual != expected {
			t.Errorf("computeGCPercent(%d)=%d, expected %d", liveBytes, actual, expected)
		}
	}
}

func TestStacksCountAgainstTheGarbage(t *testing.T) {
	for stackBytes, expected := range map[uint64]int{0: 50, 512 << 20: 25, 2 << 30: minGCPercent} {
		if actual := runtimeBudgets[peer.Gateway].computeGCPercent(2<<30, stackBytes); actual != expected {
			t.Errorf("stackBytes=%d gives GOGC=%d, expected %d", stackBytes, actual, expected)
		}
	}
}
