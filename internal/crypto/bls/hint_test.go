//go:build !fakecrypto

package bls

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func FuzzHintDoesNotChangeThePoint(f *testing.F) {
	signature := NewPrivateKey([32]byte{1}).Sign(testMessage)
	negated, unflagged := signature, signature
	negated[0] ^= 0x20
	unflagged[0] &^= encodingFlags
	for _, s := range []Signature{signature, negated, unflagged, {0: 0xc0}, {0: 0x80}, {}} {
		for _, hint := range []Hint{signature.ComputeHint(), negated.ComputeHint(), s.ComputeHint(), {47: 2}} {
			f.Add(s[:], hint[:])
		}
	}
	f.Fuzz(func(t *testing.T, signatureBytes, hintBytes []byte) {
		var share Share
		copy(share.Signature[:], signatureBytes)
		copy(share.Hint[:], hintBytes)
		expected, actual := share.Signature.decompress(), share.decompress()
		if (actual == nil) != (expected == nil) || actual != nil && !actual.Equals(expected) {
			t.Fatalf("Hint=%x changes the point of Signature=%s", share.Hint, share.Signature)
		}
	})
}

func BenchmarkAggregate43WithHints(b *testing.B) {
	c := newCommittee(64, 43)
	shares := c.selectShares(rand.New(rand.NewPCG(5, 6)), 43)
	for index := range shares {
		shares[index].Hint = shares[index].Signature.ComputeHint()
	}
	for b.Loop() {
		AggregateValid(c.keys, testMessage, shares)
	}
}

func TestNegatedShareKeepsCorrectHint(t *testing.T) {
	for _, share := range newCommittee(4, 3).shares {
		share.Hint = share.Signature.ComputeHint()
		if share.negate(); share.Hint != share.Signature.ComputeHint() {
			t.Errorf("Hint=%x, expected %x", share.Hint, share.Signature.ComputeHint())
		}
	}
}

func BenchmarkCombine43WithHints(b *testing.B) {
	c := newCommittee(64, 43)
	shares := c.selectShares(rand.New(rand.NewPCG(5, 6)), 43)
	for index := range shares {
		shares[index].Hint = shares[index].Signature.ComputeHint()
	}
	for b.Loop() {
		CombineValid(c.group, c.keys, 43, testMessage, shares)
	}
}

// BenchmarkAggregateCycle sums the approvals of 546 verifiers.
func BenchmarkAggregateCycle(b *testing.B) {
	c := newCommittee(546, 1)
	for _, invalidCount := range []int{0, 1, 181} {
		shares := c.selectShares(rand.New(rand.NewPCG(1, 2)), len(c.shares))
		for index := range shares {
			share := &shares[index]
			if index < invalidCount {
				share.Signature = listInvalidSignatures(share.Signature)[0]
			}
			share.Hint = share.Signature.ComputeHint()
		}
		b.Run(fmt.Sprint("invalid=", invalidCount), func(b *testing.B) {
			for b.Loop() {
				AggregateValid(c.keys, testMessage, shares)
			}
		})
	}
}
