package ordering

import (
	"cmp"
	"slices"

	"github.com/remint/remint/internal/ledger/credit"
	"github.com/remint/remint/internal/protocol"
)

const (
	// An author may put 1/usageDivisor of its recent usage into one block, which is 8 times its mean.
	usageDivisor = 8
	// commonChunksPerSecond bounds what all authors together add beyond that.
	commonChunksPerSecond = 320
	// Over a wide area, a shorter block interval than minBudgetIntervalMs does not yield more blocks.
	minBudgetIntervalMs = 50
	// The budget of a longer time than the block interval fills a block only up to maxCatchUpChunks. A stage starts on a block when the
	// previous one has finished all of it, so a larger one would delay the first seal after a stall. Executors also run none early.
	maxCatchUpChunks = 96
	// The first epochStartHeights blocks after an epoch change each get the budget of at least epochStartAgeMs.
	epochStartHeights, epochStartAgeMs = 32, 150
	// A batch counts as at least 1/smallBatchDivisor of a chunk, which bounds the certificates of a block.
	smallBatchDivisor = 8
)

// burstPacer spreads a burst of many authors over several blocks. Faulty authors could otherwise spend all of
// their credit in one block, which would delay every transaction behind it (I14). It is a leader's policy, and
// no rule of validity.
type burstPacer struct {
	parameters *protocol.Parameters
	// usages holds the decaying total of each author's finalized batches.
	usages []credit.Balance
}

func (p *burstPacer) getCost(header *protocol.BatchHeader) float64 {
	return float64(max(header.TransactionCount, p.parameters.ChunkTransactions/smallBatchDivisor))
}

func (p *burstPacer) recordBatch(height uint64, header *protocol.BatchHeader) {
	p.usages[header.Author].Add(height, p.getCost(header))
}

func (p *burstPacer) computeBudget(durationMs uint64) float64 {
	return float64(commonChunksPerSecond*p.parameters.ChunkTransactions) * float64(durationMs) / 1000
}

// findDeferred returns those of entries that wait for a block above height. The common budget is that of
// parentAgeMs, so that failed views do not slow the drain of their backlog. The authors with the least usage get it first.
func (p *burstPacer) findDeferred(height, parentAgeMs uint64, entries []*entry) map[*entry]bool {
	type excessEntry struct {
		*entry
		usage float64
	}
	var excess []excessEntry
	totals, catchUpSpace := map[int]float64{}, float64(maxCatchUpChunks*p.parameters.ChunkTransactions)
	for _, e := range entries {
		header := &e.certificate.Header
		totals[header.Author] += p.getCost(header)
		if usage, total := p.usages[header.Author].GetAmount(height), totals[header.Author]; total > usage/usageDivisor {
			excess = append(excess, excessEntry{e, usage + total})
		} else {
			catchUpSpace -= p.getCost(header)
		}
	}
	slices.SortStableFunc(excess, func(a, b excessEntry) int { return cmp.Compare(a.usage, b.usage) })
	deferred := map[*entry]bool{}
	budget := max(p.computeBudget(max(p.parameters.BlockIntervalMs, minBudgetIntervalMs)), min(p.computeBudget(parentAgeMs), catchUpSpace))
	for _, e := range excess {
		deferred[e.entry] = budget <= 0
		budget -= p.getCost(&e.certificate.Header)
	}
	return deferred
}
