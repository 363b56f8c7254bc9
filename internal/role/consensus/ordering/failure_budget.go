package ordering

import "time"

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
	chargedAt   time.Time
}

func (b *failureBudget) hasToken(tipHeight uint64) bool { return tipHeight >= b.tokenHeight }

// chargeDelay spends one token on a proposal that has waited from startTime until now, unless it overlaps the delay
// that was charged last. Without a token it does nothing, because a faulty leader can propose placeholders at any time.
func (b *failureBudget) chargeDelay(startTime, now time.Time, tipHeight uint64) {
	if startTime.After(b.chargedAt) && b.hasToken(tipHeight) {
		surplus := min(tipHeight-b.tokenHeight, (maxTokenCount-1)*heightsPerToken)
		b.tokenHeight, b.chargedAt = tipHeight-surplus+heightsPerToken, now
	}
}
