package pairing

import (
	"math/big"
	"slices"
)

const (
	laneCount = 8
	limbCount = 8
	limbBits  = 52
	limbMask  = 1<<limbBits - 1
	// montgomeryBits is the logarithm of the Montgomery radix, which exceeds the modulus p by 35 bits.
	montgomeryBits = limbCount * limbBits
	// maxFormWeight bounds the sum of the absolute factors of a linear form.
	maxFormWeight = 16
	// oneLane is the lane of an element that always holds 1, so that a linear term is a product too.
	oneLane = 6
)

var modulus, _ = new(big.Int).SetString(
	"1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab", 16)

type (
	// limbs is a number in radix 2^52, with the least significant limb first.
	limbs [limbCount]uint64
	// vector is the content of an AVX-512 register.
	vector [laneCount]uint64
	// half holds 8 numbers, as one vector for each limb.
	half [limbCount]vector
	// element holds 16 numbers in Montgomery form. In an element of Fp12, the coefficient of w^i has its real part in lane i
	// and its imaginary part in lane 8+i, and all lanes are below 2p.
	element [2]half
)

// fieldConstants is read by the assembly functions.
type fieldConstants struct {
	modulus limbs
	// bias is a multiple of p that makes every linear form positive.
	bias limbs
	// negatedInverse is -1/p mod 2^52.
	negatedInverse, mask uint64
}

var constants = fieldConstants{
	modulus:        splitLimbs(modulus),
	bias:           splitLimbs(new(big.Int).Mul(modulus, big.NewInt(2*maxFormWeight))),
	negatedInverse: 1<<limbBits - new(big.Int).ModInverse(modulus, big.NewInt(1<<limbBits)).Uint64(),
	mask:           limbMask,
}

// combination describes 8 linear forms. That of lane i is the sum over t of factors[t][i] times lane lanes[t][i] of an element.
type combination struct {
	lanes   [2]vector
	factors [2][laneCount]int64
}

// product describes 8 products. Factor t of lane i is lane lanes[t][i] of the element at the byte offset offsets[t].
type product struct {
	lanes   [2]vector
	offsets [2]uintptr
	_       [laneCount - 2]uint64 // It keeps the vectors of the next product in one cache line each.
}

// combineLanes sets out to the forms of source plus the bias, which are below 4p*maxFormWeight < 2^387.
//
//go:noescape
func combineLanes(out *half, source *element, forms *combination, c *fieldConstants)

// sumProducts sets out to the Montgomery reduction of the sum of 1 to 12 products of results of combineLanes. The sum is below
// 2^778, so out is below p + 2^362. A column gets at most 13*16 terms of 52 bits and a carry, which cannot overflow.
//
//go:noescape
func sumProducts(out *half, operands *element, products *product, count int, c *fieldConstants)

func splitLimbs(number *big.Int) (result limbs) {
	rest := new(big.Int).Set(number)
	for index := range result {
		if words := rest.Bits(); len(words) > 0 {
			result[index] = uint64(words[0]) & limbMask
		}
		rest.Rsh(rest, limbBits)
	}
	return result
}

func (e *element) setLane(lane int, number *big.Int) {
	montgomery := new(big.Int).Lsh(number, montgomeryBits)
	for index, limb := range splitLimbs(montgomery.Mod(montgomery, modulus)) {
		e[lane/laneCount][index][lane%laneCount] = limb
	}
}

var inverseRadix = new(big.Int).ModInverse(new(big.Int).Lsh(big.NewInt(1), montgomeryBits), modulus)

// getLane returns the representative below p.
func (e *element) getLane(lane int) *big.Int {
	number, word := new(big.Int), new(big.Int)
	for _, limb := range slices.Backward(e[lane/laneCount][:]) {
		number.Add(number.Lsh(number, limbBits), word.SetUint64(limb[lane%laneCount]))
	}
	return number.Mod(number.Mul(number, inverseRadix), modulus)
}

// makeElement returns the sum of coefficients[i] * w^i.
func makeElement(coefficients ...fp2) (e element) {
	e.setLane(oneLane, big.NewInt(1))
	for index, coefficient := range coefficients {
		e.setLane(index, coefficient.re)
		e.setLane(laneCount+index, coefficient.im)
	}
	return e
}
