package protocol

// EncodeHoldings returns the bytes that an executor signs for the claim, with digest, of the heights that it holds.
func (s Statements) EncodeHoldings(digest Hash) []byte {
	return s.Encode(DomainHoldings, digest)
}
