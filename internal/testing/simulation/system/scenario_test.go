//go:build fakecrypto

package system

import (
	"cmp"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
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

func TestLostBatchIsVoidedAndSealedWithinFiveSeconds(t *testing.T) {
	for seed := range uint64(12) {
		_, err := runScenario(seed, nil, func(r *run) error {
			r.client = startClient(r, 0)
			r.world.After(warmUpDuration, r.client.submitNew)
			lostHeader, err := r.loseNextBatch()
			if err != nil {
				return err
			}
			if isOrdered, err := r.runUntil(func() bool { return r.checker.isOrdered[lostHeader] }, time.Minute); err != nil || !isOrdered {
				return cmp.Or(err, errors.New("the lost batch is not ordered"))
			}
			height, orderedAt := uint64(len(r.checker.chain)-1), r.world.Now()
			isSealed, err := r.runUntil(func() bool { return r.checker.getSealedHeight() >= height }, 5*time.Second)
			if voidCount := r.report.Counts["void_batch"]; err != nil || !isSealed || voidCount == 0 {
				return cmp.Or(err, fmt.Errorf("isSealed=%t with %d voids at height %d, expected a seal and a void within 5 s", isSealed, voidCount, height))
			}
			t.Logf("seed %d: sealed %s after the ordering", seed, r.world.Now().Sub(orderedAt))
			r.checker.checkVoids()
			return r.checkLiveness()
		}, func(r *run) { r.isFaultFree = true })
		require.NoError(t, err)
	}
}

// loseNextBatch waits for a certificate and erases the disks of all executors. No other holder serves
// its batch.
func (r *run) loseNextBatch() (header protocol.BatchHeader, err error) {
	r.addFilter(func(_ peer.ID, message node.Message) bool {
		switch message := message.(type) {
		case *protocol.CertificateNotice:
			header = cmp.Or(header, message.Certificate.Header)
		case *protocol.BatchReply:
			return message.Batch.Header == header
		case *protocol.BatchOffer:
			return message.Batch.Header == header
		}
		return false
	})
	_, err = r.runUntil(func() bool { return header.TransactionCount > 0 }, time.Minute)
	for _, m := range r.members {
		if m.ID().Role == peer.Executor {
			m.RestartWithEmptyDisk()
		}
	}
	return header, err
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
