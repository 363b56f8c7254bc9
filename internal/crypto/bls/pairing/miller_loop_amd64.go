package pairing

import (
	"math/big"
	"slices"
	"sync"

	"golang.org/x/sys/cpu"
)

// IsSupported reports whether the CPU has the instructions. Otherwise the functions must not be called.
var IsSupported = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA

// The state of a pair is an element. Its first three coefficients are a multiple (X/Z, Y/Z) of the G2 point, on the twist
// y^2 = x^3 + 4(1+u). The next three hold a line, and two spare lanes hold the G1 point.
const (
	lineIndex    = 3
	xLane, yLane = laneCount - 1, 2*laneCount - 1
)

// twistOperations holds the programs that advance the state of a pair. The line through T with the slope s on the twist, at
// the G1 point (x, y), is (s*T.x - T.y) - s*x*w^2 + y*w^3. The final exponentiation removes any factor in Fp2.
type twistOperations struct {
	// double holds the stages of a doubling. The last one also yields the tangent.
	double [2]*program
	// subtractBase and evaluateChord take the initial state as their second argument. The result of the first is the argument of
	// the second, and of the stages of add.
	subtractBase, evaluateChord *program
	add                         [2]*program
	// multiplyLine multiplies an element of Fp12 by the line of a state.
	multiplyLine *program
}

func compileStage(isUnary bool, addTerms func(m *bilinearMap, c [degree]complexForm)) *program {
	var m bilinearMap
	var coefficients [degree]complexForm
	for index := range coefficients {
		coefficients[index] = selectCoefficient(index)
	}
	addTerms(&m, coefficients)
	m.addProduct(xLane, selectLane(xLane), selectLane(oneLane))
	m.addProduct(yLane, selectLane(yLane), selectLane(oneLane))
	return m.compile(isUnary)
}

// addLineTerms adds the coefficients of w^2 and w^3 of a line with the slope numerator/denominator, times the denominator.
func (m *bilinearMap) addLineTerms(numerator, denominator complexForm) {
	m.addTerm(lineIndex+1, numerator, complexForm{re: selectLane(xLane).scale(-1)})
	m.addTerm(lineIndex+2, denominator, complexForm{re: selectLane(yLane)})
}

// compileDoubling returns the formulas of Costello, Lange and Naehrig (2010), times 4.
func compileDoubling() [2]*program {
	return [...]*program{
		compileStage(true, func(m *bilinearMap, c [degree]complexForm) {
			x, y, z := c[0], c[1], c[2]
			m.addTerm(0, x, y)
			m.addTerm(1, y, y)
			m.addTerm(degree+2, z.scale(3), z.scale(4))
			m.addTerm(3, y, z.scale(2))
			m.addTerm(4, x, x.scale(3))
		}),
		compileStage(true, func(m *bilinearMap, c [degree]complexForm) {
			// e is 12(1+u)Z^2, and the slope is 3X^2 / 2YZ.
			xy, yy, e, denominator, numerator := c[0], c[1], c[2], c[3], c[4]
			m.addTerm(0, xy.scale(2), yy.addMultiple(-3, e))
			m.addTerm(1, yy, yy.addMultiple(6, e))
			m.addTerm(1, e, e.scale(-3))
			m.addTerm(2, yy, denominator.scale(4))
			m.addTerm(lineIndex, yy.addMultiple(-1, e), complexForm{re: selectLane(oneLane)})
			m.addLineTerms(numerator, denominator)
		}),
	}
}

