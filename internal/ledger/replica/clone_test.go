package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/ledger/statesync"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/fetchtest"
	"github.com/remint/remint/internal/wire"
)

// signSeal returns a valid seal of header, as a clone of the network would.
func (n *network) signSeal(header protocol.ResultHeader) protocol.Seal {
	return protocol.Seal{Header: header, Signature: n.chain.SignByThreshold(n.chain.Committee.Statements().EncodeSeal(header.ComputeID()))}
}

// Executor 0 answers first, with the state of a clone whose height is heightOffset above that of this ledger.
func TestSnapshotUsesNoPageOfAClone(t *testing.T) {
	t.Parallel()
	for _, heightOffset := range []uint64{0, 5, 1_000_000} {
		t.Run(fmt.Sprintf("heightOffset=%d", heightOffset), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, pagedWorkload, snapshotConfig)
			n.runBlocks(10)
			n.runEmptyBlocks(maxReadyLag)
			cloneTrie, err := state.BuildTrie(n.emitGenesis)
			require.NoError(t, err)
			faulty, pageCount := n.executors[0], 0
			fetchtest.Serve(faulty.Env(), faulty.primary.server, fetch.Page, func(name *statesync.PageName, done func(fetch.Result)) {
				header := n.chain.GetSeal().Header
				header.Height, header.StateRoot, pageCount = header.Height+heightOffset, cloneTrie.Root(), pageCount+1
				done(fetch.Result{Data: wire.Encode(&statesync.Page{Seal: n.signSeal(header), Proof: cloneTrie.ProveRange(name.Keys, statesync.PageLeafCount)})})
			})
			n.world.SetFilter(func(from, to peer.ID, message node.Message) bool {
				return pageCount > 0 || from == faulty.ID() || !n.transfers.IsData(to, message, fetch.Page)
			})
			r := n.addGateway(0).replica
			n.runUntil("an installed snapshot", func() bool { return r.GetFirstHeight() > 1 })
			n.checkBackfill(&r.core)
			require.Positive(t, pageCount)
			require.True(t, r.IsReady())
		})
	}
}

// The gateway's own seals are late, so that the pages of the honest executors cannot be compared in time.
func TestSnapshotContinuesAfterAnOutageOfTheConsensusNodes(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, pagedWorkload, snapshotConfig)
	n.runBlocks(10)
	n.runEmptyBlocks(maxReadyLag)
	g := n.addGateway(0)
	r := g.replica
	n.runUntil("a snapshot in progress", func() bool { return r.snapshots.GetProgress() != nil })
	n.world.SetFilter(func(from, to peer.ID, _ node.Message) bool { return from.Role != peer.Consensus || to != g.ID() })
	n.runEmptyBlocks(int(3 * statesync.PageTimeout / blockInterval))
	require.NotNil(t, r.snapshots.GetProgress())
	n.world.SetFilter(nil)
	n.runUntil("an installed snapshot", func() bool { return r.ledger.checkpointer.GetSnapshotHeight() > 0 })
	n.checkBackfill(&r.core)
	for _, e := range n.executors {
		require.False(t, r.fetcher.IsBanned(fetch.Page, e.ID()))
	}
}

// The records of the new epoch, which the snapshot took, must not move the cursor past the earlier heights.
func TestAbandonedSnapshotContinuesByReplayOfAnEarlierEpoch(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, smallWorkload, snapshotConfig)
	n.runEmptyBlocks(2 * maxReadyLag)
	n.endEpoch()
	for _, e := range n.executors {
		require.True(t, n.world.RunUntil(func() bool { return e.primary.GetDurableSeal().Header.Height == n.getSealedHeight() }, time.Minute))
		e.Restart()
	}
	n.runEmptyBlocks(5)
	n.dropData(fetch.Page)
	r := n.addGateway(0).replica
	n.runUntil("a snapshot in progress", func() bool { return r.snapshots.GetProgress() != nil })
	n.world.SetFilter(func(_, to peer.ID, message node.Message) bool {
		return !n.transfers.IsData(to, message, fetch.Page) && !n.transfers.IsData(to, message, fetch.Records)
	})
	n.runUntil("an abandoned snapshot", func() bool { return r.snapshots.GetProgress() == nil })
	n.runEmptyBlocks(5)
	require.LessOrEqual(t, r.records.nextHeight, r.config.Committee.GetBaseHeight())
}

