package collector

import "fmt"

// CheckReady returns nil if another collector may be stopped (I15): this one has the current tip, without
// which it neither authors nor signs batches, and no certificate relies on a batch that it has lost.
func (c *Collector) CheckReady() error {
	if !c.chain.IsCurrent() {
		return fmt.Errorf("no consensus node has confirmed a recent block: the latest known height is %d", c.chain.GetTip().Height)
	}
	return c.batchLoss.CheckReady()
}
