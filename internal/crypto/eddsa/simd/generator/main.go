// Command generator writes the assembly of package simd, whose field_amd64.go states each function's contract.
// It is a module of its own, so that the product does not depend on avo.
//
// An element of GF(p), p = 2^255-19, is the sum of limb[i]*2^(51i) for i < 5. A register holds one limb of 8 elements.
// Every function requires limbs below 2^52, because IFMA ignores higher bits. Every arithmetic function
// ends with carry, which restores that bound, so the functions compose in any order.
package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

const (
	limbCount  = 5
	limbBits   = 51
	laneCount  = 8
	vectorSize = 64
	// blockCount is the number of 8x8 matrices in a tableEntry.
	blockCount = 3
)

type element [limbCount]VecVirtual

var limbMask, nineteen, fourPLow, fourPHigh Mem

func main() {
	limbMask = ConstData("limbMask", U64(1<<limbBits-1))
	nineteen = ConstData("nineteen", U64(19))
	fourPLow = ConstData("fourPLow", U64(4*(1<<limbBits-19)))
	fourPHigh = ConstData("fourPHigh", U64(4*(1<<limbBits-1)))

	TEXT("add", NOSPLIT, "func(out, a, b *byte)")
	store("out", add(load("a"), load("b")))
	emitReturn()

	TEXT("subtract", NOSPLIT, "func(out, a, b *byte)")
	store("out", subtract(load("a"), load("b")))
	emitReturn()

	TEXT("addSubtract", NOSPLIT, "func(sum, difference, a, b *byte)")
	a, b := load("a"), load("b")
	store("sum", add(a, b))
	store("difference", subtract(a, b))
	emitReturn()

	TEXT("multiply", NOSPLIT, "func(out, a, b *byte)")
	store("out", multiply(load("a"), load("b")))
	emitReturn()

	emitSquarePair()
	emitSwapLanes()
	emitTransposeEntries()
	Generate()
}

func emitReturn() {
	VZEROUPPER()
	RET()
}

func loadPointer(parameter string) Mem { return Mem{Base: Load(Param(parameter), GP64())} }

func load(parameter string) (e element) {
	pointer := loadPointer(parameter)
	for i := range e {
		e[i] = ZMM()
		VMOVDQU64(pointer.Offset(i*vectorSize), e[i])
	}
	return e
}

func store(parameter string, e element) {
	pointer := loadPointer(parameter)
	for i := range e {
		VMOVDQU64(e[i], pointer.Offset(i*vectorSize))
	}
}

// carry accepts any 64-bit limbs and overwrites them. Each carry is below 2^13, and the last one
// wraps around times 19, since 2^255 = 19 mod p. So the limbs of the result are below 2^51 + 19*2^13 < 2^52.
func carry(e element) element {
	var carries element
	for i := range e {
		carries[i] = ZMM()
		VPSRLQ(U8(limbBits), e[i], carries[i])
		VPANDQ_BCST(limbMask, e[i], e[i])
	}
	VPMADD52LUQ_BCST(nineteen, carries[limbCount-1], e[0])
	for i := 1; i < limbCount; i++ {
		VPADDQ(carries[i-1], e[i], e[i])
	}
	return e
}

// add has limbs below 2^53 before carry.
func add(a, b element) (sum element) {
	for i := range sum {
		sum[i] = ZMM()
		VPADDQ(a[i], b[i], sum[i])
	}
	return carry(sum)
}

// subtract computes a + 4p - b. The limbs of 4p lie between 2^53-76 and 2^53, so the limbs before carry lie between 0 and 2^54.
func subtract(a, b element) (difference element) {
	for i, bias := range [limbCount]Mem{fourPLow, fourPHigh, fourPHigh, fourPHigh, fourPHigh} {
		difference[i] = ZMM()
		VPADDQ_BCST(bias, a[i], difference[i])
		VPSUBQ(b[i], difference[i], difference[i])
	}
	return carry(difference)
}

