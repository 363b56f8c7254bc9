package gateway

// CheckReady returns nil if the gateway has caught up and holds its history (I15). It serves the
// latest state earlier, as soon as IsReady holds.
func (g *Gateway) CheckReady() error {
	if !g.IsReady() {
		return ErrNotReady
	}
	if err := g.replica.CheckHistory(); err != nil {
		return err
	}
	return g.index.CheckComplete()
}
