//go:build fakecrypto

package system

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/testing/simulation"
)

// More than protocol.MaxDrawnHeights blocks fit between a draw and its seal.
func TestShortBlockIntervalKeepsSealLagBounded(t *testing.T) {
	const verifierDelay, submitInterval, loadDuration = 700 * time.Millisecond, 6 * time.Millisecond, 15 * time.Second
	_, err := runScenario(3, getLog(), func(r *run) error {
		s := diskScenario{r, t}
		r.world.SetLinkDelay(func(from, to peer.ID) time.Duration {
			if from.Role == peer.Verifier || to.Role == peer.Verifier {
				return verifierDelay
			}
			return time.Millisecond
		})
		r.client = startClient(r, 0)
		r.client.maxGroupSize = 1
		s.runFor(warmUpDuration)
		var maxLag uint64
		for range loadDuration / submitInterval {
			r.client.submitNew()
			s.runFor(submitInterval)
			maxLag = max(maxLag, uint64(len(r.checker.chain)-1)-r.checker.getSealedHeight())
		}
		t.Logf("sealedHeight=%d, maxLag=%d, pendingCount=%d", r.checker.getSealedHeight(), maxLag, r.client.pendingCount)
		require.GreaterOrEqual(t, maxLag, uint64(protocol.MaxDrawnHeights))
		require.Less(t, maxLag, uint64(2*protocol.MaxDrawnHeights))
		return r.checkLiveness()
	}, func(r *run) {
		r.isFaultFree, r.windowTransactions, r.blockIntervalMs = true, 10_000, 4
		r.size = devkeys.Size{Clusters: 2, ClusterSize: 3, Consensus: 4, Executors: 4, Verifiers: 4}
		r.network = simulation.Network{Delay: time.Millisecond}
		r.world.SetNetwork(r.network)
	})
	require.NoError(t, err)
}
