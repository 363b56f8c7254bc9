package protocol

import "time"

// GetMaxTipAge returns the age above which the latest finalized block shows a stall or a partition. An idle leader
// waits two block intervals, and so does each failed one before it.
func (p *Parameters) GetMaxTipAge() time.Duration {
	const minAge, intervalCount = 20 * time.Second, 6
	return max(minAge, intervalCount*time.Duration(p.BlockIntervalMs)*time.Millisecond)
}
