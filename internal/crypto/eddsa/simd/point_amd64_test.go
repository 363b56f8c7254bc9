package simd

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/stretchr/testify/require"
)

func encodeInteger(value *big.Int, signBit uint) (encoding [32]byte) {
	new(big.Int).SetBit(value, 255, signBit).FillBytes(encoding[:])
	slices.Reverse(encoding[:])
	return encoding
}

func decodePoint(encoding [32]byte) (*curve.EdwardsPoint, error) {
	return new(curve.EdwardsPoint).SetCompressedY((*curve.CompressedEdwardsY)(&encoding))
}

func encodePoint(p *curve.EdwardsPoint) [32]byte {
	return *new(curve.CompressedEdwardsY).SetEdwardsPoint(p)
}

// listEdgeEncodings returns every y within 40 of 0 or p, including all non-canonical ones, and the 8 points of small order, with both signs.
func listEdgeEncodings() (encodings [][32]byte) {
	for signBit := range uint(2) {
		for offset := range int64(40) {
			encodings = append(encodings, encodeInteger(big.NewInt(offset), signBit), encodeInteger(new(big.Int).Add(fieldOrder, big.NewInt(18-offset)), signBit))
		}
	}
	for _, p := range curve.EIGHT_TORSION {
		if encoding := encodePoint(p); !slices.Contains(encodings, encoding) {
			encodings = append(encodings, encoding)
		}
	}
	return encodings
}

// requirePoint checks that the lane has the affine y and the sign of expected, lies on the curve, and has a consistent t.
func requirePoint(t *testing.T, actual *point, lane int, expected *curve.EdwardsPoint) {
	t.Helper()
	product := func(a, b *big.Int) *big.Int { return new(big.Int).Mod(new(big.Int).Mul(a, b), fieldOrder) }
	inverse := new(big.Int).ModInverse(actual.z.getValue(lane), fieldOrder)
	x, y := product(actual.x.getValue(lane), inverse), product(actual.y.getValue(lane), inverse)
	require.Equal(t, encodePoint(expected), encodeInteger(y, x.Bit(0)))
	xy := product(x, y)
	requireLane(t, "t", &actual.t, lane, product(xy, actual.z.getValue(lane)))
	difference := new(big.Int).Sub(product(y, y), product(x, x))
	requireLane(t, "curve equation", &one, lane, difference.Sub(difference, product(curveD.getValue(lane), product(xy, xy))))
}

// TestPointsMatchLibrary decompresses edge and random encodings, most of mixed order, and computes 2^count*(p + digit*q).
func TestPointsMatchLibrary(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T) {
		source, edges, w := rand.NewChaCha8([32]byte{}), listEdgeEncodings(), new(workspace)
		random := rand.New(source)
		for range 1500 {
			var encodings [2]encodedPoints
			var d digit
			for lane := range laneCount {
				for i := range encodings {
					if encodings[i][lane] = edges[random.IntN(len(edges))]; random.IntN(2) == 0 {
						_, _ = source.Read(encodings[i][lane][:])
					}
				}
				if random.IntN(4) == 0 {
					encodings[1][lane] = encodings[0][lane]
				}
				d.magnitudes |= random.Uint64N(9) << (8 * lane)
			}
			d.negative = laneSet(random.Uint32())
			onCurve, count := w.decompressor.decompress(&w.points, &encodings), 1+random.IntN(4)
			decompressed, sum := w.points, w.points[0]
			w.calculator.fillTable(&w.tables[0][0], &w.points[1])
			w.calculator.addMultiple(&sum, &w.tables[0][0], d)
			doubled := sum
			w.calculator.double(&doubled, count)
			identities := w.calculator.findIdentities(&doubled)

			for lane := range laneCount {
				p, errP := decodePoint(encodings[0][lane])
				q, errQ := decodePoint(encodings[1][lane])
				require.Equal(t, errP == nil && errQ == nil, onCurve>>lane&1 != 0, "%x and %x", encodings[0][lane], encodings[1][lane])
				if onCurve>>lane&1 == 0 {
					continue
				}
				requirePoint(t, &decompressed[0], lane, p)
				requirePoint(t, &decompressed[1], lane, q)
				if d.negative>>lane&1 != 0 {
					q.Neg(q)
				}
				for range uint8(d.magnitudes >> (8 * lane)) {
					p.Add(p, q)
				}
				requirePoint(t, &sum, lane, p)
				requirePoint(t, &doubled, lane, p.Mul(p, scalar.NewFromUint64(1<<count)))
				require.Equal(t, p.IsIdentity(), identities>>lane&1 != 0)
			}
		}
		require.Zero(t, w.calculator.findIdentities(new(point)), "(0:0:0:0) is no point")
	})
}
