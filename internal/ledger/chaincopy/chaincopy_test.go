package chaincopy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

// fixture has one consensus node, and a BlockCopy on each of 4 executors.
type fixture struct {
	// demoted is the Demoted field of the results of addVerifier.
	demoted bitmap.Bitmap
	*simulation.World
	committee    *protocol.Committee
	identities   map[peer.ID]protocol.Identity
	consensus    node.Env
	tracker      *SyncTracker
	executors    []*simulation.Node
	copies       [4]*BlockCopy
	sealedHeight uint64
}

func newFixture(t *testing.T) *fixture {
	genesis, identities := devkeys.Deal(protocol.Hash{1},
		devkeys.Size{Clusters: 1, ClusterSize: 1, Consensus: 1, Executors: 4, Verifiers: 4})
	committee, err := protocol.NewCommittee(genesis)
	require.NoError(t, err)
	f := &fixture{World: simulation.NewWorld(1, simulation.Options{}), committee: committee, identities: identities}
	f.consensus = f.AddNode(peer.ID{Role: peer.Consensus}, nil).Env()
	f.tracker = StartSyncTracker(f.consensus, committee, func() {})
	for _, id := range committee.ListIDs(peer.Executor) {
		f.executors = append(f.executors, f.AddNode(id, func(env node.Env) (err error) {
			f.copies[id.Index], err = OpenBlockCopy(env, BlockCopyConfig{
				RequestRun: func(uint64) {},
				Committee:  committee, GetSeal: committee.GetBaseSeal,
				GetSealedHeight: func() uint64 { return f.sealedHeight },
			})
			return err
		}))
	}
	return f
}

// makeRun returns the blocks from firstHeight to lastHeight, with a valid finalization.
func (f *fixture) makeRun(firstHeight, lastHeight uint64) *protocol.FinalizedBlocks {
	run := &protocol.FinalizedBlocks{}
	for height := firstHeight; height <= lastHeight; height++ {
		run.Blocks = append(run.Blocks,
			protocol.Block{Header: protocol.BlockHeader{View: protocol.View(height), Height: height, TimeMs: height}})
	}
	statement := f.committee.Statements().EncodeFinalize(protocol.View(lastHeight),
		run.Blocks[len(run.Blocks)-1].Header.ComputeID())
	run.Finalization.Signers.Set(0)
	run.Finalization.Signature = f.identities[f.consensus.Self()].VoteKey.Sign(statement)
	return run
}

// addRun returns the copied height after the executors with indexes have received run.
func (f *fixture) addRun(run *protocol.FinalizedBlocks, indexes ...int) uint64 {
	for _, index := range indexes {
		f.copies[index].AddRun(run)
	}
	f.RunFor(time.Second)
	return f.tracker.GetCopiedHeight()
}

func TestHeightIsCopiedOnceMoreThanFExecutorsHaveEveryUnsealedBlock(t *testing.T) {
	f := newFixture(t)
	require.Zero(t, f.addRun(f.makeRun(1, 2), 0))
	require.EqualValues(t, 2, f.addRun(f.makeRun(1, 2), 1))
	require.EqualValues(t, 2, f.addRun(f.makeRun(5, 5), 0, 1))
	require.EqualValues(t, 2, f.addRun(f.makeRun(4, 4), 0, 1))
	require.EqualValues(t, 5, f.addRun(f.makeRun(2, 3), 0, 1))

	require.EqualValues(t, 5, f.addRun(f.makeRun(9, 9), 2, 3))
	f.sealedHeight = 8
	require.EqualValues(t, 9, f.addRun(nil))
}

func TestRestartedExecutorServesItsBlocksUpToAGap(t *testing.T) {
	f := newFixture(t)
	f.addRun(f.makeRun(1, 3), 0)
	f.sealedHeight = 5
	f.addRun(f.makeRun(6, 7), 0)
	f.executors[0].Restart()
	var replies []*protocol.FinalizedBlocks
	node.Handle(f.consensus,
		func(_ peer.ID, reply *protocol.FinalizedBlocks) { replies = append(replies, reply) }, peer.Executor)
	for _, fromHeight := range []uint64{2, 4} {
		f.consensus.Send(&protocol.BlockRequest{FromHeight: fromHeight}, f.executors[0].ID())
		f.RunFor(time.Second)
	}
	require.Equal(t, []*protocol.FinalizedBlocks{f.makeRun(2, 3), f.makeRun(6, 7)}, replies)
}

