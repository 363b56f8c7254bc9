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
	// The history comes last, so that a replica.BackfillError is the only reason.
	return cmp.Or(e.batchLoss.CheckReady(), e.primary.CheckHistory())
}
