package merkle

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHasherMatchesTheStandardLibrary(t *testing.T) {
	supportsLanes, supportsPairs := hasLanes, hasPairs
	defer func() { hasLanes, hasPairs = supportsLanes, supportsPairs }()
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	for features := range 4 {
		hasLanes, hasPairs = supportsLanes && features&1 != 0, supportsPairs && features&2 != 0
		for iteration := range 2000 {
			hasher, count := NewHasher(), iteration%80
			expected, actual := make([]Hash, count), make([]Hash, count)
			for index := range count {
				message := make([]byte, random.IntN(laneBytes+20))
				isPair := random.IntN(4) == 0
				if isPair {
					message = make([]byte, 2+2*sha256.Size)
				}
				_, _ = source.Read(message)
				if expected[index] = sha256.Sum256(message); isPair {
					hasher.AddPair(&actual[index], message[0], message[1], &[2]Hash{Hash(message[2:]), Hash(message[2+sha256.Size:])})
				} else {
					hasher.Add(&actual[index], message)
				}
				clear(message)
			}
			hasher.Release()
			require.Equal(t, expected, actual, "hasLanes=%t, hasPairs=%t", hasLanes, hasPairs)
		}
	}
}

// BenchmarkHasher hashes messages of the size of a branch, and reports the time for one.
func BenchmarkHasher(b *testing.B) {
	for _, count := range []int{1, 2, minUsedLanes - 1, minUsedLanes, laneCount} {
		b.Run(fmt.Sprintf("messages=%d", count), func(b *testing.B) {
			hasher, outputs, message := NewHasher(), make([]Hash, count), make([]byte, 66)
			for b.Loop() {
				for index := range outputs {
					hasher.Add(&outputs[index], message)
				}
				hasher.Flush()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/hash")
		})
	}
}
