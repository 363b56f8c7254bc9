package pairing

import "math/big"

// coordinateBytes is the length of a big-endian element of Fp.
const coordinateBytes = 48

// fp2 is the immutable element re + im*u of Fp2. It is slow, and serves conversions and constants.
type fp2 struct{ re, im *big.Int }

func makeReal(re *big.Int) fp2 { return fp2{re, new(big.Int)} }

func reduceFp2(re, im *big.Int) fp2 { return fp2{re.Mod(re, modulus), im.Mod(im, modulus)} }

func decodeCoordinate(point []byte, index int) *big.Int {
	return new(big.Int).SetBytes(point[index*coordinateBytes:][:coordinateBytes])
}

func (a fp2) multiply(b fp2) fp2 {
	re, im := new(big.Int).Mul(a.re, b.re), new(big.Int).Mul(a.re, b.im)
	return reduceFp2(re.Sub(re, new(big.Int).Mul(a.im, b.im)), im.Add(im, new(big.Int).Mul(a.im, b.re)))
}

func (a fp2) computePower(exponent *big.Int) fp2 {
	power := makeReal(big.NewInt(1))
	for bit := exponent.BitLen() - 1; bit >= 0; bit-- {
		if power = power.multiply(power); exponent.Bit(bit) == 1 {
			power = power.multiply(a)
		}
	}
	return power
}
