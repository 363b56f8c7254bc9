package simd

import (
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/stretchr/testify/require"
)

func TestDigitsSumToTheScalar(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 500 {
		digits, expected := zeroDigits, [laneCount]big.Int{}
		for lane := range random.IntN(laneCount + 1) {
			// Runs of equal bytes make long carry chains.
			encoding := make([]byte, scalar.ScalarSize)
			for index := range encoding {
				encoding[index] = []byte{0x00, 0x77, 0x88, 0xff, byte(random.Uint32())}[(lane+random.IntN(12)/11)%5]
			}
			encoding[0] &= 0x1f
			littleEndian := encodeInteger(expected[lane].SetBytes(encoding), 0)
			s, err := scalar.NewFromBits(littleEndian[:])
			require.NoError(t, err)
			digits.setLane(lane, s)
		}
		for lane := range laneCount {
			actual := new(big.Int)
			for index := scalarDigitCount - 1; index >= 0; index-- {
				d := digits.getDigit(index)
				value := int64(uint8(d.magnitudes >> (8 * lane)))
				require.LessOrEqual(t, value, int64(8))
				if d.negative>>lane&1 != 0 {
					value = -value
				}
				actual.Add(actual.Lsh(actual, 4), big.NewInt(value))
			}
			require.Equal(t, expected[lane].Text(16), actual.Text(16))
		}
	}
}