// makeCloneHeight returns a clone's empty child of parent, and its sealed result after alterHeader.
func (n *network) makeCloneHeight(
	parent *protocol.BlockHeader, parentResult protocol.ResultHeader, alterHeader func(*protocol.ResultHeader),
) (*protocol.FinalizedBlocks, protocol.SealRecord) {
	block := n.chain.MakeBlock(parent, nil)
	block.Header.TimeMs++
	var record protocol.SealRecord
	record.Approved.Result = protocol.NewResult(&parentResult, &block.Header, nil, nil)
	header := &record.Approved.Result.Header
	alterHeader(header)
	record.Signature = n.signSeal(*header).Signature
	for _, e := range n.executors {
		signature := n.chain.Identities[e.ID()].NodeKey.Sign(n.chain.Committee.Statements().EncodeResult(header.ComputeID()))
		record.Approved.Executors = append(record.Approved.Executors, protocol.NodeSignature{Index: e.ID().Index, Signature: signature})
	}
	require.NoError(n, n.chain.Committee.Signatures().VerifyRecord(&record))
	return &protocol.FinalizedBlocks{Blocks: []protocol.Block{*block}, Finalization: n.chain.SignFinalization(&block.Header)}, record
}

// Consensus node 0 pushes a clone's height to an executor and a gateway that are at the fork, while no other reaches them.
func TestNodesAtTheForkTakeNoHeightOfAClone(t *testing.T) {
	t.Parallel()
	for name, runOutage := range map[string]func(n *network, restart func()){
		"the network is halted": func(n *network, _ func()) { n.world.RunFor(6 * time.Second) },
		"the nodes are cut off": func(n *network, _ func()) { n.runEmptyBlocks(120) },
		"the nodes replay":      func(n *network, restart func()) { n.runEmptyBlocks(120); restart() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, smallWorkload, Config{})
			e, g, faulty := n.executors[0], n.addGateway(0), n.chain.Nodes[0]
			n.runEmptyBlocks(20)
			n.waitUntilCurrent(&g.replica.core)
			forkHeight := n.getSealedHeight()
			blocks, record := n.makeCloneHeight(&n.chain.GetTip().Header, n.chain.GetSeal().Header, func(*protocol.ResultHeader) {})
			isVictim := func(id peer.ID) bool { return id == e.ID() || id == g.ID() }
			n.world.SetFilter(func(_, to peer.ID, _ node.Message) bool { return !isVictim(to) })
			runOutage(n, func() { e.Restart(); g.Restart() })

			records := &protocol.SealRecords{}
			for height := uint64(1); height <= forkHeight; height++ {
				records.Records = append(records.Records, n.chain.GetRecord(height))
			}
			records.Records = append(records.Records, record)
			n.world.SetFilter(func(from, to peer.ID, message node.Message) bool {
				_, isStatus := message.(*protocol.ChainStatus)
				return !isVictim(to) || from == faulty.ID() && !isStatus
			})
			faulty.Env().Send(blocks, e.ID(), g.ID())
			faulty.Env().Send(records, e.ID(), g.ID())
			n.world.RunFor(time.Second)
			for _, c := range []*core{&e.primary.core, &g.replica.core} {
				require.LessOrEqual(t, max(c.follower.GetTip().Height, c.GetNetworkHeight()), forkHeight, "the height of %s", c.env.Self())
			}

			n.world.SetFilter(nil)
			n.runEmptyBlocks(20)
			for _, c := range []*core{&e.primary.core, &g.replica.core} {
				n.waitUntilCurrent(c)
				require.Equal(t, n.chain.GetSeal(), c.GetSeal())
			}
		})
	}
}

// One consensus node sends the record of a clone before this ledger seals that height.
func TestFaultyConsensusNodeWithTheSealOfACloneStopsNoGateway(t *testing.T) {
	for name, alterHeader := range map[string]func(header *protocol.ResultHeader){
		"the clone forks at that height": func(*protocol.ResultHeader) {},
		"the clone forked earlier":       func(header *protocol.ResultHeader) { header.Parent = protocol.Hash{1} },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, smallWorkload, Config{})
			g := n.addGateway(0)
			n.runEmptyBlocks(20)
			n.waitUntilCurrent(&g.replica.core)
			_, record := n.makeCloneHeight(&n.chain.GetTip().Header, n.chain.GetSeal().Header, alterHeader)
			recipients := append(n.chain.Committee.ListIDs(peer.Executor), g.ID())
			n.chain.Nodes[0].Env().Send(&protocol.SealRecords{Records: []protocol.SealRecord{record}}, recipients...)
			n.world.RunFor(time.Second)
			n.runEmptyBlocks(20)
			n.waitUntilCurrent(&g.replica.core)
			for _, e := range n.executors {
				n.waitUntilCurrent(&e.primary.core)
			}
		})
	}
}
