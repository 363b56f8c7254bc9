package sampling

import (
	"crypto/sha256"
	"fmt"
	"testing"
)

// Stored seals rely on every table, so a faster derivation must give the same ones.
func TestAllTablesArePinned(t *testing.T) {
	for scheme, expected := range map[Scheme]string{
		UnionBound: "a9c7b9706ef33339cb902e262297777df5984e98592813d9d0894103cb9e2b04",
		JointBound: "a5a00523d79c12a76f26eb5d09d985204c3bb7103bb0eba06391687280d37f5c",
	} {
		digest := sha256.New()
		for _, verifierCount := range []int{1, 4, 7, 12, 13, 31, 76, 100, 376} {
			for demotedCount := range verifierCount + 1 {
				for _, securityBits := range []int{0, 20, 30, 64} {
					fmt.Fprint(digest, tableKey{parameters{verifierCount, demotedCount, securityBits}, scheme, 0}.deriveTable())
				}
			}
		}
		if actual := fmt.Sprintf("%x", digest.Sum(nil)); actual != expected {
			t.Errorf("scheme=%d: the digest of the tables is %s, expected %s", scheme, actual, expected)
		}
	}
}
