//go:build byzantine

package consensus

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// A forged branch is as large as an executor accepts.
const (
	forgedHeightCount      = 7
	forgedTransactionCount = 16_000
	maxForgedBatchCount    = 512
)

// forgingEnv follows each VotedBlock with a branch that no leader proposed. Its first block repeats
// the latest batches at time 0, so that their signatures are checked again and their expired
// transactions run. The others occupy the heights above.
type forgingEnv struct {
	node.Env
	reportFault      func()
	batches          []protocol.BatchHeader
	transactionCount int
}

func (e *forgingEnv) Send(message node.Message, recipients ...peer.ID) {
	e.Env.Send(message, recipients...)
	voted, isVoted := message.(*protocol.VotedBlock)
	if !isVoted {
		return
	}
	e.reportFault()
	e.addBatches(voted.Block.Payload.Batches)
	parent, payload := voted.Block.Header, protocol.Payload{Batches: slices.Clone(e.batches)}
	for range forgedHeightCount {
		parent = protocol.BlockHeader{Height: parent.Height + 1, Parent: parent.ComputeID(), PayloadHash: payload.ComputeHash()}
		e.Env.Send(&protocol.VotedBlock{Block: protocol.Block{Header: parent, Payload: payload}}, recipients...)
		payload = protocol.Payload{}
	}
}

func (e *forgingEnv) addBatches(headers []protocol.BatchHeader) {
	for _, header := range headers {
		e.batches, e.transactionCount = append(e.batches, header), e.transactionCount+header.TransactionCount
	}
	for e.transactionCount > forgedTransactionCount || len(e.batches) > maxForgedBatchCount {
		e.batches, e.transactionCount = e.batches[1:], e.transactionCount-e.batches[0].TransactionCount
	}
}
