package timestamp_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/timestamp"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// addFollower returns the prover of a gateway whose upstream is the one with upstreamIndex.
func (f *fixture) addFollower(index, upstreamIndex int) (prover *timestamp.Prover) {
	f.world.AddNode(peer.ID{Role: peer.Gateway, Index: index}, func(env node.Env) error {
		prover = timestamp.NewProver(env, f.committee, func() []peer.ID { return []peer.ID{{Role: peer.Gateway, Index: upstreamIndex}} })
		return nil
	})
	return prover
}

// countRequests returns the number of TimeRequests by the index of the gateway.
func (f *fixture) countRequests() map[int]int {
	counts := map[int]int{}
	f.world.AddObserver(func(from, _ peer.ID, message node.Message) {
		if _, isRequest := message.(*protocol.TimeRequest); isRequest {
			counts[from.Index]++
		}
	})
	return counts
}

func (f *fixture) requireProofs(t *testing.T, prover *timestamp.Prover, count int) {
	provenCount := 0
	for index := range count {
		challenge := protocol.Hash{byte(index), byte(index >> 8)}
		prover.ProveTime(challenge, func(proof protocol.TimeProof, err error) {
			require.NoError(t, err)
			require.NoError(t, proof.CheckPath(challenge))
			if provenCount++; index%500 == 0 {
				require.NoError(t, f.committee.Signatures().VerifyTimeProof(challenge, &proof))
			}
		})
	}
	require.True(t, f.world.RunUntil(func() bool { return provenCount == count }, 2*protocol.TimeTolerance))
}

func TestFollowersGetTheirProofsThroughUpstreams(t *testing.T) {
	f := newFixture(t)
	f.addFollower(1, 0)
	counts := f.countRequests()
	f.requireProofs(t, f.addFollower(2, 1), 1500)
	require.Len(t, counts, 1)
	require.Positive(t, counts[0])
}

func TestFailedRelayFallsBackToTheConsensusNodes(t *testing.T) {
	t.Run("cycle", func(t *testing.T) {
		f := newFixture(t)
		f.addFollower(1, 2)
		f.requireProofs(t, f.addFollower(2, 1), 3)
	})
	t.Run("absent", func(t *testing.T) {
		f := newFixture(t)
		f.requireProofs(t, f.addFollower(2, 1), 1500)
	})
	t.Run("other ledger", func(t *testing.T) {
		f := newFixture(t)
		other := *f.committee
		other.GenesisHash[0]++
		f.committee = &other
		prover, counts := f.addFollower(1, 0), f.countRequests()
		var failure error
		prover.ProveTime(protocol.Hash{1}, func(_ protocol.TimeProof, err error) { failure = err })
		f.world.RunFor(2 * protocol.TimeTolerance)
		require.ErrorIs(t, failure, timestamp.ErrNoQuorum, "neither the upstream's proof nor the shares are valid")
		require.Positive(t, counts[1])
	})
}
