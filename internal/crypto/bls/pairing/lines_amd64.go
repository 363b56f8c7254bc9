package pairing

import (
	"math/big"

	"golang.org/x/sys/cpu"
)

var isSupported = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA

// Lines holds the lines of the Miller loops of two points of G2. It has 68 KiB and is safe for concurrent use.
type Lines struct {
	// steps holds three coefficients of each point's line. The line through T with the slope s on the twist, at the point
	// (x, y) of G1, is (s*T.x - T.y) - s*x*w^2 + y*w^3, up to a factor that the final exponentiation removes.
	steps []element
}

// visitSteps calls visit for each step of the Miller loop: a doubling, or an addition of the point.
func visitSteps(visit func(isDoubling bool)) {
	for bit := 62; bit >= 0; bit-- {
		if visit(true); negatedSeed>>bit&1 != 0 {
			visit(false)
		}
	}
}

// twistPoint is an affine point of G2.
type twistPoint struct{ x, y fp2 }

// decodeTwistPoint decodes the uncompressed format of Zcash, in which imaginary parts come first.
func decodeTwistPoint(point []byte) twistPoint {
	return twistPoint{fp2{decodeCoordinate(point, 1), decodeCoordinate(point, 0)}, fp2{decodeCoordinate(point, 3), decodeCoordinate(point, 2)}}
}

// advance adds t or base to t, and returns the coefficients of the line. t is a multiple of base from 1 to -x, which is
// far below the order of base, so no denominator is 0.
func (t *twistPoint) advance(base twistPoint, isDoubling bool) []fp2 {
	numerator, denominator := t.y.subtract(base.y), t.x.subtract(base.x)
	if isDoubling {
		base, numerator, denominator = *t, t.x.multiply(t.x).multiply(makeReal(big.NewInt(3))), t.y.add(t.y)
	}
	slope := numerator.divide(denominator)
	constant := slope.multiply(t.x).subtract(t.y)
	t.x = slope.multiply(slope).subtract(t.x).subtract(base.x)
	t.y = constant.subtract(slope.multiply(t.x))
	return []fp2{constant, slope.multiply(makeReal(big.NewInt(-1))), makeReal(big.NewInt(1))}
}

// NewLines takes two uncompressed points of G2 other than infinity. It returns nil if the CPU lacks the instructions.
func NewLines(points [2][]byte) *Lines {
	if !isSupported {
		return nil
	}
	bases := [...]twistPoint{decodeTwistPoint(points[0]), decodeTwistPoint(points[1])}
	lines, multiples := new(Lines), bases
	visitSteps(func(isDoubling bool) {
		coefficients := append(multiples[0].advance(bases[0], isDoubling), multiples[1].advance(bases[1], isDoubling)...)
		lines.steps = append(lines.steps, makeElement(coefficients...))
	})
	return lines
}

// IsProductOne takes two uncompressed points of G1 other than infinity, and reports whether the product of their pairings
// with the points of l is 1.
func (l *Lines) IsProductOne(points [2][]byte) bool {
	c := calculators.Get().(*calculator)
	defer calculators.Put(c)
	return c.computeProduct(l, points) && c.f.isOne()
}

// computeProduct sets c.f to the product of the pairings, to the power -3. It returns false if the Miller loop yields 0.
func (c *calculator) computeProduct(l *Lines, points [2][]byte) bool {
	o, steps := getOperations(), l.steps
	var scalars []fp2
	for _, point := range points {
		scalars = append(scalars, makeReal(big.NewInt(1)), makeReal(decodeCoordinate(point, 0)), makeReal(decodeCoordinate(point, 1)))
	}
	c.f, c.a = o.one, makeElement(scalars...)
	visitSteps(func(isDoubling bool) {
		c.runProgram(o.scale, &c.b, &steps[0], &c.a)
		if steps = steps[1:]; isDoubling {
			c.runProgram(o.square, &c.f, &c.f, &c.f)
		}
		for _, multiplyLine := range o.multiplyLine {
			c.runProgram(multiplyLine, &c.f, &c.f, &c.b)
		}
	})
	if !c.raiseToEasyPart() {
		return false
	}
	c.raiseToHardPart()
	return true
}
