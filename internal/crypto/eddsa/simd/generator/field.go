package main

import (
	"math"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

const (
	limbCount = 5
	limbBits  = 51
	limbMask  = 1<<limbBits - 1
)

// element is the sum of limb[i]*2^(51i) in GF(p), p = 2^255-19, for each lane of the registers.
// Every operation requires limbs below 2^51 + 2^48. Each ends with carry, which restores that bound, so they compose in any order.
type element [limbCount]VecVirtual

var limbsOfP = [limbCount]uint64{limbMask - 18, limbMask, limbMask, limbMask, limbMask}

// carry accepts any 64-bit limbs and overwrites them. Each carry is below 2^13, and the last one
// wraps around times 19, since 2^255 = 19 mod p. So the limbs of the result are below 2^51 + 19*2^13.
func (b backend) carry(e element) element {
	var carries element
	for i := range e {
		carries[i] = b.newRegister()
		VPSRLQ(U8(limbBits), e[i], carries[i])
		if b.isAVX512() {
			VPANDQ(broadcast(limbMask), e[i], e[i])
		} else {
			VPAND(broadcast(limbMask), e[i], e[i])
		}
	}
	VPMULUDQ(broadcast(19), carries[limbCount-1], carries[limbCount-1])
	for i := range e {
		VPADDQ(carries[(i+limbCount-1)%limbCount], e[i], e[i])
	}
	return e
}

// addLimbs returns a limb of x + y, which is below 2^53.
func (b backend) addLimbs(x, y VecVirtual) VecVirtual {
	sum := b.newRegister()
	VPADDQ(x, y, sum)
	return sum
}

// subtractLimbs returns limb i of x + 2p - y. That of 2p is at least 2^52-38, so the result lies between 0 and 2^53.
func (b backend) subtractLimbs(x, y VecVirtual, i int) VecVirtual {
	difference := b.newRegister()
	VPADDQ(broadcast(2*limbsOfP[i]), x, difference)
	VPSUBQ(y, difference, difference)
	return difference
}

func (b backend) add(x, y element) (sum element) {
	for i := range sum {
		sum[i] = b.addLimbs(x[i], y[i])
	}
	return b.carry(sum)
}

func (b backend) subtract(x, y element) (difference element) {
	for i := range difference {
		difference[i] = b.subtractLimbs(x[i], y[i], i)
	}
	return b.carry(difference)
}

// addSubtract leaves both carries to its caller, who thus needs at most 15 registers.
func (b backend) addSubtract(x, y element) (sum, difference element) {
	for i := range sum {
		sum[i], difference[i] = b.addLimbs(x[i], y[i]), b.subtractLimbs(x[i], y[i], i)
	}
	return sum, difference
}

// columns holds the limbs of an unreduced product. A nil column is 0.
type columns [2 * limbCount]VecVirtual

func (c *columns) double() {
	for _, column := range c {
		if column != nil {
			VPADDQ(column, column, column)
		}
	}
}

// countProducts returns the factor of x[i]*y[j] in a product. A square has x[i]*x[j] twice for i < j, and omits it for i > j.
func countProducts(isSquare bool, i, j int) int {
	switch {
	case !isSquare || i == j:
		return 1
	case i < j:
		return 2
	}
	return 0
}

// multiplyIFMA splits each product x[i]*y[j] < 2^104 into low + high*2^52, both below 2^52. It adds low to column i+j,
// and 2*high to column i+j+1. A column gets at most 5 of each, so it is below 15*2^52. Column k+5 wraps
// around to column k times 19, which leaves limbs below 20*15*2^52 < 2^61 before carry.
func (b backend) multiplyIFMA(x, y element) element {
	var c columns
	accumulate := func(instruction func(...Op), column, i, j int) {
		if c[column] == nil {
			c[column] = ZMM()
			// With c[column] as a source, avo would keep it live from the function's entry.
			VPXORQ(x[i], x[i], c[column])
		}
		instruction(x[i], y[j], c[column])
	}
	// Horner's rule applies the factors.
	for factor := 4; factor >= 1; factor /= 2 {
		c.double()
		for i := range x {
			for j := range y {
				if count := countProducts(x == y, i, j); factor == count {
					accumulate(VPMADD52LUQ, i+j, i, j)
				} else if factor == 2*count {
					accumulate(VPMADD52HUQ, i+j+1, i, j)
				}
			}
		}
	}
	for k, wrapped := range c[limbCount:] {
		VPMULLQ(broadcast(19), wrapped, wrapped)
		VPADDQ(wrapped, c[k], c[k])
	}
	return b.carry(element(c[:limbCount]))
}

func broadcastFloat(value float64) Mem { return broadcast(math.Float64bits(value)) }

// loadFloat converts limb i exactly: below 2^52, it is the mantissa of the float64 2^52 + limb.
func (b backend) loadFloat(pointer Mem, i int) VecVirtual {
	limb := b.loadLimb(pointer, i)
	VPOR(broadcastFloat(1<<52), limb, limb)
	VSUBPD(broadcastFloat(1<<52), limb, limb)
	return limb
}

// multiplyFMA splits each product m = x[i]*y[j] < (2^51 + 2^48)^2 < 1.3*2^102 into low + high*2^51 with two fused
// multiplications (Emmart, Zheng and Weems, 2018). The split is exact in every rounding mode:
//
//  1. h = round(m + 2^103) lies in [2^103, 2^104), where float64 values are 2^51 apart. So h = 2^103 + high*2^51,
//     bits(h) = bits(2^103) + high, 0 <= high < 2^52, and low = m - high*2^51 has |low| < 2^51.
//  2. d = h - (2^103 + 3*2^51) = (high-3)*2^51 is representable, as is the subtrahend.
//  3. l = m - d = 3*2^51 + low is an integer in (2^52, 2^53), so it is representable, and bits(l) = bits(3*2^51) + low.
//
// It adds bits(l) to column i+j and bits(h) to column i+j+1, and wraps column k+5 around to column k times 19, all mod 2^64.
// One constant for each limb then removes the biases and adds 128p. A column has at most 5 low and 5 high terms, so without its
// bias it lies between -5*2^51 and 15*2^51. So the limbs before carry lie between (127-20*5)*2^51 and (128+20*15)*2^51 < 2^60.
func (b backend) multiplyFMA(xPointer, yPointer Mem) element {
	const highBias, lowBias = 1 << 103, 3 << 51
	var (
		c      columns
		biases [2 * limbCount]uint64
		y      element
	)
	accumulate := func(term VecVirtual, column int) {
		if c[column] == nil {
			c[column] = YMM()
			VMOVDQA(term, c[column])
		} else {
			VPADDQ(term, c[column], c[column])
		}
	}
	for j := range y {
		y[j] = b.loadFloat(yPointer, j)
	}
	isSquare := xPointer == yPointer
	for factor := 2; factor >= 1; factor-- {
		c.double()
		for i, limb := range y {
			if !isSquare && factor == 1 {
				limb = b.loadFloat(xPointer, i)
			}
			for j := range y {
				if countProducts(isSquare, i, j) != factor {
					continue
				}
				term := YMM()
				VMOVUPD(broadcastFloat(highBias), term)
				VFMADD231PD(limb, y[j], term)
				accumulate(term, i+j+1)
				VSUBPD(broadcastFloat(highBias+lowBias), term, term)
				VFMSUB231PD(limb, y[j], term)
				accumulate(term, i+j)
				biases[i+j+1] += uint64(factor) * math.Float64bits(highBias)
				biases[i+j] += uint64(factor) * math.Float64bits(lowBias)
			}
		}
	}
	for k, wrapped := range c[limbCount:] {
		VPADDQ(broadcast(128*limbsOfP[k]-biases[k]-19*biases[k+limbCount]), c[k], c[k])
		// 19 = 1 + 2 + 16.
		sixteenTimes := YMM()
		VPSLLQ(U8(4), wrapped, sixteenTimes)
		VPADDQ(wrapped, c[k], c[k])
		VPADDQ(wrapped, wrapped, wrapped)
		VPADDQ(sixteenTimes, wrapped, wrapped)
		VPADDQ(wrapped, c[k], c[k])
	}
	return b.carry(element(c[:limbCount]))
}