// compileAddition returns the stages that add the G2 point, given the slope n/d of the chord:
// X' = d^3(d-2X) + Zdn^2, Y' = d^2(n(3X-d) - dY) - Zn^3 and Z' = Zd^3. The multiple is from 2 to 2^64, so d is not 0.
func compileAddition() [2]*program {
	return [...]*program{
		compileStage(true, func(m *bilinearMap, c [degree]complexForm) {
			x, y, z, d, n := c[0], c[1], c[2], c[3], c[4]
			m.addTerm(0, d, d)
			m.addTerm(1, n, n)
			m.addTerm(2, d, z)
			m.addTerm(3, n, z)
			m.addTerm(4, d, d.addMultiple(-2, x))
			m.addTerm(5, n, x.scale(3).addMultiple(-1, d))
			m.addTerm(5, d, y.scale(-1))
		}),
		compileStage(true, func(m *bilinearMap, c [degree]complexForm) {
			dd, nn, dz, nz := c[0], c[1], c[2], c[3]
			m.addTerm(0, dd, c[4])
			m.addTerm(0, nn, dz)
			m.addTerm(1, dd, c[5])
			m.addTerm(1, nn, nz.scale(-1))
			m.addTerm(2, dd, dz)
		}),
	}
}

var getTwistOperations = sync.OnceValue(func() *twistOperations {
	var multiplyLine bilinearMap
	for term, power := range [...]int{0, 2, 3} {
		for index := range degree {
			multiplyLine.addTerm(index+power, selectCoefficient(index), selectCoefficient(lineIndex+term))
		}
	}
	return &twistOperations{
		double: compileDoubling(), add: compileAddition(), multiplyLine: multiplyLine.compile(false),
		subtractBase: compileStage(false, func(m *bilinearMap, c [degree]complexForm) {
			for index := range lineIndex {
				m.addLinearTerm(index, 1)
			}
			for axis := range 2 { // d = X - Z*base.x and n = Y - Z*base.y.
				m.addTerm(lineIndex+axis, c[axis], complexForm{re: selectLane(oneLane)})
				m.addTerm(lineIndex+axis, c[2], c[axis].scale(-1))
			}
		}),
		evaluateChord: compileStage(false, func(m *bilinearMap, c [degree]complexForm) {
			baseX, baseY, d, n := c[0], c[1], c[3], c[4]
			m.addTerm(lineIndex, n, baseX)
			m.addTerm(lineIndex, d, baseY.scale(-1))
			m.addLineTerms(n, d)
		}),
	}
})

// makeInitialState decodes pair. The imaginary parts of a G2 point come first.
func makeInitialState(pair Pair) element {
	decodeFp2 := func(index int) fp2 { return fp2{decodeCoordinate(pair.G2, index+1), decodeCoordinate(pair.G2, index)} }
	state := makeElement(decodeFp2(0), decodeFp2(2), makeReal(big.NewInt(1)))
	state.setLane(xLane, decodeCoordinate(pair.G1, 0))
	state.setLane(yLane, decodeCoordinate(pair.G1, 1))
	return state
}

// MillerValue is a product of pairings before the final exponentiation.
type MillerValue element

// RunMillerLoop returns the value of pairs.
func RunMillerLoop(pairs []Pair) *MillerValue {
	c, o := calculators.Get().(*calculator), getTwistOperations()
	defer calculators.Put(c)
	bases := make([]element, len(pairs))
	for index, pair := range pairs {
		bases[index] = makeInitialState(pair)
	}
	states := slices.Clone(bases)
	c.f = getOperations().one
	for bit := 62; bit >= 0; bit-- {
		c.runProgram(getOperations().square, &c.f, &c.f, &c.f)
		for index := range states {
			state := &states[index]
			c.runStages(o.double, state)
			if c.runProgram(o.multiplyLine, &c.f, &c.f, state); negatedSeed>>bit&1 != 0 {
				c.runProgram(o.subtractBase, state, state, &bases[index])
				c.runProgram(o.evaluateChord, &c.a, state, &bases[index])
				c.runProgram(o.multiplyLine, &c.f, &c.f, &c.a)
				c.runStages(o.add, state)
			}
		}
	}
	return new(MillerValue(c.f))
}

func (c *calculator) runStages(stages [2]*program, state *element) {
	for _, stage := range stages {
		c.runProgram(stage, state, state, state)
	}
}
