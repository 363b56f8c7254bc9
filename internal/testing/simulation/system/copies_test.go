//go:build fakecrypto

package system

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

func TestEveryCopyIsAnsweredThroughRandomFaults(t *testing.T) {
	const faultDuration, groupInterval = 4 * time.Second, 100 * time.Millisecond
	noticeCount := 0
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount, 4); seed++ {
		_, err := runScenario(seed, getLog(), func(r *run) error {
			if r.isCollusion {
				return nil
			}
			r.world.AddObserver(func(_, _ peer.ID, message node.Message) {
				if _, isNotice := message.(*protocol.ClaimNotice); isNotice {
					noticeCount++
				}
			})
			r.client = startClient(r, 0)
			r.client.sendsCopies, r.client.maxGroupSize = true, 40
			for delay := groupInterval; delay < warmUpDuration+faultDuration; delay += groupInterval {
				r.world.After(delay, r.client.submitNew)
			}
			r.scheduleFaults(warmUpDuration, faultDuration)
			if _, err := r.runUntil(func() bool { return false }, warmUpDuration+faultDuration); err != nil {
				return err
			}
			return r.checkLiveness()
		}, func(r *run) { r.windowTransactions, r.chunkTransactions = 10_000, 32 })
		require.NoError(t, err)
	}
	if noticeCount == 0 {
		t.Error("no registrar found a copy")
	}
}
