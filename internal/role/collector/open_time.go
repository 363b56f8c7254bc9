package collector

// GetOpenTimeMs returns that of the collector's tip.
func (c *Collector) GetOpenTimeMs() uint64 { return c.chain.GetTip().GetOpenTimeMs() }
