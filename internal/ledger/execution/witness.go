package execution

import (
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// BuildChunkData applies the sealed block to trie, the state of parent, and returns the encoded
// protocol.ChunkData of each chunk. It skips the contract's work and takes the validity of signatures
// from the sealed outcomes, so trie is correct only if VerifyChunk then accepts every chunk. The caller
// has checked that the chunks cover the block and match their effects.
func BuildChunkData(application Application, committee *protocol.Committee, trie *state.Trie, parent *protocol.ResultHeader, sealed *protocol.SealedBlock) [][]byte {
	input := &blockInput{application: application, committee: committee, parent: *parent, block: &sealed.Block, voided: sealed.Record.Approved.Result.Header.Voided}
	input.batches = protocol.JoinBatches(sealed.Effects)
	chunks := input.parseChunks(func(*chunkExecution) {})
	for chunkIndex, chunk := range chunks {
		for index, outcome := range sealed.Effects[chunkIndex].Outcomes {
			tx := &chunk.transactions[index]
			if tx.isChecked = true; outcome.Reason == protocol.CodeBadSignature {
				tx.Code = protocol.CodeBadSignature
			}
		}
	}
	t, parameters := input.startTransition(chunks, trie), committee.Parameters
	parameters.Work, t.parameters = 0, &parameters
	return input.executeTransition(t, trie, 1).ChunkData
}
