package ordering

import (
	"cmp"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// poolCapacity is divided equally among the authors, within minAuthorQuota and maxAuthorQuota.
	poolCapacity   = 32768
	minAuthorQuota = 32
	maxAuthorQuota = 2048
	// minBatchCost is the share of a full block's transactions that one batch slot stands for.
	minBatchCost = protocol.MaxBlockTransactions / protocol.MaxBlockBatches
	// bytesPerCost converts the size of a batch to transactions.
	bytesPerCost = 256
)

type entry struct {
	certificate *protocol.Certificate
	arrivedAt   time.Time
	// tag is the virtual start time of start-time fair queuing.
	tag uint64
	// requesters holds the consensus nodes whose CertificateRequest has been answered.
	requesters        bitmap.Bitmap
	proposed, removed bool
	watch             batchWatch
}

type authorState struct {
	entryCount int
	nextTag    uint64
}

// pool holds the verified certificates that are not yet finalized, in an order that gives each author
// with a backlog an equal share of the block space.
type pool struct {
	// queue is sorted by tag, then by arrival.
	queue       []*entry
	entries     map[protocol.BatchHeader]*entry
	authors     []authorState
	virtualTime uint64
	// transactionCounts holds the totals of the entries, by ExpiryHeight.
	transactionCounts map[uint64]uint64
}

func newPool(authorCount int) pool {
	return pool{entries: map[protocol.BatchHeader]*entry{}, authors: make([]authorState, authorCount), transactionCounts: map[uint64]uint64{}}
}

func (p *pool) getAuthorQuota() int {
	return min(max(poolCapacity/len(p.authors), minAuthorQuota), maxAuthorQuota)
}

// admits reports whether the valid header is new and its author is below its quota.
func (p *pool) admits(header protocol.BatchHeader) bool {
	return p.entries[header] == nil && p.authors[header.Author].entryCount < p.getAuthorQuota()
}

// add queues a valid certificate whose header the pool admits.
func (p *pool) add(certificate *protocol.Certificate, arrivedAt time.Time) {
	header := &certificate.Header
	author := &p.authors[header.Author]
	added := &entry{certificate: certificate, arrivedAt: arrivedAt, tag: max(p.virtualTime, author.nextTag)}
	author.entryCount++
	author.nextTag = added.tag + uint64(max(header.TransactionCount, header.ByteCount/bytesPerCost, minBatchCost))
	index, _ := slices.BinarySearchFunc(p.queue, added.tag+1, func(e *entry, tag uint64) int { return cmp.Compare(e.tag, tag) })
	p.queue, p.entries[*header] = slices.Insert(p.queue, index, added), added
	p.transactionCounts[header.ExpiryHeight] += uint64(header.TransactionCount)
}

// countOrderable returns the number of transactions that the block at height may order.
func (p *pool) countOrderable(height uint64) (total uint64) {
	for expiryHeight, count := range p.transactionCounts {
		if expiryHeight <= height+protocol.MaxBatchLifetime {
			total += count
		}
	}
	return total
}

// markOrdered advances the virtual time to a finalized batch, which removeEntries then drops.
func (p *pool) markOrdered(header protocol.BatchHeader) {
	if e := p.entries[header]; e != nil {
		e.removed, p.virtualTime = true, max(p.virtualTime, e.tag)
	}
}

// removeEntries drops the ordered entries and those that satisfy isObsolete.
func (p *pool) removeEntries(isObsolete func(e *entry) bool) {
	p.queue = slices.DeleteFunc(p.queue, func(e *entry) bool {
		if e.removed = e.removed || isObsolete(e); !e.removed {
			return false
		}
		header := &e.certificate.Header
		delete(p.entries, *header)
		author := &p.authors[header.Author]
		if author.entryCount--; author.entryCount == 0 {
			// Entries that were dropped without being ordered leave no lasting debt.
			author.nextTag = min(author.nextTag, p.virtualTime+protocol.MaxBatchTransactions*protocol.MaxTransactionBytes/bytesPerCost)
		}
		if p.transactionCounts[header.ExpiryHeight] -= uint64(header.TransactionCount); p.transactionCounts[header.ExpiryHeight] == 0 {
			delete(p.transactionCounts, header.ExpiryHeight)
		}
		return true
	})
}
