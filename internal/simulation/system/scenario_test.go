//go:build fakecrypto

package system

import (
	"fmt"
	"testing"
	"time"
)

func TestExecutorsRecoverHeightsThatNoneArchived(t *testing.T) {
	// minLostHeights exceeds the lag at which an executor prefers write sets to execution.
	const minLostHeights = 70
	_, err := runScenario(0, nil, func(r *run) error {
		r.client = startClient(r, 10*time.Second)
		restartExecutors := r.loseSeals()
		isReached, err := r.runUntil(func() bool { return r.checker.getSealedHeight() >= minLostHeights }, time.Minute)
		if err != nil {
			return err
		}
		if !isReached {
			return fmt.Errorf("the sealed height is %d, expected %d", r.checker.getSealedHeight(), minLostHeights)
		}
		restartExecutors()
		return r.checkLiveness()
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestVoidedTransactionsExecuteAfterResubmission(t *testing.T) {
	t.Run("alone", func(t *testing.T) { requireVoids(t, false) })
	t.Run("with random faults", func(t *testing.T) { requireVoids(t, true) })
}

// requireVoids withholds batches in one seed after another, until several seeds have voided one.
func requireVoids(t *testing.T, hasRandomFaults bool) {
	// A void needs a quorum of attestations, which only some draws of the fault allow.
	const maxSeedCount, minVoidingCount, faultDuration = 200, 3, 6 * time.Second
	voidingCount := 0
	for seed := range uint64(maxSeedCount) {
		report, err := runScenario(seed, nil, func(r *run) error {
			if r.isCollusion {
				return nil
			}
			r.client = startClient(r, faultDuration/2)
			endFault := r.withholdBatches()
			if hasRandomFaults {
				r.scheduleFaults(0, faultDuration)
			}
			if _, err := r.runUntil(func() bool { return false }, faultDuration); err != nil {
				return err
			}
			endFault()
			if err := r.checkLiveness(); err != nil {
				return err
			}
			r.checker.checkVoids()
			return r.checker.err
		})
		if err != nil {
			t.Fatal(err)
		}
		if voidingCount += min(report.Counts["void_batch"], 1); voidingCount == minVoidingCount {
			return
		}
	}
	t.Fatalf("%d of %d seeds voided a batch, expected %d", voidingCount, maxSeedCount, minVoidingCount)
}
