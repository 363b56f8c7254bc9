package gateway

import "cmp"

// CheckReady returns nil if the gateway has caught up and holds its history, of which it has no last copy (I15).
// It serves the latest state earlier, as soon as IsReady holds.
func (g *Gateway) CheckReady() error {
	if !g.IsReady() {
		return ErrNotReady
	}
	// The reasons for which a gateway still serves come last.
	return cmp.Or(g.replica.CheckHistory(), g.index.CheckComplete(), g.replica.CheckArchive(), g.replica.CheckCopies())
}
