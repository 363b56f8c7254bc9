package follower

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/testing/chaintest"
	"github.com/remint/remint/internal/testing/simulation"
)

func TestRecordFetcherVerifiesOnlyRequestedReplies(t *testing.T) {
	world := simulation.NewWorld(1, simulation.Options{})
	chain, err := chaintest.New(world, func(*protocol.Genesis) {})
	require.NoError(t, err)
	for height := uint64(1); height <= 5; height++ {
		chain.SealResult(protocol.Result{Header: protocol.ResultHeader{Height: height, ChunksRoot: new(protocol.Result).BuildChunkTree().Root()}})
	}
	var sources []*simulation.Node
	for _, id := range chain.Committee.ListIDs(peer.Executor) {
		sources = append(sources, world.AddNode(id, nil))
	}
	env := world.AddNode(peer.ID{Role: peer.Gateway}, nil).Env()
	env.Connect(chain.Committee.ListIDs(peer.Executor)...)

	type verdict struct {
		validHeights []uint64
		hasError     bool
	}
	var verdicts []verdict
	fetcher := NewRecordFetcher(env, RecordFetcherConfig{
		Committee: chain.Committee, SourceRoles: []peer.Role{peer.Executor}, MaxOpenRequests: 3,
		SelectHeights: func(uint64) heights.Range { return heights.Range{First: 2, Last: 4} },
		OnVerified: func(_ peer.ID, records []*protocol.SealRecord, err error) {
			actual := verdict{hasError: err != nil}
			for _, record := range records {
				actual.validHeights = append(actual.validHeights, record.Approved.Result.Header.Height)
			}
			verdicts = append(verdicts, actual)
		},
	})
	for _, source := range sources {
		fetcher.SendRequest(source.ID(), 2)
	}
	world.RunFor(time.Second)

	for _, step := range []struct {
		name          string
		sourceIndex   int
		replyHeights  []uint64
		invalidHeight uint64
		expected      []verdict
	}{
		{"request beyond MaxOpenRequests", 0, []uint64{2}, 0, nil},
		{"heights outside the selection", 1, []uint64{1, 2, 3, 4, 5}, 0, []verdict{{[]uint64{2, 3, 4}, false}}},
		{"second reply to one request", 1, []uint64{2}, 0, nil},
		{"gap", 2, []uint64{2, 4}, 0, []verdict{{[]uint64{2}, false}}},
		{"invalid evidence", 3, []uint64{2, 3, 4}, 3, []verdict{{[]uint64{2}, true}}},
	} {
		var reply protocol.SealRecords
		for _, height := range step.replyHeights {
			record := chain.GetRecord(height)
			if height == step.invalidHeight {
				record.Approved.Executors = nil
			}
			reply.Records = append(reply.Records, record)
		}
		verdicts = nil
		sources[step.sourceIndex].Env().Send(&reply, env.Self())
		world.RunFor(time.Second)
		require.Equal(t, step.expected, verdicts, step.name)
	}
}
