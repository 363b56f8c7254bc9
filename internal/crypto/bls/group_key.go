//go:build !fakecrypto

package bls

import (
	"sync"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/remint/remint/internal/crypto/bls/pairing"
)

// maxGroupKeys bounds groupLines. A node has one group key at a time.
const maxGroupKeys = 8

// groupLines caches the lines of each group key and negatedGenerator, which cost as much as three verifications by blst.
var groupLines = struct {
	sync.Mutex
	getters map[blst.P2Affine]func() *pairing.Lines
}{getters: map[blst.P2Affine]func() *pairing.Lines{}}

// getGroupLines returns nil if package pairing does not support the CPU. group must not be infinity.
func getGroupLines(group *blst.P2Affine) *pairing.Lines {
	groupLines.Lock()
	getLines := groupLines.getters[*group]
	if getLines == nil {
		if len(groupLines.getters) == maxGroupKeys {
			clear(groupLines.getters)
		}
		encoding := group.Serialize()
		getLines = sync.OnceValue(func() *pairing.Lines { return pairing.NewLines([2][]byte{encoding, negatedGenerator.Serialize()}) })
		groupLines.getters[*group] = getLines
	}
	groupLines.Unlock()
	return getLines()
}

// confirmPairings reports whether package pairing finds the equation of verifyPoint true.
func confirmPairings(group *blst.P2Affine, hash, signature *blst.P1Affine) bool {
	lines := getGroupLines(group)
	return lines != nil && lines.IsProductOne([2][]byte{hash.Serialize(), signature.Serialize()})
}

// verifyGroupPoint is verifyPoint for a group key. blst decides every signature that is not confirmed.
func verifyGroupPoint(group *blst.P2Affine, hash, signature *blst.P1Affine) bool {
	return arePointsValid(group, signature) && (confirmPairings(group, hash, signature) || comparePairings(group, hash, signature))
}

// VerifyThreshold is Verify for the group key of a threshold signature. It is faster from the second call with that key on.
func VerifyThreshold(group *PublicKey, message []byte, signature Signature) bool {
	return group != nil && verifyGroupPoint(&group.point, hashMessage(message, signatureDomain), signature.decompress())
}
