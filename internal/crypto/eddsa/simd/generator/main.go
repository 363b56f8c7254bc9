// Command generator writes the assembly of package simd, whose field_amd64.go states each function's contract.
// It is a module of its own, so that the product does not depend on avo.
//
// Each function has two backends. That for AVX-512 IFMA computes all 8 lanes at once, and that for AVX2 computes 4 lanes twice.
package main

import (
	"fmt"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

const (
	laneCount  = 8
	vectorSize = 8 * laneCount
)

// backend emits the instructions for one instruction set.
type backend struct {
	// laneOffset is the byte offset of the current 4 lanes for AVX2, and nil for AVX-512.
	laneOffset Register
}

func (b backend) isAVX512() bool { return b.laneOffset == nil }

func (b backend) newRegister() VecVirtual {
	if b.isAVX512() {
		return ZMM()
	}
	return YMM()
}

// selectInstruction returns the backend's form of an instruction that has two names.
func (b backend) selectInstruction(avx512 func(...Op), avx2 func(Op, Op)) func(Op, Op) {
	if b.isAVX512() {
		return func(source, destination Op) { avx512(source, destination) }
	}
	return avx2
}

// locateLanes returns the address of the current lanes of the vector at pointer.
func (b backend) locateLanes(pointer Mem) Mem {
	if b.isAVX512() {
		return pointer
	}
	return pointer.Idx(b.laneOffset, 1)
}

func (b backend) load(pointer Mem) (e element) {
	for i := range e {
		e[i] = b.loadLimb(pointer, i)
	}
	return e
}

func (b backend) loadLimb(pointer Mem, i int) VecVirtual {
	limb := b.newRegister()
	b.selectInstruction(VMOVDQU64, VMOVDQU)(b.locateLanes(pointer).Offset(i*vectorSize), limb)
	return limb
}

func (b backend) store(pointer Mem, e element) {
	for i := range e {
		b.selectInstruction(VMOVDQU64, VMOVDQU)(e[i], b.locateLanes(pointer).Offset(i*vectorSize))
	}
}

func loadPointer(parameter string) Mem { return Mem{Base: Load(Param(parameter), GP64())} }

// vectors lists the constants in the order of their first use.
var vectors [][laneCount]uint64

// locateVector returns the address of a constant.
func locateVector(value [laneCount]uint64) Mem {
	index := 0
	for index < len(vectors) && vectors[index] != value {
		index++
	}
	if index == len(vectors) {
		vectors = append(vectors, value)
	}
	return NewDataAddr(NewStaticSymbol("constants"), index*vectorSize)
}

// broadcast returns the address of a constant that has value in every lane.
func broadcast(value uint64) Mem {
	return locateVector([laneCount]uint64{value, value, value, value, value, value, value, value})
}

func emitConstants() {
	GLOBL("constants", RODATA|NOPTR)
	for index, vector := range vectors {
		for lane, value := range vector {
			DATA(index*vectorSize+8*lane, U64(value))
		}
	}
}

// emitDispatch emits the rest of a function, which runs one of the two bodies.
func emitDispatch(emitAVX512, emitAVX2 func()) {
	CMPB(NewDataAddr(Symbol{Name: "·useAVX512"}, 0), U8(0))
	JEQ(LabelRef("avx2"))
	emitAVX512()
	VZEROUPPER()
	RET()
	Label("avx2")
	emitAVX2()
	VZEROUPPER()
	RET()
}

// emitHalves emits a loop that runs the AVX2 form of body on both halves of the lanes.
func emitHalves(body func(backend)) {
	offset := GP64()
	MOVQ(U32(vectorSize/2), offset)
	Label("half")
	body(backend{offset})
	SUBQ(U8(vectorSize/2), offset)
	JGE(LabelRef("half"))
}

// emitLaneWise emits the rest of a function whose lanes are independent.
func emitLaneWise(body func(backend)) {
	emitDispatch(func() { body(backend{}) }, func() { emitHalves(body) })
}

// declareFunction begins a function, and returns its pointer parameters, which precede otherParameters.
func declareFunction(name, otherParameters string, pointerNames ...string) (pointers []Mem) {
	var parameters string
	for _, pointerName := range pointerNames {
		parameters += pointerName + " *byte, "
	}
	TEXT(name, NOSPLIT, fmt.Sprintf("func(%s%s)", parameters, otherParameters))
	for _, pointerName := range pointerNames {
		pointers = append(pointers, loadPointer(pointerName))
	}
	return pointers
}

func main() {
	p := declareFunction("add", "", "out", "a", "b")
	emitLaneWise(func(b backend) { b.store(p[0], b.add(b.load(p[1]), b.load(p[2]))) })

	p = declareFunction("subtract", "", "out", "a", "b")
	emitLaneWise(func(b backend) { b.store(p[0], b.subtract(b.load(p[1]), b.load(p[2]))) })

	p = declareFunction("addSubtract", "", "sum", "difference", "a", "b")
	emitLaneWise(func(b backend) {
		sum, difference := b.addSubtract(b.load(p[2]), b.load(p[3]))
		b.store(p[0], b.carry(sum))
		b.store(p[1], b.carry(difference))
	})

	p = declareFunction("multiply", "", "out", "a", "b")
	emitLaneWise(func(b backend) {
		if b.isAVX512() {
			b.store(p[0], b.multiplyIFMA(b.load(p[1]), b.load(p[2])))
		} else {
			b.store(p[0], b.multiplyFMA(p[1], p[2]))
		}
	})

	emitSquarePair()
	emitSwapLanes()
	emitTransposeEntries()
	emitConstants()
	Generate()
}

func emitSquarePair() {
	p := declareFunction("squarePair", "count int", "outA", "outB", "a", "b")
	count := Load(Param("count"), GP64())
	repeat := func(label string, body func()) {
		Label(label)
		body()
		DECQ(count)
		JG(LabelRef(label))
	}
	emitDispatch(func() {
		var b backend
		pair := []element{b.load(p[2]), b.load(p[3])}
		repeat("inRegisters", func() {
			for _, e := range pair {
				for i, limb := range b.multiplyIFMA(e, e) {
					VMOVDQA64(limb, e[i])
				}
			}
		})
		b.store(p[0], pair[0])
		b.store(p[1], pair[1])
	}, func() {
		repeat("inMemory", func() {
			emitHalves(func(b backend) {
				b.store(p[0], b.multiplyFMA(p[2], p[2]))
				b.store(p[1], b.multiplyFMA(p[3], p[3]))
			})
			MOVQ(p[0].Base, p[2].Base)
			MOVQ(p[1].Base, p[3].Base)
		})
	})
}
