package protocol

import (
	"slices"

	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/wire"
)

// maxChunkWrites bounds the distinct keys that a chunk writes.
const maxChunkWrites = maxTransactionWrites*MaxChunkTransactions + maxSystemWrites

// Write is a chunk's net change to one key. The new leaf has Value and the chunk's height, and an empty Value deletes
// the key. Old, the leaf before the chunk, proves the key's value at the heights from Old.Height until this one.
type Write struct {
	Key   StateKey
	Old   StateLeaf
	Value []byte
}

// Code implements wire.Coder.
func (w *Write) Code(c *wire.Codec) {
	w.Key.Code(c)
	w.Old.Code(c)
	c.Bytes(&w.Value, MaxStateValueBytes)
}

// HashWrite returns the leaf of a chunk's WritesRoot.
func HashWrite(write *Write) Hash { return merkle.HashLeaf(wire.Encode(write)) }

// HashWrites returns the leaves of the WritesRoot of writes.
func HashWrites(writes []Write) []Hash {
	leaves, hasher := make([]Hash, len(writes)), merkle.NewHasher()
	defer hasher.Release()
	buffer := make([]byte, 0, 256)
	for index := range writes {
		c := wire.MakeEncoder(buffer)
		writes[index].Code(&c)
		hasher.AddLeaf(&leaves[index], c.GetOutput())
	}
	return leaves
}

// ChunkEffects is what a replica needs to apply a chunk without executing it.
type ChunkEffects struct {
	Trim Trim
	// Batches have only the chunk's transactions. JoinBatches restores whole ones.
	Batches []Batch
	// Outcomes has one element per transaction of Batches, in order.
	Outcomes []Outcome
	// Writes is in ascending order of Key.
	Writes []Write
}

// Code implements wire.Coder.
func (e *ChunkEffects) Code(c *wire.Codec) {
	codeTrimmedList(c, &e.Trim, &e.Batches)
	wire.List(c, &e.Outcomes, MaxChunkTransactions)
	wire.List(c, &e.Writes, maxChunkWrites)
}

// ListTransactions returns the transactions of batches, in order.
func ListTransactions(batches []Batch) []RawTransaction {
	transactions := make([]RawTransaction, 0, MaxBatchTransactions)
	for index := range batches {
		transactions = append(transactions, batches[index].Transactions...)
	}
	return transactions
}

// checkRange checks that chunkRange is that of the chunk, and covers a transaction of each batch.
func (k *Chunk) checkRange(chunkRange ChunkRange) error {
	if chunkRange.ComputeHash() != k.BatchesHash {
		return newInvalidError("batches: they do not match BatchesHash")
	}
	for index := range chunkRange.Headers {
		if count := chunkRange.countInBatch(index); count < 1 {
			return newInvalidError("batch %d of a chunk: the range covers %d transactions", index, count)
		}
	}
	return nil
}

// checkCutBatches checks the headers and sizes of batches, and the content of whole ones.
func (k *Chunk) checkCutBatches(trim Trim, batches []Batch) error {
	chunkRange := NewChunkRange(trim, batches)
	if err := k.checkRange(chunkRange); err != nil {
		return err
	}
	for index := range batches {
		batch, count := &batches[index], chunkRange.countInBatch(index)
		if len(batch.Transactions) != count {
			return newInvalidError("batch %d of a chunk: %d transactions, of which the range covers %d", index, len(batch.Transactions), count)
		}
		if count == batch.Header.TransactionCount {
			if err := batch.CheckContent(); err != nil {
				return err
			}
		}
	}
	return nil
}

// CheckedEffects holds the hashes that CheckEffects computed, from which receipts are made.
type CheckedEffects struct {
	TransactionIDs []Hash
	OutcomeTree    *merkle.Tree
}

// CheckEffects checks effects against the commitments of the chunk. OutcomesRoot authenticates the transactions
// of a cut batch, because an ID covers every byte.
func (k *Chunk) CheckEffects(effects *ChunkEffects) (CheckedEffects, error) {
	if err := k.checkCutBatches(effects.Trim, effects.Batches); err != nil {
		return CheckedEffects{}, err
	}
	transactions := ListTransactions(effects.Batches)
	if len(transactions) != len(effects.Outcomes) {
		return CheckedEffects{}, newInvalidError("effects: %d outcomes for %d transactions", len(effects.Outcomes), len(transactions))
	}
	ids := make([]Hash, len(transactions))
	for index, transaction := range transactions {
		ids[index] = transaction.ComputeID()
	}
	tree := merkle.NewTree(HashOutcomes(effects.Outcomes, func(index int) *Hash { return &ids[index] }))
	if tree.Root() != k.OutcomesRoot || merkle.ComputeRoot(HashWrites(effects.Writes)) != k.WritesRoot {
		return CheckedEffects{}, newInvalidError("effects: they do not match OutcomesRoot or WritesRoot")
	}
	return CheckedEffects{TransactionIDs: ids, OutcomeTree: tree}, nil
}

// ExecutedBlock is a block with its result and the effects of each chunk. It may be unsealed.
type ExecutedBlock struct {
	Block   Block
	Result  Result
	Effects []ChunkEffects
	// EncodedEffects, if not nil, holds the encoding of each of Effects. Code ignores it.
	EncodedEffects [][]byte
}

// Code implements wire.Coder.
func (e *ExecutedBlock) Code(c *wire.Codec) {
	e.Block.Code(c)
	e.Result.Code(c)
	wire.List(c, &e.Effects, MaxBlockBatches)
}

// SealedBlock is the complete record of one sealed height, as archived, exported and audited.
type SealedBlock struct {
	Record  SealRecord
	Block   Block
	Effects []ChunkEffects
}

// Code implements wire.Coder.
func (s *SealedBlock) Code(c *wire.Codec) {
	s.CodeHead(c)
	wire.List(c, &s.Effects, MaxBlockBatches)
}

// CodeHead codes all that precedes the list of Effects.
func (s *SealedBlock) CodeHead(c *wire.Codec) {
	c.Version("sealed block", Version)
	s.Record.Code(c)
	s.Block.Code(c)
}

// SearchWrites returns the index of the write of key among the writes of one chunk.
func SearchWrites(writes []Write, key StateKey) (index int, found bool) {
	return slices.BinarySearchFunc(writes, key, func(write Write, key StateKey) int {
		return CompareStateKeys(write.Key, key)
	})
}
