package merkle

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPairHasherMatchesStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	var hasher PairHasher
	for iteration := range 5000 {
		actual, expected := make([]Hash, iteration%6), make([]Hash, iteration%6)
		for index := range actual {
			input := make([]byte, 1+random.Uint64()%2+2*sha256.Size)
			_, _ = random.Read(input)
			prefixLength := len(input) - 2*sha256.Size
			hasher.AddNode(&actual[index], input[:prefixLength], (*Hash)(input[prefixLength:]), (*Hash)(input[prefixLength+sha256.Size:]))
			expected[index] = sha256.Sum256(input)
		}
		if hasher.Flush(); !slices.Equal(actual, expected) {
			t.Fatalf("iteration %d: hashes are %v, expected %v", iteration, actual, expected)
		}
	}
}

func BenchmarkPairHasher(b *testing.B) {
	var hasher PairHasher
	var hashes [2]Hash
	for index := 0; b.Loop(); index ^= 1 {
		hasher.AddNode(&hashes[index], []byte{innerDomain}, &hashes[0], &hashes[1])
	}
}
