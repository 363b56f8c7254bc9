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
