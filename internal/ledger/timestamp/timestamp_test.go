package timestamp_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/ledger/timestamp"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
)

// fixture is one gateway and 4 consensus nodes, of which the first signs with a wrong key.
type fixture struct {
	world        *simulation.World
	committee    *protocol.Committee
	signers      []*simulation.Node
	gateway      *simulation.Node
	prover       *timestamp.Prover
	requestCount int
}

func newFixture(t testing.TB) *fixture {
	size := devkeys.Size{Clusters: 1, ClusterSize: 4, Consensus: 4, Executors: 4, Verifiers: 4}
	genesis, identities := devkeys.Deal(protocol.Hash{1}, size)
	genesis.StateRoot = protocol.Hash{1}
	committee, err := protocol.NewCommittee(genesis)
	require.NoError(t, err)
	f := &fixture{world: simulation.NewWorld(1, simulation.Options{}), committee: committee}
	for _, id := range committee.ListIDs(peer.Consensus) {
		f.signers = append(f.signers, f.world.AddNode(id, func(env node.Env) error {
			key := identities[id].ShareKey
			if id.Index == 0 {
				key = identities[id].VoteKey
				node.Handle(env, func(peer.ID, *protocol.TimeRequest) { f.requestCount++ }, peer.Gateway)
			}
			timestamp.StartSigner(env, committee, key)
			return nil
		}))
	}
	f.gateway = f.world.AddNode(peer.ID{Role: peer.Gateway}, func(env node.Env) error {
		f.prover = timestamp.NewProver(env, committee, func() []peer.ID { return nil })
		return nil
	})
	f.world.RunFor(time.Second)
	return f
}

func (f *fixture) proveTime(t testing.TB, challenge protocol.Hash) (proof protocol.TimeProof, err error) {
	isDone := false
	f.prover.ProveTime(challenge, func(result protocol.TimeProof, failure error) {
		proof, err, isDone = result, failure, true
	})
	require.True(t, f.world.RunUntil(func() bool { return isDone }, time.Minute))
	return proof, err
}

func TestChallengesShareBoundedBatches(t *testing.T) {
	f := newFixture(t)
	provenCount, refusedCount := 0, 0
	for index := range timestamp.MaxBatchChallenges + 11 {
		challenge := protocol.Hash{byte(index), byte(index >> 8)}
		f.prover.ProveTime(challenge, func(proof protocol.TimeProof, err error) {
			if err != nil {
				require.ErrorIs(t, err, timestamp.ErrBatchFull)
				refusedCount++
				return
			}
			provenCount++
			root, err := proof.Path.ComputeRoot(merkle.HashLeaf(challenge[:]))
			require.NoError(t, err)
			require.Equal(t, proof.Request.Root, root)
		})
	}
	f.world.RunFor(time.Minute)
	require.Equal(t, []int{timestamp.MaxBatchChallenges + 1, 10, 2}, []int{provenCount, refusedCount, f.requestCount})
}

func TestProofBindsChallengeAndTime(t *testing.T) {
	f, challenge := newFixture(t), protocol.Hash{7}
	startTime := f.world.Now()
	proof, err := f.proveTime(t, challenge)
	require.NoError(t, err)
	require.NoError(t, f.committee.Signatures().VerifyTimeProof(challenge, &proof))
	require.Equal(t, uint64(startTime.UnixMilli()), proof.Request.TimeMs)
	require.Error(t, f.committee.Signatures().VerifyTimeProof(protocol.Hash{8}, &proof))
	proof.Request.TimeMs--
	require.Error(t, f.committee.Signatures().VerifyTimeProof(challenge, &proof))
}

func TestWrongTimeGetsNoProof(t *testing.T) {
	for _, skew := range []time.Duration{-2 * protocol.TimeTolerance, 2 * protocol.TimeTolerance} {
		f := newFixture(t)
		// One honest node also has the wrong time.
		f.gateway.SetClockSkew(skew)
		f.signers[1].SetClockSkew(skew)
		_, err := f.proveTime(t, protocol.Hash{1})
		require.ErrorIs(t, err, timestamp.ErrNoQuorum)

		f.gateway.SetClockSkew(0)
		f.signers[1].SetClockSkew(0)
		_, err = f.proveTime(t, protocol.Hash{2})
		require.NoError(t, err)
	}
}

// The faulty node is down, or reports the gateway's wrong time or another one. The honest clocks differ by 1 s.
func TestProofDoesNotDependOnTheClockOfTheGateway(t *testing.T) {
	for _, skew := range []time.Duration{-24 * time.Hour, -3 * time.Second, -2 * time.Second, 0, 2 * time.Second, 15 * time.Second} {
		for _, faultySkew := range []time.Duration{0, skew, -time.Hour, time.Hour} {
			f, challenge := newFixture(t), protocol.Hash{1}
			f.gateway.SetClockSkew(skew)
			f.signers[1].SetClockSkew(-500 * time.Millisecond)
			f.signers[2].SetClockSkew(500 * time.Millisecond)
			if f.signers[0].SetClockSkew(faultySkew); faultySkew == 0 {
				f.signers[0].Crash()
			}
			proof, err := f.proveTime(t, challenge)
			require.NoError(t, err, "skew=%s, faultySkew=%s", skew, faultySkew)
			require.NoError(t, f.committee.Signatures().VerifyTimeProof(challenge, &proof))
			require.WithinDuration(t, f.world.Now(), time.UnixMilli(int64(proof.Request.TimeMs)), time.Second)
		}
	}
}

// One challenge is in flight and one waits when the gateway's Env stops.
func TestOpenChallengesContinueInTheNextEpoch(t *testing.T) {
	f, provenCount := newFixture(t), 0
	for _, challenge := range []protocol.Hash{{1}, {2}} {
		f.prover.ProveTime(challenge, func(proof protocol.TimeProof, err error) {
			require.NoError(t, err)
			require.NoError(t, f.committee.Signatures().VerifyTimeProof(challenge, &proof))
			provenCount++
		})
	}
	f.gateway.Crash()
	f.world.AddNode(peer.ID{Role: peer.Gateway, Index: 1}, func(env node.Env) error {
		f.prover = f.prover.EnterEpoch(env, f.committee)
		return nil
	})
	f.world.RunFor(protocol.TimeTolerance)
	require.Equal(t, 2, provenCount)
}

func FuzzTimeProof(f *testing.F) {
	network, challenge := newFixture(f), protocol.Hash{7}
	genuine, err := network.proveTime(f, challenge)
	require.NoError(f, err)
	f.Add(wire.Encode(&genuine))
	f.Fuzz(func(t *testing.T, data []byte) {
		var proof protocol.TimeProof
		if wire.Decode(data, &proof) == nil && network.committee.Signatures().VerifyTimeProof(challenge, &proof) == nil {
			require.Equal(t, genuine.Request, proof.Request)
		}
	})
}
