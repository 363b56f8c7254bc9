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
	// A void needs a quorum of attestations, which only some draws of the fault allow.
	const maxSeedCount = 40
	for seed := range uint64(maxSeedCount) {
		report, err := runScenario(seed, nil, func(r *run) error {
			if r.isCollusion {
				return nil
			}
			r.client = startClient(r, 3*time.Second)
			endFault := r.withholdBatches()
			if _, err := r.runUntil(func() bool { return false }, 6*time.Second); err != nil {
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
		if report.Counts["void_batch"] > 0 {
			return
		}
	}
	t.Fatalf("no batch was voided in %d seeds", maxSeedCount)
}
