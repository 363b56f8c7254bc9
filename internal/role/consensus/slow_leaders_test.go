package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
)

// cycleDuration exceeds 7 periods, in which each of 7 nodes is the first candidate once.
const cycleDuration = 20 * time.Second

// slowSyncEnv adds *delay to each sync.
type slowSyncEnv struct {
	node.Env
	delay *time.Duration
}

func (e slowSyncEnv) Persist(store storage.Store, batch *storage.Batch, durable func()) {
	e.Env.Persist(store, batch, func() { e.After(*e.delay, durable) })
}

// startSlowNetwork returns 7 nodes under load. The node with index i takes syncDelays[i] longer for each sync.
func startSlowNetwork(t *testing.T, seed uint64, syncDelays []time.Duration) *network {
	n := newNetwork(t, seed, networkOptions{
		size: makeSize(7), faultyCount: len(syncDelays),
		startFaulty: func(env node.Env, config Config) error {
			_, err := Start(slowSyncEnv{env, &syncDelays[env.Self().Index]}, config)
			return err
		},
	})
	n.requireProgress()
	n.runLoad(n.getBlockInterval(), 4*time.Second)
	return n
}

func TestSlowNodesDoNotLeadUntilTheyRecover(t *testing.T) {
	forEachSeed(t, 4, func(t *testing.T, seed uint64) {
		syncDelays := []time.Duration{150 * time.Millisecond, 150 * time.Millisecond}
		n := startSlowNetwork(t, seed, syncDelays)
		nullifyCount := 0
		n.AddObserver(func(_, _ peer.ID, message node.Message) {
			if votes, isVotes := message.(*simplex.Votes); isVotes {
				for _, vote := range votes.Votes {
					if vote.Kind == simplex.Nullify {
						nullifyCount++
					}
				}
			}
		})
		counts := n.countProposals(cycleDuration)
		require.Zero(t, counts[0]+counts[1], "proposals of the slow nodes")
		require.Zero(t, nullifyCount)

		clear(syncDelays)
		n.runLoad(n.getBlockInterval(), 10*time.Second)
		require.Len(t, n.countProposals(cycleDuration), 7)
	})
}

// Passing over more nodes would give f faulty nodes that claim to be fast most of the views.
func TestOnlyTheSlowestFNodesArePassedOver(t *testing.T) {
	forEachSeed(t, 4, func(t *testing.T, seed uint64) {
		const unit = 10 * time.Millisecond
		n := startSlowNetwork(t, seed, []time.Duration{4 * unit, 4 * unit, 2 * unit, 2 * unit, 2 * unit})
		counts := n.countProposals(cycleDuration)
		require.Zero(t, counts[0]+counts[1], "proposals of the slowest nodes")
		require.Len(t, counts, 5)
	})
}
