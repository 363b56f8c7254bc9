package pairing

import (
	"math/big"
	"sync"
)

// negatedSeed is -x, for the parameter x of the curve. Its highest bit is bit 63.
const negatedSeed uint64 = 0xd201000000010000

// calculator is the memory of one computation. It has no pointer and its size is a multiple of 64 bytes, so the
// allocator aligns its vectors with cache lines. The outputs of its methods may alias their inputs.
type calculator struct {
	operandBuffer
	f, a, b, c, power element
}

var calculators = sync.Pool{New: func() any { return new(calculator) }}

func (c *calculator) multiply(out, a, b *element) { c.runProgram(getOperations().multiply, out, a, b) }

// conjugate sets out to a^(p^6), which is the inverse of a in the cyclotomic subgroup.
func (c *calculator) conjugate(out, a *element) { c.runProgram(getOperations().conjugate, out, a, a) }

// applyFrobenius sets out to a^(p^count), for count >= 1.
func (c *calculator) applyFrobenius(out, a *element, count int) {
	for o := getOperations(); count > 0; count, a = count-1, out {
		c.runProgram(o.frobenius, out, a, &o.frobeniusFactors)
	}
}

// raiseToNegatedSeed sets out to a^-x, for a in the cyclotomic subgroup.
func (c *calculator) raiseToNegatedSeed(out, a *element) {
	o := getOperations()
	c.power = *a
	for bit := 62; bit >= 0; bit-- {
		if c.runProgram(o.squareCyclotomic, &c.power, &c.power, &c.power); negatedSeed>>bit&1 != 0 {
			c.multiply(&c.power, &c.power, a)
		}
	}
	*out = c.power
}

// raiseToEasyPart raises c.f to the power (p^6-1)(p^2+1), which is in the cyclotomic subgroup. It returns false if c.f is 0.
func (c *calculator) raiseToEasyPart() bool {
	// f^(p^6-1) = conjugate(f)^2 / n for n = f conjugate(f) in Fp6. c.b collects the numerator, and c.a the denominator.
	c.conjugate(&c.b, &c.f)
	c.multiply(&c.a, &c.f, &c.b)
	c.multiply(&c.b, &c.b, &c.b)
	extendFraction := func() {
		c.multiply(&c.a, &c.a, &c.c)
		c.multiply(&c.b, &c.b, &c.c)
	}
	c.applyFrobenius(&c.c, &c.a, 2)
	c.applyFrobenius(&c.power, &c.c, 2)
	c.multiply(&c.c, &c.c, &c.power)
	extendFraction() // The denominator is in Fp2.
	c.applyFrobenius(&c.c, &c.a, 1)
	extendFraction() // It is in Fp.
	inverse := new(big.Int).ModInverse(c.a.getLane(0), modulus)
	if inverse == nil {
		return false
	}
	c.a = makeElement(makeReal(inverse))
	c.multiply(&c.f, &c.b, &c.a)
	c.applyFrobenius(&c.a, &c.f, 2)
	c.multiply(&c.f, &c.f, &c.a)
	return true
}

// raiseToHardPart raises c.f to the power 3(p^4-p^2+1)/r = (x-1)^2 (x+p) (x^2+p^2-1) + 3, after Hayashida, Hayasaka
// and Teruya (2020). The prime group order r is not 3, so the factor 3 maps only 1 to 1.
func (c *calculator) raiseToHardPart() {
	c.a = c.f
	for range 2 { // a^(1-x)
		c.raiseToNegatedSeed(&c.b, &c.a)
		c.multiply(&c.a, &c.a, &c.b)
	}
	c.raiseToNegatedSeed(&c.b, &c.a) // a^(x+p)
	c.conjugate(&c.b, &c.b)
	c.applyFrobenius(&c.a, &c.a, 1)
	c.multiply(&c.a, &c.a, &c.b)

	c.raiseToNegatedSeed(&c.b, &c.a) // a^(x^2+p^2-1)
	c.raiseToNegatedSeed(&c.b, &c.b)
	c.applyFrobenius(&c.c, &c.a, 2)
	c.conjugate(&c.a, &c.a)
	for _, factor := range [...]*element{&c.b, &c.c, &c.f, &c.f} {
		c.multiply(&c.a, &c.a, factor)
	}
	c.multiply(&c.f, &c.f, &c.a)
}

// IsProductOne reports whether the product of all pairings of values, of which there is at least one, is 1.
func IsProductOne(values []*MillerValue) bool {
	c := calculators.Get().(*calculator)
	defer calculators.Put(c)
	return c.computeProduct(values) && c.f.isOne()
}

// computeProduct sets c.f to the product of the pairings, to the power -3. It returns false if a value is 0.
func (c *calculator) computeProduct(values []*MillerValue) bool {
	c.f = element(*values[0])
	for _, value := range values[1:] {
		c.multiply(&c.f, &c.f, (*element)(value))
	}
	if !c.raiseToEasyPart() {
		return false
	}
	c.raiseToHardPart()
	return true
}

func (e *element) isOne() bool {
	for index := range degree {
		if re := e.getLane(index); index == 0 && re.Cmp(big.NewInt(1)) != 0 || index > 0 && re.Sign() != 0 || e.getLane(laneCount+index).Sign() != 0 {
			return false
		}
	}
	return true
}
