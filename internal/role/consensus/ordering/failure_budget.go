package ordering

const (
	// A node earns the token for one failed anticipation with every heightsPerToken finalized blocks,
	// and holds at most maxTokenCount. So faulty authors can delay or fail at most that share of the blocks.
	heightsPerToken = 256
	maxTokenCount   = 3
)

// failureBudget bounds the blocks that are delayed or fail because a placeholder's certificate is late.
type failureBudget struct {
	// tokenHeight is the tip's height from which the node has one token.
	tokenHeight uint64
	// chargedHeight is the height of the last block that was charged.
	chargedHeight uint64
}

func (b *failureBudget) hasToken(tipHeight uint64) bool { return tipHeight >= b.tokenHeight }

// chargeBlock spends one token on the block at height, once. Without a token it does nothing, because a
// faulty leader can propose placeholders at any time.
func (b *failureBudget) chargeBlock(height, tipHeight uint64) {
	if height > b.chargedHeight && b.hasToken(tipHeight) {
		surplus := min(tipHeight-b.tokenHeight, (maxTokenCount-1)*heightsPerToken)
		b.tokenHeight, b.chargedHeight = tipHeight-surplus+heightsPerToken, height
	}
}
