package replica

// catchUp is a period in which heights are taken from sealed write sets.
type catchUp struct {
	// targetHeight is the least height that it must reach.
	targetHeight uint64
	cancelTimer  func()
}

// IsCatchingUp reports whether heights are taken from sealed write sets instead of being executed.
func (p *Primary) IsCatchingUp() bool { return p.catchUp != nil }

// SkipExecution makes the primary catch up to height, which is sealed, from write sets.
func (p *Primary) SkipExecution(height uint64) {
	p.startCatchUp(height)
	p.startWork()
}

// SkipBacklog is SkipExecution for an unsealed height that other executors have executed, and follows FinishExecution. It
// returns false and does nothing unless the lag is growing, or if write sets have recently been unavailable.
func (p *Primary) SkipBacklog(height uint64) bool {
	p.lowestLag = min(p.lowestLag, p.GetLag())
	isSkipped := p.GetLag() > p.lowestLag+lagTolerance && height > p.GetNetworkHeight() && !p.isFallingBack() &&
		p.GetSettledHeight() == p.GetNetworkHeight()
	if isSkipped {
		p.SkipExecution(height)
	}
	return isSkipped
}

// isFallingBack reports whether sealed heights are executed again after a catch-up without progress. That
// ends once the next height is pruned, because its block and batches may be deleted too.
func (p *Primary) isFallingBack() bool {
	return p.GetHead().Height < p.fallbackHeight && !p.isNextHeightPruned()
}

func (p *Primary) startCatchUp(height uint64) {
	if p.IsCatchingUp() {
		p.catchUp.targetHeight = max(p.catchUp.targetHeight, height)
		return
	}
	p.catchUp = &catchUp{targetHeight: height}
	p.catchUpCounter.Inc()
	p.startCatchUpTimer()
	if lag := p.GetLag(); lag >= loggedLag {
		p.env.Logger().Info("catching up from sealed write sets", "sealed_height", p.GetSealedHeight(), "lag", lag)
	}
}

// startCatchUpTimer ends a catch-up that makes no progress. If all executors restart before they
// archive a sealed height, none can serve it, and they must execute it again from its batches.
func (p *Primary) startCatchUpTimer() {
	sealedHeight := p.GetSealedHeight()
	p.catchUp.cancelTimer = p.env.After(catchUpTimeout, func() {
		if p.update != noUpdate || p.GetSealedHeight() > sealedHeight || p.window.isLinkSaturated() {
			p.startCatchUpTimer()
			return
		}
		p.catchUp, p.fallbackHeight = nil, p.GetHead().Height+fallbackHeights
		p.advancePrimary()
	})
}
