package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/testing/simulation"
)

// groupSyncEnv adds *delay to each sync, and runs one at a time. A write that arrives during a sync waits for the next.
type groupSyncEnv struct {
	node.Env
	delay     *time.Duration
	waiting   []func()
	isSyncing bool
}

func (e *groupSyncEnv) Persist(store storage.Store, batch *storage.Batch, durable func()) {
	e.Env.Persist(store, batch, func() {
		if durable != nil {
			e.waiting = append(e.waiting, durable)
		}
		e.startSync()
	})
}

func (e *groupSyncEnv) startSync() {
	if e.isSyncing || len(e.waiting) == 0 {
		return
	}
	callbacks := e.waiting
	e.waiting, e.isSyncing = nil, true
	e.After(*e.delay, func() {
		for _, callback := range callbacks {
			callback()
		}
		e.isSyncing = false
		e.startSync()
	})
}

// All four disks become slow at once. A block needs two votes, each of which may wait for two syncs, and one sync reveals the delay.
// The times are virtual.
func TestTimeoutsAdaptToSlowSyncs(t *testing.T) {
	t.Parallel()
	for _, slowDelay := range []time.Duration{1500 * time.Millisecond, 5 * time.Second} {
		t.Run(fmt.Sprint("syncDelay=", slowDelay), func(t *testing.T) {
			forEachSeed(t, 2, func(t *testing.T, seed uint64) {
				var syncDelay time.Duration
				n := newNetwork(t, seed, networkOptions{size: makeSize(4), faultyCount: 4, startFaulty: func(env node.Env, config Config) error {
					_, err := Start(&groupSyncEnv{Env: env, delay: &syncDelay}, config)
					return err
				}})
				// The fixture ignores the messages of the nodes that startFaulty runs.
				n.AddObserver(func(_, _ peer.ID, message node.Message) {
					if run, isRun := message.(*protocol.FinalizedBlocks); isRun {
						for index := range run.Blocks {
							n.auditBlock(&run.Blocks[index])
						}
					}
				})
				n.runLoad(loadInterval, 2*time.Second)
				syncDelay = slowDelay
				n.runLoad(loadInterval, time.Second)
				height := n.tipHeight
				require.True(t, n.RunUntil(func() bool { return n.tipHeight > height }, 6*slowDelay-time.Second))
			})
		})
	}
}

// Proposals that suddenly take longer than a block may be backdated are refused until f+1 leaders have each sent one. The times are virtual.
func TestOrderingAdaptsToADelayAboveTheBackdatingLimit(t *testing.T) {
	t.Parallel()
	const delay, maxPause = 10 * time.Second, 200 * time.Second
	for seed := uint64(1); seed <= 4; seed++ {
		n := newNetwork(t, seed, networkOptions{size: makeSize(4), hasLinkState: true})
		n.runLoad(loadInterval, 2*time.Second)
		n.SetNetwork(simulation.Network{Delay: delay, Jitter: delay / 10})
		n.runLoad(loadInterval, time.Second)
		n.RunFor(3 * delay)
		height := n.tipHeight
		require.True(t, n.RunUntil(func() bool { return n.tipHeight > height }, maxPause-3*delay),
			"seed %d: no block is finalized within %s of the start of a delay of %s", seed, maxPause, delay)
	}
}
