package sealing

import (
	"fmt"
	"testing"
	"time"
)

// The delays span the deadlines, the repeats and the abandoning of missing checks.
func TestEveryOrderOfApprovalsAndTimeoutsSeals(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, networkOptions{seed: seed, verifierCount: 76})
			n.verifiers.maxExtraDelay = 200 * time.Millisecond << (seed / 2)
			n.verifiers.setBehavior(silentVerifier, n.world.Random().Perm(76)[:seed%2*25]...)
			n.finalizeBlock(2)
			n.waitUntilSealed()
			if n.sumCounter("hedged_checks") == 0 && seed%2 == 1 {
				t.Error("hedged_checks=0, expected a timeout for the silent verifiers")
			}
		})
	}
}
