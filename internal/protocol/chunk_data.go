package protocol

import (
	"slices"

	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/wire"
)

// maxChunkSiblings covers two siblings on each level of the first and the last batch.
const maxChunkSiblings = 32

// ChunkData is all that a verifier needs to execute a chunk.
type ChunkData struct {
	Trim Trim
	// Batches are whole, unless they are pruned. A batch is pruned if it has HasContentTree and Trim cuts it. It then
	// holds the chunk's transactions and the next ones up to the first that is no padding, which show whether an
	// atomic transaction has its padding.
	Batches []Batch
	// Siblings holds the Merkle range proof of each pruned batch.
	Siblings []Hash
	// Proof is the multiproof, against StartRoot, of every key that the chunk reads or writes.
	Proof []byte
}

// Code implements wire.Coder.
func (d *ChunkData) Code(c *wire.Codec) {
	codeTrimmedList(c, &d.Trim, &d.Batches)
	if c.Marker(nonIntegerMarker, len(d.Siblings) > 0) {
		if wire.List(c, &d.Siblings, maxChunkSiblings); len(d.Siblings) == 0 {
			c.Reject("an empty list of siblings is encoded")
		}
	}
	c.Bytes(&d.Proof, MaxChunkDataBytes)
}

// NewChunkData returns the data of the chunk that trim leaves of the whole batches.
func NewChunkData(trim Trim, batches []Batch, proof []byte) *ChunkData {
	data, chunkRange := &ChunkData{Trim: trim, Batches: slices.Clone(batches), Proof: proof}, NewChunkRange(trim, batches)
	for index, batch := range batches {
		if chunkRange.isPruned(index) {
			start, end := chunkRange.getBatchBounds(index)
			end = min(end+CountLeadingPadding(batch.Transactions[end:])+1, len(batch.Transactions))
			data.Siblings = append(data.Siblings, merkle.NewTree(hashTransactions(batch.Transactions)).ProveRange(start, end)...)
			data.Batches[index].Transactions = batch.Transactions[start:end]
		}
	}
	return data
}

func (r ChunkRange) isPruned(index int) bool {
	return r.Headers[index].HasContentTree && r.countInBatch(index) < r.Headers[index].TransactionCount
}

// GetExcess counts the transactions of the checked d that belong to other chunks.
func (d *ChunkData) GetExcess() Trim {
	chunkRange, excess := NewChunkRange(d.Trim, d.Batches), d.Trim
	if chunkRange.isPruned(0) {
		excess.Leading = 0
	}
	if last := len(d.Batches) - 1; chunkRange.isPruned(last) {
		excess.Trailing = uint8(len(d.Batches[last].Transactions) - chunkRange.countInBatch(last))
	}
	return excess
}

// CheckData checks that data is the result of NewChunkData for the batches of the chunk. It cannot check the ByteCount
// of a pruned batch, which affects no outcome.
func (k *Chunk) CheckData(data *ChunkData) error {
	chunkRange, siblings := NewChunkRange(data.Trim, data.Batches), data.Siblings
	err := k.checkRange(chunkRange)
	for index := 0; err == nil && index < len(data.Batches); index++ {
		if batch := &data.Batches[index]; chunkRange.isPruned(index) {
			start, end := chunkRange.getBatchBounds(index)
			siblings, err = batch.checkPrunedContent(start, end, siblings)
		} else {
			err = batch.CheckContent()
		}
	}
	if err == nil && len(siblings) > 0 {
		return newInvalidError("chunk data: %d unused siblings", len(siblings))
	}
	return err
}

// checkPrunedContent checks a batch of a chunk that has its transactions from start to below end. It returns the
// siblings that it has not used.
func (b *Batch) checkPrunedContent(start, end int, siblings []Hash) ([]Hash, error) {
	following := b.Transactions[min(end-start, len(b.Transactions)):]
	expectedCount := min(end+CountLeadingPadding(following)+1, b.Header.TransactionCount) - start
	if len(b.Transactions) != expectedCount {
		return nil, newInvalidError("pruned batch %s: %d transactions, expected %d", b.Header.ComputeFingerprint(), len(b.Transactions), expectedCount)
	}
	root, siblings, err := merkle.ComputeRangeRoot(hashTransactions(b.Transactions), start, b.Header.TransactionCount, siblings)
	if err != nil || root != b.Header.ContentHash {
		return nil, newInvalidError("pruned batch %s: the transactions do not match the header", b.Header.ComputeFingerprint())
	}
	return siblings, nil
}
