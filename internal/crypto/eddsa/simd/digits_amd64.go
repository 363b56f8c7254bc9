package simd

import (
	"encoding/binary"
	"math/bits"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// digit is one signed radix-16 digit in each lane. Byte i of magnitudes belongs to lane i, and is at most 8.
type digit struct {
	magnitudes uint64
	negative   laneSet
}

// scalarDigits holds s + 0x88...8 for each lane's scalar s, by byte and then by lane.
// Subtracting 8 from each nibble gives digits from -8 to 7 whose value is s.
type scalarDigits [scalar.ScalarSize][laneCount]byte

// everyByte times a byte repeats that byte.
const everyByte = 0x0101010101010101

var zeroDigits = func() (d scalarDigits) {
	for lane := range laneCount {
		d.setLane(lane, scalar.New())
	}
	return d
}()

// setLane requires s < 2^253, as for any reduced scalar, so that the sum has no carry.
func (d *scalarDigits) setLane(lane int, s *scalar.Scalar) {
	var encoding [scalar.ScalarSize]byte
	_ = s.ToBytes(encoding[:]) // It fails only for other lengths.
	var word, carry uint64
	for offset := 0; offset < len(encoding); offset += 8 {
		word, carry = bits.Add64(binary.LittleEndian.Uint64(encoding[offset:]), 0x88*everyByte, carry)
		binary.LittleEndian.PutUint64(encoding[offset:], word)
	}
	for index, value := range encoding {
		d[index][lane] = value
	}
}

// getDigit returns the digit of weight 16^index.
func (d *scalarDigits) getDigit(index int) digit {
	nibbles := binary.LittleEndian.Uint64(d[index/2][:]) >> (index % 2 * 4)
	isNegative := ^nibbles >> 3 & everyByte
	return digit{
		// For a nibble n, |n-8| is n&7 if n >= 8, and (n^7)+1 otherwise.
		magnitudes: (nibbles^7*isNegative)&(7*everyByte) + isNegative,
		// The product has bit 8i of isNegative at bit 56+i.
		negative: laneSet(isNegative * 0x0102040810204080 >> 56),
	}
}
