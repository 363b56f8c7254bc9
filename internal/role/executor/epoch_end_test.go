package executor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
)

// newEpochNetwork returns a network whose first executor starts in the epoch of the chain's committee.
func newEpochNetwork(t *testing.T) (n *network) {
	var first *Executor
	n = newNetwork(t, func(env node.Env, config Config) (err error) {
		if n != nil {
			config.Committee = n.committee
			defer func() { n.executors[0] = first }()
		}
		first, err = Start(env, config)
		return err
	})
	n.executors[0] = first
	return n
}

// finalizeLastBlock ends the epoch with a change of the fee. getNext requires the seal of last.
func (n *network) finalizeLastBlock() (last *protocol.Block, getNext func() *protocol.Committee) {
	parameters := n.committee.Parameters
	parameters.Fee++
	last, changeData := n.chain.MakeLastBlock(&parameters)
	n.appendBlock(last)
	return last, func() *protocol.Committee {
		next, err := n.chain.MakeNextCommittee(last, changeData)
		require.NoError(n, err)
		return next
	}
}

func TestNoChildOfTheLastBlockIsExecutedEarly(t *testing.T) {
	for _, isSealed := range []bool{false, true} {
		n := newNetwork(t)
		last, _ := n.finalizeLastBlock()
		if isSealed {
			n.sealAndCheck(nil)
		}
		next := &protocol.Committee{Genesis: n.committee.Genesis, Previous: n.committee, Transition: &protocol.Transition{Block: *last}}
		first := next.MakeFirstBlock()
		n.voteForBlock(0, first)
		require.NotEmpty(t, n.listSignedIDs(0, last.Header.Height))
		require.Empty(t, n.listSignedIDs(0, first.Header.Height), "isSealed=%t", isSealed)
	}
}

// storeRecordWithoutEpoch moves executor 0 into epoch 1. Its store has a record without an epoch for the returned block,
// the second of that epoch. The record names the result that epoch 0 gives, after alter has changed that.
func (n *network) storeRecordWithoutEpoch(alter func(*protocol.ResultHeader)) *protocol.Block {
	previous := n.committee
	_, getNext := n.finalizeLastBlock()
	n.sealAndCheck(nil)
	next := getNext()
	for _, other := range n.nodes[1:] {
		other.Crash()
	}
	n.committee, n.chain.Committee, n.sent = next, next, nil
	n.nodes[0].Restart()
	n.appendBlock(next.MakeFirstBlock())
	n.sealNext(nil)
	n.runFor(time.Second)

	block, parent := n.makeChild(n.chain.GetTip()), n.chain.GetSeal().Header
	trie, err := state.BuildTrie(n.trie.EmitSections)
	require.NoError(n, err)
	batches := []protocol.Batch{n.batches[block.Payload.Batches[0]]}
	header := execution.ExecuteBlock(market.Application{}, previous, trie, &parent, block, nil, batches).Executed.Result.Header
	alter(&header)
	var batch storage.Batch
	batch.Set(makeInputKey(&header), encodeRecord(header.ComputeID()))
	require.NoError(n, n.executors[0].signer.store.Apply(&batch))
	return block
}

func TestRecordOfAnEarlierEpochStopsNoExecutor(t *testing.T) {
	n := newEpochNetwork(t)
	block := n.storeRecordWithoutEpoch(func(*protocol.ResultHeader) {})
	n.appendBlock(block)
	n.appendBlock(n.makeChild(block))
	for height := block.Header.Height; height <= n.chain.GetTip().Header.Height; height++ {
		id := n.sealNext(nil)
		n.runFor(100 * time.Millisecond)
		require.Contains(t, n.listSignedIDs(0, height), id)
		require.Equal(t, height, n.executors[0].GetSeal().Header.Height)
	}
}

func TestRecordWithoutEpochStillPreventsASecondSignature(t *testing.T) {
	n := newEpochNetwork(t)
	block := n.storeRecordWithoutEpoch(func(header *protocol.ResultHeader) { header.StateRoot[0]++ })
	n.chain.AppendBlock(block)
	n.world.RunFor(time.Second)
	require.ErrorContains(t, n.world.Err(), "the record for the same input")
	require.Empty(t, n.listSignedIDs(0, block.Header.Height))
}
