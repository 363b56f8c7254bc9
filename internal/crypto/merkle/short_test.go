package merkle

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"
)

func TestSumInPlaceEqualsSum256(t *testing.T) {
	if !isStateLayoutKnown {
		t.Error("isStateLayoutKnown=false, so every hash takes the slower path")
	}
	random := rand.New(rand.NewPCG(1, 1))
	for length := range 5 * sha256.BlockSize {
		for spareCount := range 2 * sha256.BlockSize {
			message := make([]byte, length, length+spareCount)
			for index := range message {
				message[index] = byte(random.Uint32())
			}
			if expected, actual := sha256.Sum256(message), SumInPlace(message); actual != expected {
				t.Fatalf("length=%d spareCount=%d: hash=%s, expected %x", length, spareCount, actual, expected)
			}
		}
	}
}
