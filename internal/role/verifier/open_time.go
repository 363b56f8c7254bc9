package verifier

// GetOpenTimeMs returns the latest block time at which the verifier knows that its epoch had not ended.
func (v *Verifier) GetOpenTimeMs() uint64 { return v.answers.draws.GetOpenTimeMs() }
