package collector

import (
	"hash/maphash"

	"github.com/remint/remint/internal/protocol"
)

// shareSampleCount is the number of transactions over which the share of copies is averaged.
const shareSampleCount = 256

// copyIndex finds the request that brought a transaction first. It covers the requests with IsHome, from their
// arrival until their batch is executed or presumed lost.
type copyIndex struct {
	seed maphash.Seed
	// originals is keyed by the hash of a transaction under seed. A collision costs a gateway one retry.
	originals map[uint64]*submission
	// copyShare is a moving average over the calls of linkCopy.
	copyShare float64
}

func newCopyIndex() *copyIndex {
	return &copyIndex{seed: maphash.MakeSeed(), originals: map[uint64]*submission{}}
}

// linkCopy reports whether transaction is a copy. The reply of s then names the batch of the original too.
func (x *copyIndex) linkCopy(s *submission, transaction protocol.RawTransaction) bool {
	original := x.originals[maphash.Bytes(x.seed, transaction)]
	switch x.copyShare -= x.copyShare / shareSampleCount; {
	case original == nil:
		return false
	case original.isCertified:
		s.addFingerprint(original.fingerprint)
	case original != s && (len(original.dependents) == 0 || original.dependents[len(original.dependents)-1] != s):
		original.dependents = append(original.dependents, s)
		s.awaitedCount++
	}
	x.copyShare += 1.0 / shareSampleCount
	return true
}

func (x *copyIndex) addOriginal(s *submission, transaction protocol.RawTransaction) {
	key := maphash.Bytes(x.seed, transaction)
	x.originals[key], s.indexKeys = s, append(s.indexKeys, key)
}

func (x *copyIndex) removeOriginals(submissions ...*submission) {
	for _, s := range submissions {
		for _, key := range s.indexKeys {
			delete(x.originals, key)
		}
		s.indexKeys = nil
	}
}
