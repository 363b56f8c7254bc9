package protocol

// MakeHoldingsStatement returns the bytes that an executor signs for the claim, with digest, of the heights that it holds.
func (c *Committee) MakeHoldingsStatement(digest Hash) []byte {
	return c.makeEpochStatement(c.Epoch, DomainHoldings, digest)
}
