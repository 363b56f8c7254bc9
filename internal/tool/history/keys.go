package history

import (
	"crypto/elliptic"
	"encoding/hex"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// smallOrderCoordinates holds the y of the 8 Ed25519 points of small order, in little-endian: 0, 1, -1,
// the two of order 8, and the non-canonical p and p+1.
var smallOrderCoordinates = []string{
	"0000000000000000000000000000000000000000000000000000000000000000",
	"0100000000000000000000000000000000000000000000000000000000000000",
	"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
	"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
	"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
}

// hasSmallOrder reports whether anybody can sign for the hexadecimal publicKey.
func hasSmallOrder(publicKey string) bool {
	key, err := hex.DecodeString(publicKey)
	if err != nil || len(key) != 32 {
		return false
	}
	key[31] &^= 0x80 // The sign of x.
	return slices.Contains(smallOrderCoordinates, hex.EncodeToString(key))
}

func isPasskey(key string) bool { return len(key) == 66 }

// isSecure reports whether the hexadecimal key is a P-256 point, or an Ed25519 point that does not have small order.
func isSecure(key string) bool {
	data, _ := hex.DecodeString(key) // A truncated key is no point.
	if isPasskey(key) {
		x, _ := elliptic.UnmarshalCompressed(elliptic.P256(), data)
		return x != nil
	}
	if len(data) != curve.CompressedPointSize {
		return false
	}
	_, err := new(curve.EdwardsPoint).SetCompressedY((*curve.CompressedEdwardsY)(data))
	return err == nil && !hasSmallOrder(key)
}
