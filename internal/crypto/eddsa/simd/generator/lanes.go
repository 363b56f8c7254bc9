package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// matrixCount is the number of 8x8 matrices in a tableEntry.
const matrixCount = 3

// makeBlend returns a function that emits the selection of lanes, whose set is the low byte of the argument.
func (b backend) makeBlend(lanes Register) func(selected, unselected, out Op) {
	if b.isAVX512() {
		mask := K()
		KMOVB(lanes, mask)
		return func(selected, unselected, out Op) { VPBLENDMQ(selected, unselected, mask, out) }
	}
	mask, shifts := YMM(), GP64()
	VMOVD(lanes, mask.AsX())
	VPBROADCASTQ(mask.AsX(), mask)
	// Each lane shifts its bit into the sign.
	LEAQ(locateVector([laneCount]uint64{63, 62, 61, 60, 59, 58, 57, 56}), shifts)
	VPSLLVQ(b.locateLanes(Mem{Base: shifts}), mask, mask)
	return func(selected, unselected, out Op) { VBLENDVPD(mask, selected, unselected, out) }
}

func emitSwapLanes() {
	p := declareFunction("swapLanes", "lanes uint8", "a", "b")
	lanes := Load(Param("lanes"), GP32())
	emitLaneWise(func(b backend) {
		blend, pair := b.makeBlend(lanes), [2]element{b.load(p[0]), b.load(p[1])}
		for index, pointer := range p {
			var e element
			for i := range e {
				e[i] = b.newRegister()
				blend(pair[1-index][i], pair[index][i], e[i])
			}
			b.store(pointer, e)
		}
	})
}

func emitTransposeEntries() {
	p := declareFunction("transposeEntries", "indexes uint64", "out", "entries")
	indexes := Load(Param("indexes"), GP64()).(GPVirtual)
	var sources [laneCount]Mem
	for lane := range sources {
		offset := GP64()
		MOVBQZX(indexes.As8(), offset)
		SHRQ(U8(8), indexes)
		IMUL3Q(U32(matrixCount*laneCount*vectorSize), offset, offset)
		sources[lane] = p[1].Idx(offset, 1).Offset(lane * vectorSize)
	}
	// emitLoop transposes each matrix in square blocks with the given size.
	emitLoop := func(label string, size int, newRegister func() VecVirtual, move func(Op, Op)) {
		MOVQ(U32(matrixCount), indexes)
		Label(label)
		for firstLane := 0; firstLane < laneCount; firstLane += size {
			for firstLimb := 0; firstLimb < laneCount; firstLimb += size {
				rows := make([]VecVirtual, size)
				for index := range rows {
					rows[index] = newRegister()
					move(sources[firstLane+index].Offset(8*firstLimb), rows[index])
				}
				transpose(rows, newRegister)
				for index, row := range rows {
					move(row, p[0].Offset((firstLimb+index)*vectorSize+8*firstLane))
				}
			}
		}
		for _, pointer := range p {
			ADDQ(U32(laneCount*vectorSize), pointer.Base)
		}
		DECQ(indexes)
		JG(LabelRef(label))
	}
	emitDispatch(
		func() {
			emitLoop("matrix", laneCount, ZMM, func(source, destination Op) { VMOVDQU64(source, destination) })
		},
		func() { emitLoop("matrixInBlocks", laneCount/2, YMM, VMOVDQU) },
	)
}

// transpose transposes an 8x8 or a 4x4 matrix in butterfly stages.
func transpose(rows []VecVirtual, newRegister func() VecVirtual) {
	for distance := 1; distance < len(rows); distance *= 2 {
		for i := range rows {
			if i&distance != 0 {
				continue
			}
			even, odd := newRegister(), newRegister()
			switch {
			case distance == 1:
				VPUNPCKLQDQ(rows[i+distance], rows[i], even)
				VPUNPCKHQDQ(rows[i+distance], rows[i], odd)
			case len(rows) == laneCount:
				VSHUFI64X2(U8(0b10_00_10_00), rows[i+distance], rows[i], even)
				VSHUFI64X2(U8(0b11_01_11_01), rows[i+distance], rows[i], odd)
			default:
				VPERM2I128(U8(0x20), rows[i+distance], rows[i], even)
				VPERM2I128(U8(0x31), rows[i+distance], rows[i], odd)
			}
			rows[i], rows[i+distance] = even, odd
		}
	}
}
