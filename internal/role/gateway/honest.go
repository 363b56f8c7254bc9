//go:build !byzantine

package gateway

// forger alters nothing. Only a build with the tag byzantine can falsify an answer.
type forger struct{}

func (forger) isHonest() bool           { return true }
func (forger) alterUpdate(*Update)      {}
func (forger) alterValue(*ProvenValue)  {}
func (forger) alterLatest(*LatestProof) {}