// multiply splits each product a[i]*b[j] < 2^104 into low + high*2^52, both below 2^52. It adds low to column i+j,
// and 2*high to column i+j+1. A column gets at most 5 of each, so it is below 15*2^52. Column k+5 wraps
// around to column k times 19, which leaves limbs below 20*15*2^52 < 2^61 before carry.
//
// If a and b are the same registers, it computes a[i]*a[j] only for i <= j, and doubles it for i < j. The columns are the same.
func multiply(a, b element) element {
	var columns [2 * limbCount]VecVirtual
	accumulate := func(instruction func(...Op), column, i, j int) {
		if columns[column] == nil {
			columns[column] = ZMM()
			VPXORQ(columns[column], columns[column], columns[column])
		}
		instruction(a[i], b[j], columns[column])
	}
	// Horner's rule applies the factors.
	for factor := 4; factor >= 1; factor /= 2 {
		for _, column := range columns {
			if column != nil {
				VPADDQ(column, column, column)
			}
		}
		for i := range a {
			for j := range b {
				multiplicity := 1
				if a == b && i > j {
					continue
				} else if a == b && i < j {
					multiplicity = 2
				}
				if factor == multiplicity {
					accumulate(VPMADD52LUQ, i+j, i, j)
				} else if factor == 2*multiplicity {
					accumulate(VPMADD52HUQ, i+j+1, i, j)
				}
			}
		}
	}
	for k, wrapped := range columns[limbCount:] {
		VPMULLQ_BCST(nineteen, wrapped, wrapped)
		VPADDQ(wrapped, columns[k], columns[k])
	}
	return carry(element(columns[:limbCount]))
}

func emitSquarePair() {
	TEXT("squarePair", NOSPLIT, "func(outA, outB, a, b *byte, count int)")
	a, b, count := load("a"), load("b"), Load(Param("count"), GP64())
	Label("loop")
	for _, e := range []element{a, b} {
		for i, limb := range multiply(e, e) {
			VMOVDQA64(limb, e[i])
		}
	}
	DECQ(count)
	JG(LabelRef("loop"))
	store("outA", a)
	store("outB", b)
	emitReturn()
}

func emitSwapLanes() {
	TEXT("swapLanes", NOSPLIT, "func(a, b *byte, lanes uint8)")
	a, b, mask := load("a"), load("b"), K()
	KMOVB(Load(Param("lanes"), GP32()), mask)
	blend := func(unselected, selected element) (e element) {
		for i := range e {
			e[i] = ZMM()
			VPBLENDMQ(selected[i], unselected[i], mask, e[i])
		}
		return e
	}
	store("a", blend(a, b))
	store("b", blend(b, a))
	emitReturn()
}

func emitTransposeEntries() {
	TEXT("transposeEntries", NOSPLIT, "func(out, entries *byte, indexes uint64)")
	out, entries, indexes := loadPointer("out"), loadPointer("entries"), Load(Param("indexes"), GP64()).(GPVirtual)
	var sources [laneCount]Mem
	for lane := range sources {
		offset := GP64()
		MOVBQZX(indexes.As8(), offset)
		SHRQ(U8(8), indexes)
		IMUL3Q(U32(blockCount*laneCount*vectorSize), offset, offset)
		sources[lane] = entries.Idx(offset, 1)
	}
	for block := range blockCount {
		var rows [laneCount]VecVirtual
		for lane := range rows {
			rows[lane] = ZMM()
			VMOVDQU64(sources[lane].Offset((block*laneCount+lane)*vectorSize), rows[lane])
		}
		for index, row := range transpose(rows) {
			VMOVDQU64(row, out.Offset((block*laneCount+index)*vectorSize))
		}
	}
	emitReturn()
}

// transpose transposes an 8x8 matrix in three butterfly stages.
func transpose(rows [laneCount]VecVirtual) [laneCount]VecVirtual {
	for distance := 1; distance < laneCount; distance *= 2 {
		for i := range rows {
			if i&distance != 0 {
				continue
			}
			even, odd := ZMM(), ZMM()
			if distance == 1 {
				VPUNPCKLQDQ(rows[i+distance], rows[i], even)
				VPUNPCKHQDQ(rows[i+distance], rows[i], odd)
			} else {
				VSHUFI64X2(U8(0b10_00_10_00), rows[i+distance], rows[i], even)
				VSHUFI64X2(U8(0b11_01_11_01), rows[i+distance], rows[i], odd)
			}
			rows[i], rows[i+distance] = even, odd
		}
	}
	return rows
}
