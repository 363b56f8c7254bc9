package chaincopy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/blocktable"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/testing/simulation"
)

func TestEmptiedExecutorServesTheSealedBlocksBelowItsCopy(t *testing.T) {
	const sealedHeight = 1000
	genesis, _ := devkeys.Deal(protocol.Hash{1}, devkeys.Size{Clusters: 1, ClusterSize: 1, Consensus: 1, Executors: 1, Verifiers: 1})
	committee, err := protocol.NewCommittee(genesis)
	require.NoError(t, err)
	// chain is indexed by height.
	chain := make([]protocol.Block, sealedHeight+2)
	for height := range chain[1:] {
		chain[height+1].Header = protocol.BlockHeader{Height: uint64(height + 1), Parent: chain[height].Header.ComputeID()}
	}
	world := simulation.NewWorld(1, simulation.Options{})
	consensus, archived := world.AddNode(peer.ID{Role: peer.Consensus}, nil).Env(), map[uint64]*protocol.Block{}
	executor := world.AddNode(peer.ID{Role: peer.Executor}, func(env node.Env) error {
		blockCopy, err := OpenBlockCopy(env, BlockCopyConfig{
			RequestRun: func(uint64) {},
			Committee:  committee, GetSeal: committee.GetBaseSeal, GetSealedHeight: func() uint64 { return sealedHeight },
			ReadSealedBlock: func(height uint64) *protocol.Block { return archived[height] },
		})
		if err == nil {
			blockCopy.AddRun(&protocol.FinalizedBlocks{Blocks: chain[sealedHeight+1:]})
		}
		return err
	})
	var blocks []protocol.Block
	node.Handle(consensus, func(_ peer.ID, reply *protocol.FinalizedBlocks) { blocks = reply.Blocks }, peer.Executor)
	node.Handle(consensus, func(peer.ID, *SyncNotice) {}, peer.Executor)
	fetchFirstHeight := func(fromHeight uint64) uint64 {
		blocks = nil
		world.RunFor(time.Second)
		consensus.Send(&protocol.BlockRequest{FromHeight: fromHeight}, executor.ID())
		world.RunFor(time.Second)
		require.NotEmpty(t, blocks)
		require.Equal(t, chain[blocks[0].Header.Height:], blocks)
		return blocks[0].Header.Height
	}
	require.EqualValues(t, sealedHeight+1, fetchFirstHeight(1))

	for height := range uint64(sealedHeight) {
		archived[height+1] = &chain[height+1]
	}
	require.LessOrEqual(t, fetchFirstHeight(1), uint64(sealedHeight-protocol.MaxBatchLifetime))
	require.EqualValues(t, 990, fetchFirstHeight(990))
	archived[900] = &protocol.Block{Header: protocol.BlockHeader{Height: 900}}
	require.EqualValues(t, 901, fetchFirstHeight(1))
}

// An earlier release could open a store that had lost tables. Nothing looks for such a gap, so it must do no harm.
func TestBlocksThatADamagedCopyHasLostAreServedFromTheArchive(t *testing.T) {
	const sealedHeight = 100
	genesis, _ := devkeys.Deal(protocol.Hash{1}, devkeys.Size{Clusters: 1, ClusterSize: 1, Consensus: 1, Executors: 1, Verifiers: 1})
	committee, err := protocol.NewCommittee(genesis)
	require.NoError(t, err)
	chain := make([]protocol.Block, sealedHeight+2)
	for height := range chain[1:] {
		chain[height+1].Header = protocol.BlockHeader{Height: uint64(height + 1), Parent: chain[height].Header.ComputeID()}
	}
	world := simulation.NewWorld(1, simulation.Options{})
	consensus := world.AddNode(peer.ID{Role: peer.Consensus}, nil).Env()
	var blockCopy *BlockCopy
	executor := world.AddNode(peer.ID{Role: peer.Executor}, func(env node.Env) (err error) {
		blockCopy, err = OpenBlockCopy(env, BlockCopyConfig{
			RequestRun: func(uint64) {},
			Committee:  committee, GetSeal: committee.GetBaseSeal, GetSealedHeight: func() uint64 { return sealedHeight },
			ReadSealedBlock: func(height uint64) *protocol.Block { return &chain[height] },
		})
		return err
	})
	var fetched []protocol.Block
	node.Handle(consensus, func(_ peer.ID, reply *protocol.FinalizedBlocks) { fetched = append(fetched, reply.Blocks...) }, peer.Executor)
	node.Handle(consensus, func(peer.ID, *SyncNotice) {}, peer.Executor)
	for height := 1; height < len(chain); height++ {
		blockCopy.AddRun(&protocol.FinalizedBlocks{Blocks: chain[height : height+1]})
	}
	world.RunFor(time.Second)
	var batch storage.Batch
	batch.DeleteRange(storage.MakeKey(blocktable.Prefix, 30), storage.MakeKey(blocktable.Prefix, 70))
	require.NoError(t, blockCopy.tips.store.Apply(&batch))

	for range 2 {
		consensus.Send(&protocol.BlockRequest{FromHeight: uint64(len(fetched) + 1)}, executor.ID())
		world.RunFor(time.Second)
	}
	require.NoError(t, world.Err())
	require.Equal(t, chain[1:], fetched)
}
