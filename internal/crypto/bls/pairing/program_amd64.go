package pairing

import (
	"fmt"
	"slices"
	"unsafe"
)

// maxOperands bounds the elements that hold the forms of one program.
const maxOperands = 6

// form is a linear form: the integer factor of each lane of an element. At most two are not 0.
type form [2 * laneCount]int8

func (f form) addMultiple(factor int8, other form) form {
	for lane := range f {
		f[lane] += factor * other[lane]
	}
	return f
}

func (f form) scale(factor int8) form { return form{}.addMultiple(factor, f) }

func selectLane(lane int) (f form) {
	f[lane] = 1
	return f
}

// bilinearMap lists for each lane of a result the products whose sum it is. A product has a form of each argument.
type bilinearMap [2 * laneCount][][2]form

func (m *bilinearMap) addProduct(lane int, first, second form) {
	if first != (form{}) && second != (form{}) {
		m[lane] = append(m[lane], [2]form{first, second})
	}
}

// operand is up to 16 forms of one argument.
type operand struct {
	argument int
	forms    []form
	// combinations encodes forms, 8 in each.
	combinations []combination
}

// program computes a bilinearMap.
type program struct {
	operands []operand
	// products holds those of each half of the result.
	products [2][]product
}

// compile returns the program of m. If isUnary, both of its arguments must be the same.
func (m *bilinearMap) compile(isUnary bool) *program {
	m.addProduct(oneLane, selectLane(oneLane), selectLane(oneLane))
	p := new(program)
	for halfIndex := range p.products {
		sums := m[halfIndex*laneCount:][:laneCount]
		for step := range len(slices.MaxFunc(sums, func(a, b [][2]form) int { return len(a) - len(b) })) {
			var next product
			for factor := range 2 {
				var forms [laneCount]form // A lane with fewer products multiplies zeros.
				for lane, sum := range sums {
					if step < len(sum) {
						forms[lane] = sum[step][factor]
					}
				}
				argument := factor
				if isUnary {
					argument = 0
				}
				next.offsets[factor], next.lanes[factor] = p.storeForms(argument, forms)
			}
			p.products[halfIndex] = append(p.products[halfIndex], next)
		}
	}
	for index := range p.operands {
		for forms := range slices.Chunk(p.operands[index].forms, laneCount) {
			p.operands[index].combinations = append(p.operands[index].combinations, encodeForms(forms))
		}
	}
	return p
}

// storeForms adds forms to the operand of argument that lacks the fewest and has space for them, or else to a new one.
func (p *program) storeForms(argument int, forms [laneCount]form) (offset uintptr, lanes vector) {
	extend := func(stored []form) []form {
		for _, f := range forms {
			if !slices.Contains(stored, f) {
				stored = append(slices.Clip(stored), f)
			}
		}
		return stored
	}
	best, leastAddedCount := len(p.operands), laneCount+1
	for index, candidate := range p.operands {
		count := len(extend(candidate.forms))
		if addedCount := count - len(candidate.forms); candidate.argument == argument && count <= 2*laneCount && addedCount < leastAddedCount {
			best, leastAddedCount = index, addedCount
		}
	}
	if best == len(p.operands) {
		p.operands = append(p.operands, operand{argument: argument})
	}
	p.operands[best].forms = extend(p.operands[best].forms)
	for lane, f := range forms {
		lanes[lane] = uint64(slices.Index(p.operands[best].forms, f))
	}
	return uintptr(best) * unsafe.Sizeof(element{}), lanes
}

func encodeForms(forms []form) (c combination) {
	for lane, f := range forms {
		termCount, weight := 0, int8(0)
		for source, factor := range f {
			if factor != 0 {
				c.lanes[termCount][lane], c.factors[termCount][lane] = uint64(source), int64(factor)
				termCount, weight = termCount+1, weight+max(factor, -factor)
			}
		}
		if weight > maxFormWeight {
			panic(fmt.Sprintf("form %v has weight=%d, expected at most %d", f, weight, maxFormWeight))
		}
	}
	return c
}

// operandBuffer holds the forms of a running program.
type operandBuffer [maxOperands]element

// runProgram sets out, which may alias the arguments, to the result of p.
func (buffer *operandBuffer) runProgram(p *program, out, first, second *element) {
	arguments := [...]*element{first, second}
	for index := range p.operands {
		next := &p.operands[index]
		for halfIndex := range next.combinations {
			combineLanes(&buffer[index][halfIndex], arguments[next.argument], &next.combinations[halfIndex], &constants)
		}
	}
	for halfIndex, products := range p.products {
		sumProducts(&out[halfIndex], &buffer[0], &products[0], len(products), &constants)
	}
}
