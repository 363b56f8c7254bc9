package sealing

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/testing/knownissue"
)

// Each case takes the seal of height 1 from node 0, which has shared the draw of a wrong result there. It returns the
// node's store afterwards.
func TestExclusionOutlastsAMissedSeal(t *testing.T) {
	t.Parallel()
	for name, missSeal := range map[string]func(*testNetwork) storage.Store{
		"the node enters the next epoch": func(n *testNetwork) storage.Store {
			store, err := OpenStore(n.nodes[0].Env(), 1)
			require.NoError(n.t, err)
			return store
		},
		"the node skips deleted records": func(n *testNetwork) storage.Store {
			n.sealers[0].table.skipToRecord(n.records[2])
			n.world.RunFor(time.Second)
			return n.sealers[0].store
		},
		"the node loses its disk": func(n *testNetwork) storage.Store {
			n.abstentions[0] = n.getTip().Height
			n.world.SetFilter(nil)
			n.nodes[0].RestartWithEmptyDisk()
			n.waitUntilSealed()
			return n.sealers[0].store
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t, networkOptions{})
			n.executors.honest = nil
			withholdChunks(n)
			n.runBlocks(2, 1)
			wrong := n.executors.makeResult(1, 1)
			n.executors.signResult(wrong, 0, 1)
			n.world.RunFor(time.Second)
			require.NotNil(t, wrong.draw)
			n.executors.nodes[0].Crash()
			n.executors.nodes[1].Crash()
			n.world.SetFilter(func(_, to peer.ID, _ node.Message) bool { return to != n.nodes[0].ID() })
			n.executors.signResult(n.executors.getCorrect(1), 2, 3)
			n.executors.signResult(n.executors.getCorrect(2), 2, 3)
			require.True(t, n.world.RunUntil(func() bool { return n.getSealedHeight() == 2 }, testTimeout))
			require.Zero(t, n.sealers[0].table.getSealedHeight())

			_, isExcluded, err := missSeal(n).Get(makeExclusionKey(&n.committee.Executors[0]))
			require.NoError(t, err)
			if !isExcluded {
				err = errors.New("executor 0 is not excluded, so it has new attempts at node 0")
			}
			knownissue.ExpectFailure(t, err)
		})
	}
}
