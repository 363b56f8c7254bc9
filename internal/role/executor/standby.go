package executor

import (
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

const (
	// spareRunnerCount executors run the contract in addition to the f+1 that a result needs.
	spareRunnerCount = 1
	// takeoverTimeout is the time from the finalization of a block to its first draw share, after which a standby executes.
	takeoverTimeout = 200 * time.Millisecond
	// takeoverDuration is how long it then does so.
	takeoverDuration = time.Minute
)

// isRunner reports whether the executor always runs the contract. The others are standbys, which apply sealed write sets.
func (e *Executor) isRunner() bool {
	return e.env.Self().Index <= (len(e.config.Committee.ListIDs(peer.Executor))-1)/3+spareRunnerCount
}

// watchDraw makes a standby execute if block gets no draw share in time.
func (e *Executor) watchDraw(block *protocol.Block) {
	if !e.primary.IsStandby() {
		return
	}
	height := block.Header.Height
	timeout := takeoverTimeout
	if len(block.Payload.Batches) == 0 {
		timeout = time.Second
	}
	e.env.After(timeout, func() {
		if e.primary.IsStandby() && height > e.primary.GetNetworkHeight() && e.drawer.heights[height] == nil {
			e.env.Logger().Info("taking over from the runners", "height", height)
			e.primary.SetStandby(false)
			e.env.After(takeoverDuration, func() { e.primary.SetStandby(true) })
			e.advancePipeline()
		}
	})
}
