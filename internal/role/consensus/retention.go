package consensus

const (
	// defaultRetainedHeights is 83 minutes at the default block interval. Executors sign at most 128
	// heights above their synced blocks, so the seal of a later height shows that an honest one has
	// verified and stored what a consensus node deletes (I17).
	defaultRetainedHeights = 100_000
	// pruneStepCount is the number of deletions per retained range. All nodes delete at the same heights.
	pruneStepCount = 8
)

// pruneStores deletes the blocks and seal records that are more than retainedHeights below the seal.
func (n *Node) pruneStores() {
	sealedHeight := min(n.sealer.GetLatestSeal().Header.Height, n.chain.GetTip().ChainState.SealedHeight)
	lowestHeight := sealedHeight - min(sealedHeight, n.retainedHeights)
	if err := n.chain.DeleteBelow(lowestHeight - lowestHeight%(n.retainedHeights/pruneStepCount)); err != nil {
		n.env.Fail(err)
	}
	n.sealer.DeleteBelow(n.chain.GetLowestHeight())
}
