package gateway

import (
	"cmp"
	"fmt"
)

// IsReady reports whether the gateway has caught up, and publishes that to concurrent readers.
func (g *Gateway) IsReady() bool {
	var err error
	if !g.replica.IsReady() || !g.index.IsCurrent() {
		err = ErrNotReady
		if cause := g.replica.CheckNetwork(); cause != nil {
			err = fmt.Errorf("%w: %w", ErrNotReady, cause)
		}
	}
	g.readinessErr.Store(&err)
	return err == nil
}

// checkCaughtUp returns nil if IsReady last returned true, or else ErrNotReady with its cause. It is safe for concurrent use.
func (g *Gateway) checkCaughtUp() error { return *g.readinessErr.Load() }

// CheckReady returns nil if the gateway has caught up and holds its history, of which it has no last copy (I15).
// It serves the latest state earlier, as soon as IsReady holds.
func (g *Gateway) CheckReady() error {
	if !g.IsReady() {
		return g.checkCaughtUp()
	}
	// The reasons for which a gateway still serves come last.
	return cmp.Or(g.replica.CheckHistory(), g.index.CheckComplete(), g.replica.CheckAncestry(), g.replica.CheckArchive(), g.replica.CheckCopies())
}
