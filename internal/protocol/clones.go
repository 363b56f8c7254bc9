package protocol

import "time"

// MinCloneDelay is the least time that a clone of the network needs from the proposal of a block, through the copy of its disks
// and its start, to a signature on that block's result or on a child of either. docs/guarantees.md states the assumption.
const MinCloneDelay = 5 * time.Second

// IsLive reports whether the block with timeMs is so recent at now that no clone can have signed its result or a child.
func (c *Committee) IsLive(timeMs uint64, now time.Time) bool {
	return now.Sub(time.UnixMilli(int64(timeMs))).Abs() < time.Duration(c.Parameters.BlockIntervalMs)*time.Millisecond+MinCloneDelay
}

// GetOpenTimeMs returns the time of h if its epoch has not ended with h or an ancestor, and otherwise 0. Times rise along
// a chain, so a last block of the epoch that is not later is a clone's.
func (h *BlockHeader) GetOpenTimeMs() uint64 {
	if h.ChainState.EndHeight > 0 {
		return 0
	}
	return h.TimeMs
}
