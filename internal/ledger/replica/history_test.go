package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// endEpoch seals a last block, and makes the nodes that start later use an epoch with the same members.
func (n *network) endEpoch() {
	last, changeData := n.chain.MakeLastBlock(nil)
	n.blocks[last.Header.Height] = last
	n.chain.AppendBlock(last)
	for n.getSealedHeight() < last.Header.Height {
		n.sealNext(nil)
	}
	n.world.RunFor(time.Second)
	next, err := n.chain.MakeNextCommittee(last, changeData)
	if err != nil {
		n.Fatal(err)
	}
	n.template.Committee, n.blocks[last.Header.Height+1] = next, next.MakeFirstBlock()
}

// startBeforeEpoch returns an empty node of role that prefers a snapshot, and knows no seal of the second epoch.
func startBeforeEpoch(t *testing.T, role peer.Role) (*network, *core) {
	t.Parallel()
	n := newNetwork(t, pagedWorkload, snapshotConfig)
	n.runEmptyBlocks(maxReadyLag + 1)
	n.endEpoch()
	if role == peer.Gateway {
		return n, &n.addGateway(0).replica.core
	}
	n.executors[0].RestartWithEmptyDisk()
	return n, &n.executors[0].primary.core
}

func TestSnapshotStartsFromASealOfTheCurrentEpoch(t *testing.T) {
	for _, role := range []peer.Role{peer.Gateway, peer.Executor} {
		t.Run(role.String(), func(t *testing.T) {
			n, c := startBeforeEpoch(t, role)
			seal := n.chain.GetSeal()
			seal.Header.Height += 1000
			seal.Signature = n.chain.SignByThreshold(n.template.Committee.Statements().EncodeSeal(seal.Header.ComputeID()))
			n.world.After(time.Second, func() {
				for _, consensusNode := range n.chain.Nodes {
					consensusNode.Env().Send(&protocol.ChainStatus{Tip: n.chain.GetTip().Header, Seal: seal}, c.env.Self())
				}
			})
			require.True(t, n.world.RunUntil(func() bool { return c.snapshots.GetProgress() != nil }, 2*time.Second))
			require.Equal(t, seal.Header.Height, c.snapshots.GetProgress().BaseHeight)
		})
	}
}

func TestSnapshotEndsWithoutASealOfTheCurrentEpoch(t *testing.T) {
	for _, role := range []peer.Role{peer.Gateway, peer.Executor} {
		t.Run(role.String(), func(t *testing.T) {
			n, c := startBeforeEpoch(t, role)
			for _, consensusNode := range n.chain.Nodes {
				consensusNode.Crash()
			}
			require.True(t, n.world.RunUntil(func() bool { return c.snapshots.GetProgress() != nil }, 6*time.Second))
			n.waitUntilCurrent(c)
			require.True(t, c.ledger.state.IsComplete())
		})
	}
}

func TestOneExecutorWithoutOldHeightsSufficesAfterAnEpoch(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, pagedWorkload, Config{})
	current, silent, lagging := n.executors[0], n.executors[1], n.executors[2:]
	for _, e := range lagging {
		e.Crash()
	}
	n.runBlocks(10)
	n.endEpoch()
	for _, consensusNode := range n.chain.Nodes {
		consensusNode.Crash()
	}
	silent.Crash()
	current.Restart()
	// The only honest signer of the last result has pruned or skipped the first heights.
	const firstHeight = 5
	n.dropHistory(current, heights.Range{First: 1, Last: firstHeight - 1})
	for _, e := range lagging {
		e.Restart()
	}
	n.world.RunFor(time.Minute)
	for _, e := range lagging {
		if height := e.primary.GetSealedHeight(); n.world.Err() != nil || height != n.getSealedHeight() || !e.primary.ledger.state.IsComplete() {
			t.Errorf("%s has sealed height %d and error=%v, expected a complete state at %d", e.ID(), height, n.world.Err(), n.getSealedHeight())
		}
	}
}
