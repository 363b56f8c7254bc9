package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
)

// sealFirstBlock seals the first block of the epoch after endEpoch, with the evidence of the chain's committee.
func (n *network) sealFirstBlock() *protocol.Block {
	first := n.template.Committee.MakeFirstBlock()
	n.chain.AppendBlock(first)
	n.sealNext(nil)
	return first
}

func TestNextEpochsBlockIsNotArchivedWithThisEpochsEvidence(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, smallWorkload, Config{})
	g := n.addGateway(0)
	n.runBlocks(5)
	n.endEpoch()
	n.waitUntilCurrent(&g.replica.core)
	first := n.sealFirstBlock()
	n.world.RunFor(10 * time.Second)
	require.NoError(t, n.world.Err())
	require.Equal(t, first.Header.Height, g.replica.GetNetworkHeight())
	require.Equal(t, first.Header.Height-1, g.replica.GetSeal().Header.Height)
}

func TestArchivedEvidenceOfAnEarlierEpochIsReplaced(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, smallWorkload, Config{})
	n.runBlocks(5)
	n.endEpoch()
	previous := n.chain.Committee
	n.chain.Committee = n.template.Committee
	for _, e := range n.executors {
		e.Restart()
	}
	height := n.sealFirstBlock().Header.Height
	n.runEmptyBlocks(5)
	e := n.executors[0]
	n.waitUntilCurrent(&e.primary.core)

	head, err := e.primary.core.GetHead(height)
	require.NoError(t, err)
	approved := &head.Record.Approved
	for index := range approved.Executors {
		key := n.chain.Identities[peer.ID{Role: peer.Executor, Index: index}].NodeKey
		approved.Executors[index].Signature = key.Sign(previous.Statements().EncodeResult(approved.Result.Header.ComputeID()))
	}
	var batch storage.Batch
	batch.Set(blockstore.MakeHeadKey(height), wire.Encode(head))
	require.NoError(t, e.primary.ledger.store.Records.Apply(&batch))
	require.NoError(t, e.primary.ledger.store.Records.Sync())
	e.Restart()
	n.runUntil("valid evidence", func() bool {
		head, err := e.primary.core.GetHead(height)
		return err == nil && n.chain.Committee.Signatures().VerifyRecord(&head.Record) == nil && e.primary.GetFirstHeight() == 1
	})
}
