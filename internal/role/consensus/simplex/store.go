package simplex

import (
	"cmp"
	"fmt"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/consensus/chain"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
)

// The key prefixes of the engine's records.
const (
	certificateTable = 'c'
	launchTable      = 'l'
	peerVoteTable    = 'o'
	blockTable       = 'p'
	rejoinTable      = 'r'
	voteTable        = 'v'
)

func makeBallotKey(table byte, ballot Ballot) []byte {
	return storage.MakeKey(table, uint64(ballot.View), uint64(ballot.Kind))
}

func putBallotRecord(batch *storage.Batch, table byte, ballot Ballot, value wire.Coder) {
	batch.Set(makeBallotKey(table, ballot), chain.EncodeRecord(value))
}

// applyBatch writes batch without a sync. It is durable before any later vote is sent.
func (n *localNode) applyBatch(batch *storage.Batch) {
	if len(batch.Operations) == 0 {
		return
	}
	if err := n.Store.Apply(batch); err != nil {
		n.env.Fail(fmt.Errorf("write %d consensus records: %w", len(batch.Operations), err))
	}
}

// CarryOver adds to batch what a store of an earlier epoch passes on: that the disk is intact, and so
// that the node has signed nothing in the new epoch.
func CarryOver(store storage.Store, batch *storage.Batch) error {
	return scanTable(store, rejoinTable, func(*rejoinRecord) { batch.Set([]byte{rejoinTable}, chain.EncodeRecord(&rejoinRecord{})) })
}

// loadState restores the engine's records. The node's own votes count again, because a quorum that
// restarts together has no others.
func (e *Engine) loadState() error {
	return cmp.Or(
		scanTable(e.Store, rejoinTable, func(record *rejoinRecord) { e.rejoin.record = record }),
		scanTable(e.Store, launchTable, e.peers.indexLaunchRecord),
		scanTable(e.Store, peerVoteTable, e.peers.indexPeerVote),
		scanTable(e.Store, certificateTable, e.views.indexCertificate),
		scanTable(e.Store, voteTable, func(vote *Vote) { e.voter.addOwnVote(*vote) }),
		scanTable(e.Store, blockTable, func(block *protocol.Block) { e.blocks.addBlock(block.Header.ComputeID(), block).stored = true }),
	)
}

// scanTable visits the records of table, none of which may alias its encoding.
func scanTable[T any, P wire.Pointer[T]](store storage.Store, table byte, visit func(record *T)) error {
	var decodeErr error
	err := store.Scan([]byte{table}, []byte{table + 1}, func(_, value []byte) bool {
		record := new(T)
		if decodeErr = chain.DecodeRecord(value, P(record)); decodeErr == nil {
			visit(record)
		}
		return decodeErr == nil
	})
	if err := cmp.Or(err, decodeErr); err != nil {
		return fmt.Errorf("load consensus table %q: %w", table, err)
	}
	return nil
}
