package protocol

import (
	"slices"

	"github.com/remint/remint/internal/protocol/sampling"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

// trimMarker starts the encoding of a Trim.
const trimMarker = "\xff"

// Trim counts the transactions of a chunk's batches that belong to other chunks: Leading ones of the first
// batch, and Trailing ones of the last. It is zero under Rules1.
type Trim struct{ Leading, Trailing uint8 }

// codeTrimmedList codes the batches or headers of a chunk after its trim. A zero trim has no bytes, unless the list is
// longer than any before Rules6, so that its length may start with trimMarker.
func codeTrimmedList[T any, P interface {
	*T
	wire.Coder
}](c *wire.Codec, trim *Trim, list *[]T) {
	needsTrim := func() bool { return *trim != Trim{} || len(*list) > MaxBatchTransactions }
	hasTrim := c.Marker(trimMarker, needsTrim())
	if hasTrim {
		wire.Uint(c, &trim.Leading)
		wire.Uint(c, &trim.Trailing)
	}
	if wire.List[T, P](c, list, MaxChunkTransactions); hasTrim != needsTrim() {
		c.Reject("a list of %d batches with trim %+v has the wrong marker", len(*list), *trim)
	}
}

// CutBatches returns batches, which are whole, with only the chunk's transactions. The headers do not change.
func (t Trim) CutBatches(batches []Batch) []Batch {
	cut := slices.Clone(batches)
	first, last := &cut[0], &cut[len(cut)-1]
	last.Transactions = slices.Clip(last.Transactions[:len(last.Transactions)-int(t.Trailing)])
	first.Transactions = first.Transactions[t.Leading:]
	return cut
}

// ChunkRange identifies the transactions of a chunk.
type ChunkRange struct {
	Trim    Trim
	Headers []BatchHeader
}

// NewChunkRange returns the range of a chunk with batches, which may be whole or cut.
func NewChunkRange(trim Trim, batches []Batch) ChunkRange {
	headers := make([]BatchHeader, len(batches))
	for index := range batches {
		headers[index] = batches[index].Header
	}
	return ChunkRange{trim, headers}
}

// ComputeHash returns the BatchesHash of the chunk.
func (r ChunkRange) ComputeHash() Hash {
	return HashValue(DomainBatchList, wire.Func(func(c *wire.Codec) { codeTrimmedList(c, &r.Trim, &r.Headers) }))
}

// CountTransactions returns the number of transactions of the chunk.
func (r ChunkRange) CountTransactions() (count int) {
	for index := range r.Headers {
		count += r.countInBatch(index)
	}
	return count
}

// countInBatch returns the number of the chunk's transactions in the batch at index of Headers.
func (r ChunkRange) countInBatch(index int) int {
	start, end := r.getBatchBounds(index)
	return end - start
}

// getBatchBounds returns the indexes from start to below end that the chunk has of the batch at index of Headers.
func (r ChunkRange) getBatchBounds(index int) (start, end int) {
	if index == 0 {
		start = int(r.Trim.Leading)
	}
	if end = r.Headers[index].TransactionCount; index == len(r.Headers)-1 {
		end -= int(r.Trim.Trailing)
	}
	return start, end
}

// SplitChunks returns the range of each chunk of block. Together they cover the batches that are not voided.
func (r ResultRules) SplitChunks(block *Block, voided bitmap.Bitmap) []ChunkRange {
	headers := make([]BatchHeader, 0, len(block.Payload.Batches))
	for index, header := range block.Payload.Batches {
		if !voided.Has(index) {
			headers = append(headers, header)
		}
	}
	if r.committee.Parameters.RulesVersion < Rules2 {
		return splitBetweenBatches(headers, r.committee.Parameters.ChunkTransactions)
	}
	transactionCount := ChunkRange{Headers: headers}.CountTransactions()
	split := func(maxSize int) []ChunkRange {
		return splitEvenly(headers, transactionCount, r.chooseChunkCount(transactionCount, maxSize, block.Header.ChainState.Demoted))
	}
	ranges := split(r.committee.Parameters.GetMaxChunkTransactions())
	if slices.ContainsFunc(ranges, ChunkRange.mayExceedLogRecords) {
		// A single section is within the limit, so only an understated LogRecordCount makes an operation congested.
		return split(r.committee.Parameters.ChunkTransactions)
	}
	return ranges
}

// mayExceedLogRecords reports whether the whole batches of r have over MaxChunkLogRecords.
func (r ChunkRange) mayExceedLogRecords() bool {
	count := 0
	for index := range r.Headers {
		count += r.Headers[index].LogRecordCount
	}
	return count > MaxChunkLogRecords
}

// maxChunkSections bounds the sections of a chunk from Rules6 on. journal/longer-chunks.md has the reasons.
const maxChunkSections = 2

// GetMaxChunkTransactions returns the length of the longest chunk.
func (p *Parameters) GetMaxChunkTransactions() int {
	if p.RulesVersion < Rules6 {
		return p.ChunkTransactions
	}
	return maxChunkSections * p.ChunkTransactions
}

// CountSections returns the number of equal parts of a chunk with transactionCount transactions. CongestionLimit
// applies to each section by itself, so the length of chunks does not affect the rate of a contended key.
func (p *Parameters) CountSections(transactionCount int) int {
	return divideRoundingUp(transactionCount, p.ChunkTransactions)
}

// chooseChunkCount returns the least count that fills whole cycles, so that all active verifiers have equal work.
// It returns fewer where chunks would have less than half of a section, because each has a fixed cost and may hold a
// chain of CongestionLimit transactions.
func (r ResultRules) chooseChunkCount(transactionCount, maxSize int, demoted bitmap.Bitmap) int {
	minSize := divideRoundingUp(r.committee.Parameters.ChunkTransactions, 2)
	cycleLength := sampling.CountCycleChunks(r.committee.Sampling().DecodePopulation(demoted), r.committee.Parameters.SecurityBits, r.committee.Sampling().getSamplingScheme())
	minCount, maxCount := divideRoundingUp(transactionCount, maxSize), min(transactionCount/minSize, MaxBlockBatches)
	return max(minCount, min(divideRoundingUp(minCount, cycleLength)*cycleLength, maxCount))
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

// splitEvenly returns chunkCount ranges whose sizes differ by at most 1. headers hold transactionCount transactions.
func splitEvenly(headers []BatchHeader, transactionCount, chunkCount int) []ChunkRange {
	ranges, leading := make([]ChunkRange, chunkCount), 0
	for index := range ranges {
		size := (index+1)*transactionCount/chunkCount - index*transactionCount/chunkCount
		batchCount, trailing := 0, -leading-size
		for ; trailing < 0; batchCount++ {
			trailing += headers[batchCount].TransactionCount
		}
		ranges[index] = ChunkRange{Trim{uint8(leading), uint8(trailing)}, headers[:batchCount:batchCount]}
		if leading = 0; trailing > 0 {
			batchCount--
			leading = headers[batchCount].TransactionCount - trailing
		}
		headers = headers[batchCount:]
	}
	return ranges
}

// splitBetweenBatches returns the longest runs of whole batches with at most maxSize transactions.
func splitBetweenBatches(headers []BatchHeader, maxSize int) (ranges []ChunkRange) {
	freeCount := 0
	for _, header := range headers {
		if len(ranges) == 0 || header.TransactionCount > freeCount {
			ranges, freeCount = append(ranges, ChunkRange{}), maxSize
		}
		last := &ranges[len(ranges)-1]
		last.Headers = append(last.Headers, header)
		freeCount -= header.TransactionCount
	}
	return ranges
}

// DistributeBatches returns the whole batches of each of ranges, which cover batches.
func DistributeBatches(ranges []ChunkRange, batches []Batch) [][]Batch {
	distributed := make([][]Batch, len(ranges))
	for index, r := range ranges {
		count := len(r.Headers)
		if distributed[index] = batches[:count:count]; r.Trim.Trailing > 0 {
			count--
		}
		batches = batches[count:]
	}
	return distributed
}

// JoinBatches returns the whole batches of the block whose chunks have the checked effects.
func JoinBatches(effects []ChunkEffects) (batches []Batch) {
	for index := range effects {
		added := effects[index].Batches
		if effects[index].Trim.Leading > 0 && len(batches) > 0 {
			last := &batches[len(batches)-1]
			last.Transactions, added = slices.Concat(last.Transactions, added[0].Transactions), added[1:]
		}
		batches = append(batches, added...)
	}
	return batches
}
