package availability

import "github.com/remint/remint/internal/protocol"

// batchCache keeps the most recently added batches, up to a number of bytes.
type batchCache struct {
	freeBytes int
	batches   map[protocol.Hash]*protocol.Batch
	order     []protocol.Hash
}

func newBatchCache(maxBytes int) *batchCache {
	return &batchCache{freeBytes: maxBytes, batches: map[protocol.Hash]*protocol.Batch{}}
}

func (c *batchCache) get(fingerprint protocol.Hash) *protocol.Batch { return c.batches[fingerprint] }

func (c *batchCache) add(fingerprint protocol.Hash, batch *protocol.Batch) {
	if c.batches[fingerprint] != nil {
		return
	}
	c.batches[fingerprint], c.order = batch, append(c.order, fingerprint)
	for c.freeBytes -= getCost(&batch.Header); c.freeBytes < 0; c.order = c.order[1:] {
		c.freeBytes += getCost(&c.batches[c.order[0]].Header)
		delete(c.batches, c.order[0])
	}
}
