package ordering

const (
	// A node earns the credit for one failed anticipation with every creditHeights finalized blocks,
	// and holds at most maxCredits. So faulty authors can delay or fail at most that share of the blocks.
	creditHeights = 256
	maxCredits    = 3
)

// failureBudget bounds the blocks that are delayed or fail because a placeholder's certificate is late.
type failureBudget struct {
	// creditHeight is the tip's height from which the node has one credit.
	creditHeight uint64
	// chargedHeight is the height of the last block that was charged.
	chargedHeight uint64
}

func (b *failureBudget) hasCredit(tipHeight uint64) bool { return tipHeight >= b.creditHeight }

// chargeBlock spends one credit on the block at height, once. Without a credit it does nothing, because a
// faulty leader can propose placeholders at any time.
func (b *failureBudget) chargeBlock(height, tipHeight uint64) {
	if height > b.chargedHeight && b.hasCredit(tipHeight) {
		surplus := min(tipHeight-b.creditHeight, (maxCredits-1)*creditHeights)
		b.creditHeight, b.chargedHeight = tipHeight-surplus+creditHeights, height
	}
}
