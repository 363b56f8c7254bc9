package replica

import (
	"fmt"
	"time"

	"github.com/remint/remint/internal/ledger/upstream"
	"github.com/remint/remint/internal/runtime/node"
)

// maxServingLag is the time for which a replica that falls behind may lack a sealed height, and still ask for clients.
// It exceeds the time that a replica needs to replace a failed source.
const maxServingLag = 4 * time.Second

// startLagMonitor samples the progress in the current epoch.
func (r *Replica) startLagMonitor() {
	window := &upstream.ProgressWindow{Period: maxServingLag}
	node.Repeat(r.env, upstream.SampleInterval, func() {
		if window.AddSample(r.getProgress()); r.CheckLag() != nil || window.IsFallingBehind() {
			r.recoveryHeight = window.GetMidpointHeight()
		}
	})
}

// CheckLag returns an error from the time at which the replica falls behind by maxServingLag, until its lag is half of that.
// IsReady may hold meanwhile: the replica's answers are right, but those of another are sooner.
func (r *Replica) CheckLag() error {
	if height, networkHeight := r.ledger.getHeight(), r.GetNetworkHeight(); height < min(r.recoveryHeight, networkHeight) {
		return fmt.Errorf("lagging: the sealed height is %d, and that of the network %d", height, networkHeight)
	}
	return nil
}
