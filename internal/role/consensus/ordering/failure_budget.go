package ordering

const (
	// A node earns the token for one failed anticipation with every heightsPerToken finalized blocks,
	// and holds at most maxTokenCount. So faulty authors can delay or fail at most that share of the blocks.
	heightsPerToken = 256
	maxTokenCount   = 3
	// After a failure it waits for pauseHeights, because authors need about a second to replace a dead assembler.
	pauseHeights = 32
	// A certificate that no node could supply has failed a view, which costs more than anticipation gains in failurePauseHeights.
	failurePauseHeights = 1024
)

// failureBudget bounds the blocks that are delayed or fail because a placeholder's certificate is late.
type failureBudget struct {
	// tokenHeight is the tip's height from which the node has one token.
	tokenHeight uint64
	// resumeHeight ends the pause after the last charge.
	resumeHeight uint64
}

func (b *failureBudget) hasToken(tipHeight uint64) bool {
	return tipHeight >= max(b.tokenHeight, b.resumeHeight)
}

// chargeDelay spends one token on a late proposal. Without a token it does nothing, because a faulty leader can
// propose placeholders at any time.
func (b *failureBudget) chargeDelay(tipHeight uint64) {
	if b.hasToken(tipHeight) {
		surplus := min(tipHeight-b.tokenHeight, (maxTokenCount-1)*heightsPerToken)
		b.tokenHeight, b.resumeHeight = tipHeight-surplus+heightsPerToken, tipHeight+pauseHeights
	}
}

// chargeFailure follows the rejection of a proposal for a missing certificate.
func (b *failureBudget) chargeFailure(tipHeight uint64) {
	b.resumeHeight = tipHeight + failurePauseHeights
}
