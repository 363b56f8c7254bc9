package ordering

import (
	"testing"

	"github.com/remint/remint/internal/ledger/credit"
	"github.com/remint/remint/internal/protocol"
)

func TestBurstOfFaultyAuthorsDefersNeitherAStepNorANewAuthor(t *testing.T) {
	const faultBound, busyAuthor, newAuthor, height = 93, 100, 101, 500
	pacer := burstPacer{parameters: new(protocol.GetDefaultParameters()), usages: make([]credit.Balance, 280)}
	var entries []*entry
	addEntries := func(author, batchCount, transactionCount int) {
		for range batchCount {
			entries = append(entries, &entry{certificate: &protocol.Certificate{Header: protocol.BatchHeader{Author: author, TransactionCount: transactionCount}}})
		}
	}
	for author := range faultBound {
		addEntries(author, 7, protocol.MaxBatchTransactions)
	}
	for earlierHeight := range uint64(height) {
		pacer.recordBatch(earlierHeight, &protocol.BatchHeader{Author: busyAuthor, TransactionCount: 100})
	}
	addEntries(busyAuthor, 7, 100)
	addEntries(newAuthor, 1, 100)

	// The other authors' 800 transactions take the space of 6 batches.
	for parentAgeMs, expected := range map[uint64]int{0: commonChunksPerSecond / 20, 250: commonChunksPerSecond / 4, 9000: maxCatchUpChunks - 6} {
		deferred, faultyCount := pacer.findDeferred(height, parentAgeMs, entries), 0
		for _, e := range entries {
			if author := e.certificate.Header.Author; author >= faultBound && deferred[e] {
				t.Errorf("a batch of author %d is deferred", author)
			} else if author < faultBound && !deferred[e] {
				faultyCount++
			}
		}
		if faultyCount != expected {
			t.Errorf("parentAgeMs=%d: the block has %d batches of the burst, expected %d", parentAgeMs, faultyCount, expected)
		}
	}
}
