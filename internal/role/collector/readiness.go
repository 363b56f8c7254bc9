package collector

import "cmp"

// CheckReady returns nil if another collector may be stopped (I15): this one has the current tip, without
// which it neither authors nor signs batches, and no certificate relies on a batch that it has lost.
func (c *Collector) CheckReady() error {
	return cmp.Or(c.chain.CheckCurrent(), c.batchLoss.CheckReady())
}
