package executor

import (
	"cmp"
	"errors"
)

// CheckReady returns nil if the executor runs the latest blocks and holds its history and batches (I15).
func (e *Executor) CheckReady() error {
	if !e.IsReady() {
		return cmp.Or(e.primary.Follower().CheckCurrent(), errors.New("catching up with the sealed height"))
	}
	// A replica.BackfillError must be the only reason not to serve, and an executor with a forked archive still serves.
	return cmp.Or(e.batchLoss.CheckReady(), e.primary.CheckHistory(), e.primary.CheckAncestry())
}
