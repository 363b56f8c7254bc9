package sealing

// mayBeSealed reports whether height may have a seal vote that the node has forgotten, so that it must attest no batch
// there (I18). Any start may follow a restore, and only the verifiers can show that such a vote had no draw. A drawn block
// needs no void, because f+1 executors have had its batches and those of its ancestors. The rule compares times, which
// exempts the blocks that replace a drawn one in a recovery.
func (t *heightTable) mayBeSealed(height uint64) bool {
	state := t.getHeight(height)
	switch {
	case state == nil || height <= t.provenHeight:
		return true
	case height > t.startHeight || t.getDrawnTime == nil:
		return false
	}
	block := t.loadBlock(state)
	drawnTimeMs, isKnown := t.getDrawnTime()
	return block == nil || !isKnown || block.Header.TimeMs <= drawnTimeMs
}

// GetVoteHeights returns two heights above which the node has cast no seal vote. It is valid after Start.
//
// Any start may follow a restore, so possibleHeight counts the heights from before it as votes, unless the verifiers have excluded
// a draw there. height counts them only once the latest draw is known, as it is after a start without a running quorum.
func (s *Sealer) GetVoteHeights() (height, possibleHeight uint64) {
	t := s.table
	height = max(t.getNextHeight()-1, t.provenHeight, t.commitments.GetVoteHeight())
	if t.getDrawnTime == nil {
		return height, height
	}
	possibleHeight = height
	for possibleHeight < t.startHeight && t.mayBeSealed(possibleHeight+1) {
		possibleHeight++
	}
	if _, isDrawKnown := t.getDrawnTime(); isDrawKnown {
		height = possibleHeight
	}
	return height, possibleHeight
}

// CopyTracker reports how far the other roles have synced the finalized chain.
type CopyTracker interface {
	// GetCopiedHeight returns the height through which f+1 executors have synced the blocks.
	GetCopiedHeight() uint64
	// GetVerifierHeight returns a height at or above which f+1 verifiers have synced a finalization.
	GetVerifierHeight() uint64
}

// getInputHeight returns a height that is below neither the block of r nor those that voided its batches or kept its height.
func (r *resultState) getInputHeight() uint64 {
	return max(r.result.Header.Height, r.voidHeight, r.keepHeight)
}

// recordKeep notes that the vote for r may rely on a keep. A void may be certified beside it, which only the keep's block
// makes inapplicable.
func (v *voter) recordKeep(r *resultState) {
	chainState, height := &v.tip.ChainState, r.result.Header.Height
	if r.keepHeight == 0 && chainState.SealedHeight < height && height <= chainState.KeptHeight {
		r.keepHeight = v.tip.Height
	}
}

// recordDraw notes that verifiers have synced the draw of the live result r, if they have approved it.
func (v *voter) recordDraw(r *resultState) {
	if r.approved != nil && len(r.result.Chunks) > 0 {
		v.drawnHeight = max(v.drawnHeight, r.result.Header.Height)
	}
}

// awaitsVerifiers reports whether too few verifiers have synced a draw or a finalization that covers the input of r.
func (v *voter) awaitsVerifiers(r *resultState) bool {
	return v.copies != nil && !v.reliesOnIntactNodes && max(v.drawnHeight, v.copies.GetVerifierHeight()) < r.getInputHeight()
}

// deferUntilCopied reports whether the vote for r must wait until the executors and the verifiers can each reveal its
// input to restored consensus nodes (I18).
func (v *voter) deferUntilCopied(r *resultState) bool {
	v.recordKeep(r)
	isDeferred := v.awaitsVerifiers(r) || v.copies != nil && v.copies.GetCopiedHeight() < r.getInputHeight()
	v.awaitsCopy = v.awaitsCopy || isDeferred
	return isDeferred
}
