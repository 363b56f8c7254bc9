package simd

import (
	"encoding/binary"

	"golang.org/x/sys/cpu"
)

var (
	// isSupported guards every call of an assembly function.
	isSupported = cpu.X86.HasAVX2 && cpu.X86.HasFMA
	// useAVX512 selects the backend of the assembly functions.
	useAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA
)

const (
	laneCount = 8
	limbBits  = 51
	limbMask  = 1<<limbBits - 1
)

// laneSet has bit i set if it contains lane i.
type laneSet = uint8

// vector is the content of one AVX-512 register, or of two AVX2 registers.
type vector [laneCount]uint64

// element holds one element of GF(p), p = 2^255-19, in each lane: the sum of e[i][lane]*2^(51i).
// Every limb is below 2^51 + 2^48. The generator's comments prove that the assembly functions preserve this bound.
// Their outputs may alias their inputs, except that outA of squarePair must not alias b.
type element [5]vector

//go:noescape
func add(out, a, b *element)

//go:noescape
func subtract(out, a, b *element)

//go:noescape
func addSubtract(sum, difference, a, b *element)

//go:noescape
func multiply(out, a, b *element)

// squarePair squares a and b count times, for count >= 1. Two independent chains hide the multiplier's latency.
//
//go:noescape
func squarePair(outA, outB, a, b *element, count int)

// swapLanes exchanges the given lanes of a and b.
//
//go:noescape
func swapLanes(a, b *element, lanes laneSet)

// transposeEntries views a tableEntry as three 8x8 matrices. Column i of each matrix of out becomes row i
// of that matrix of entries[byte i of indexes], where entries points into an array. It does not check indexes.
//
//go:noescape
func transposeEntries(out, entries *tableEntry, indexes uint64)

var (
	zero = broadcast([5]uint64{})
	one  = broadcast([5]uint64{1})
	// curveD is -121665/121666.
	curveD = broadcast([5]uint64{929955233495203, 466365720129213, 1662059464998953, 2033849074728123, 1442794654840575})
	// sqrtMinusOne is 2^((p-1)/4).
	sqrtMinusOne = broadcast([5]uint64{1718705420411056, 234908883556509, 2233514472574048, 2117202627021982, 765476049583133})
)

func broadcast(limbs [5]uint64) (e element) {
	for lane := range laneCount {
		e.setLimbs(lane, limbs)
	}
	return e
}

func (e *element) setLimbs(lane int, limbs [5]uint64) {
	for i, limb := range limbs {
		e[i][lane] = limb
	}
}

// setBytes sets a lane to the low 255 bits of the little-endian encoding, which may exceed p.
func (e *element) setBytes(lane int, encoding *[32]byte) {
	e.setLimbs(lane, [5]uint64{
		binary.LittleEndian.Uint64(encoding[0:]) & limbMask,
		binary.LittleEndian.Uint64(encoding[6:]) >> 3 & limbMask,
		binary.LittleEndian.Uint64(encoding[12:]) >> 6 & limbMask,
		binary.LittleEndian.Uint64(encoding[19:]) >> 1 & limbMask,
		binary.LittleEndian.Uint64(encoding[24:]) >> 12 & limbMask,
	})
}

// reduceLane returns the limbs, each below 2^51, of the lane's representative below p.
func (e *element) reduceLane(lane int) (limbs [5]uint64) {
	// The value is v = h*2^255 + r = h*p + (r+19h), with r < 2^255 and h <= 1. Since r+19h < 2p, the quotient
	// q = floor(v/p) is h+1 if r+19h+19 >= 2^255, and h otherwise. So q = floor((v+19h+19)/2^255).
	computeQuotient := func(carry uint64) uint64 {
		for i := range e {
			carry = (e[i][lane] + carry) >> limbBits
		}
		return carry
	}
	carry := 19 * computeQuotient(19*computeQuotient(0)+19)
	// v - qp = v + 19q mod 2^255.
	for i := range e {
		carry += e[i][lane]
		limbs[i], carry = carry&limbMask, carry>>limbBits
	}
	return limbs
}

// findZeros returns the lanes that are 0 mod p.
func (e *element) findZeros() (lanes laneSet) {
	for lane := range laneCount {
		if e.reduceLane(lane) == [5]uint64{} {
			lanes |= 1 << lane
		}
	}
	return lanes
}

// findOdd returns the lanes whose representative below p is odd.
func (e *element) findOdd() (lanes laneSet) {
	for lane := range laneCount {
		lanes |= laneSet(e.reduceLane(lane)[0]&1) << lane
	}
	return lanes
}