func TestPollCountsOnlyValidRepliesToItsOwnRequest(t *testing.T) {
	f := newFixture(t)
	f.addRun(f.makeRun(1, 3), 0)
	forged := f.makeRun(1, 9)
	forged.Blocks[8].Header.ChainState.SealedHeight = 8
	f.addRun(forged, 1)
	f.executors[3].Crash()
	collector, nonceOffset := f.AddNode(peer.ID{Role: peer.Collector}, nil).Env(), uint64(1)
	node.Handle(collector, func(sender peer.ID, request *TipRequest) {
		collector.Send(&TipReply{Nonce: request.Nonce + nonceOffset}, sender)
	}, peer.Consensus)

	poll := NewPoll(f.consensus, f.committee)
	poll.Start(func() {})
	f.RunFor(time.Second)
	require.ErrorContains(t, poll.CheckComplete(3), "waiting for [executor-1 executor-3]")
	f.executors[3].Restart()
	f.RunFor(time.Second)
	require.ErrorContains(t, poll.CheckComplete(3), "0 collectors")
	nonceOffset = 0
	f.RunFor(time.Second)
	require.NoError(t, poll.CheckComplete(3))
	require.EqualValues(t, 3, poll.ExecutorTip.GetHeight())
	require.Zero(t, poll.SealedHeight)
}

// addVerifier starts a verifier that syncs a draw for each of timesMs, signed over signedTimeOffsetMs more, and restarts.
func (f *fixture) addVerifier(t *testing.T, index int, signedTimeOffsetMs uint64, timesMs ...uint64) {
	var draws *DrawCopy
	var store storage.Store
	verifier := f.AddNode(peer.ID{Role: peer.Verifier, Index: index}, func(env node.Env) (err error) {
		if store, err = env.OpenStore("answers", storage.Small); err == nil {
			draws, err = OpenDrawCopy(env, f.committee, store)
		}
		return err
	})
	for _, timeMs := range timesMs {
		signed := protocol.ResultHeader{TimeMs: timeMs + signedTimeOffsetMs, Demoted: f.demoted}
		draw := f.identities[f.consensus.Self()].ShareKey.Sign(f.committee.Statements().EncodeDraw(signed.ComputeID()))
		var batch storage.Batch
		draws.AddTicket(&protocol.ChunkTicket{Header: protocol.ResultHeader{TimeMs: timeMs, Demoted: f.demoted}, Draw: draw}, &batch)
		verifier.Env().Persist(store, &batch, nil)
	}
	f.RunFor(time.Second)
	verifier.Restart()
	require.NoError(t, f.Err())
}

func TestPollFindsTheLatestDrawOfAllButFVerifiers(t *testing.T) {
	f := newFixture(t)
	f.addVerifier(t, 0, 0, 5, 7, 6)
	f.addVerifier(t, 1, 0)
	f.addVerifier(t, 2, 1, 9)
	poll := NewPoll(f.consensus, f.committee)
	poll.Start(func() {})
	poll.Stop()
	require.ErrorContains(t, poll.CheckVerifiers(), "0 verifiers")
	f.RunFor(time.Second)
	require.ErrorContains(t, poll.CheckVerifiers(), "2 verifiers have reported their latest draw, expected 3")
	f.addVerifier(t, 3, 0, 4)
	f.RunFor(time.Second)
	require.NoError(t, poll.CheckVerifiers())
	require.EqualValues(t, 7, poll.Drawn.GetTimeMs())
}

func TestPollCountsNoExcludedVerifier(t *testing.T) {
	f := newFixture(t)
	f.committee.Parameters.RulesVersion = protocol.Rules6
	f.demoted = bitmap.New(1, len(f.committee.Verifiers)+1)
	for index := range 3 {
		f.addVerifier(t, index, 0, 5)
	}
	poll := NewPoll(f.consensus, f.committee)
	poll.Start(func() {})
	poll.Stop()
	f.RunFor(time.Second)
	require.ErrorContains(t, poll.CheckVerifiers(), "2 verifiers have reported their latest draw, expected 3")
	f.addVerifier(t, 3, 0)
	f.RunFor(time.Second)
	require.NoError(t, poll.CheckVerifiers())
}

func TestVerifierHeightNeedsValidTipsAtMoreThanFVerifiers(t *testing.T) {
	f := newFixture(t)
	f.addVerifier(t, 0, 0)
	forged := f.makeRun(1, 9)
	forged.Blocks[8].Header.TimeMs++
	f.addRun(forged, 2, 3)
	f.addRun(f.makeRun(1, 3), 0, 1)
	require.Zero(t, f.tracker.GetVerifierHeight())
	// This verifier has missed the first offers.
	f.addVerifier(t, 1, 0)
	require.EqualValues(t, 3, f.tracker.GetVerifierHeight())

	poll := NewPoll(f.consensus, f.committee)
	poll.Start(func() {})
	f.RunFor(time.Second)
	require.EqualValues(t, 3, poll.VerifierTip.GetHeight())
}

func FuzzDecoders(f *testing.F) {
	f.Add(wire.Encode(&TipReply{Nonce: 1, Tip: &Tip{}, Seal: &protocol.Seal{}, Drawn: &DrawnResult{}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, value := range []wire.Coder{
			&TipRequest{}, &TipReply{}, &SyncNotice{}, &tipOffer{}, &tipAck{}, addTipVersion(&Tip{}), addDrawVersion(&DrawnResult{}),
		} {
			if wire.Decode(data, value) == nil {
				require.Equal(t, data, wire.Encode(value))
			}
		}
	})
}
