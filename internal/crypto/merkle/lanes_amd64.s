// SHA-256 of 16 messages, one in each 32-bit lane. Z0 to Z7 hold the state, Z16 to Z31 the message schedule, and
// Z15 the permutation that reverses the bytes of each word. Z8 to Z10 are temporary.

// SIGMA sets Z8 to the XOR of two rotations of x and of its rotation or shift by third.
#define SIGMA(x, first, second, LAST, third) \
	VPRORD $first, x, Z8; VPRORD $second, x, Z9; LAST $third, x, Z10; VPTERNLOGD $0x96, Z10, Z9, Z8

// SCHEDULE replaces word t-16 with word t, given the words t-15, t-7 and t-2.
#define SCHEDULE(w16, w15, w7, w2) \
	SIGMA(w15, 7, 18, VPSRLD, 3); VPADDD Z8, w16, w16; VPADDD w7, w16, w16; \
	SIGMA(w2, 17, 19, VPSRLD, 10); VPADDD Z8, w16, w16

// ROUND uses the constant at offset from BX. The truth table 0xca is Ch, and 0xe8 is Maj.
#define ROUND(offset, w, a, b, c, d, e, f, g, h) \
	VPADDD.BCST offset(BX), h, h; VPADDD w, h, h; \
	VMOVDQA32 e, Z8; VPTERNLOGD $0xca, g, f, Z8; VPADDD Z8, h, h; \
	SIGMA(e, 6, 11, VPRORD, 25); VPADDD Z8, h, h; VPADDD h, d, d; \
	VMOVDQA32 a, Z8; VPTERNLOGD $0xe8, c, b, Z8; VPADDD Z8, h, h; \
	SIGMA(a, 2, 13, VPRORD, 22); VPADDD Z8, h, h

// EXCHANGE swaps the words of x that K1 selects with the words of y whose index is lower by distance.
#define SET_MASKS(mask) MOVL $mask, AX; KMOVW AX, K1; KNOTW K1, K2
#define EXCHANGE(distance, x, y) VMOVDQA32 x, Z8; VALIGND $(16-distance), y, y, K1, x; VALIGND $distance, Z8, Z8, K2, y

// TRANSPOSE transposes the 16 by 16 words of Z16 to Z31.
#define TRANSPOSE \
	SET_MASKS(0xff00); \
	EXCHANGE(8, Z16, Z24); EXCHANGE(8, Z17, Z25); EXCHANGE(8, Z18, Z26); EXCHANGE(8, Z19, Z27); \
	EXCHANGE(8, Z20, Z28); EXCHANGE(8, Z21, Z29); EXCHANGE(8, Z22, Z30); EXCHANGE(8, Z23, Z31); \
	SET_MASKS(0xf0f0); \
	EXCHANGE(4, Z16, Z20); EXCHANGE(4, Z17, Z21); EXCHANGE(4, Z18, Z22); EXCHANGE(4, Z19, Z23); \
	EXCHANGE(4, Z24, Z28); EXCHANGE(4, Z25, Z29); EXCHANGE(4, Z26, Z30); EXCHANGE(4, Z27, Z31); \
	SET_MASKS(0xcccc); \
	EXCHANGE(2, Z16, Z18); EXCHANGE(2, Z17, Z19); EXCHANGE(2, Z20, Z22); EXCHANGE(2, Z21, Z23); \
	EXCHANGE(2, Z24, Z26); EXCHANGE(2, Z25, Z27); EXCHANGE(2, Z28, Z30); EXCHANGE(2, Z29, Z31); \
	SET_MASKS(0xaaaa); \
	EXCHANGE(1, Z16, Z17); EXCHANGE(1, Z18, Z19); EXCHANGE(1, Z20, Z21); EXCHANGE(1, Z22, Z23); \
	EXCHANGE(1, Z24, Z25); EXCHANGE(1, Z26, Z27); EXCHANGE(1, Z28, Z29); EXCHANGE(1, Z30, Z31)

#define LOAD(lane, w) VMOVDQU32 (128*lane)(SI), w; VPSHUFB Z15, w, w
#define STORE(lane, w) VPSHUFB Y15, w, w; VMOVDQU32 w, (32*lane)(DI)
#define INITIALIZE(index, x) VPBROADCASTD ·initialState+(4*index)(SB), x
#define SAVE(index, x) VMOVDQU32 x, (64*index)(SP)
#define ADD_SAVED(index, x) VPADDD (64*index)(SP), x, x

// func compressLanes(digests *[laneCount]Hash, lanes *[laneCount][laneBytes]byte, blockCount int)
TEXT ·compressLanes(SB), 0, $512-24
	MOVQ digests+0(FP), DI
	MOVQ lanes+8(FP), SI
	MOVQ blockCount+16(FP), CX
	VBROADCASTI32X4 ·byteOrder(SB), Z15
	INITIALIZE(0, Z0); INITIALIZE(1, Z1); INITIALIZE(2, Z2); INITIALIZE(3, Z3)
	INITIALIZE(4, Z4); INITIALIZE(5, Z5); INITIALIZE(6, Z6); INITIALIZE(7, Z7)

block:
	SAVE(0, Z0); SAVE(1, Z1); SAVE(2, Z2); SAVE(3, Z3); SAVE(4, Z4); SAVE(5, Z5); SAVE(6, Z6); SAVE(7, Z7)
	LOAD(0, Z16); LOAD(1, Z17); LOAD(2, Z18); LOAD(3, Z19); LOAD(4, Z20); LOAD(5, Z21); LOAD(6, Z22); LOAD(7, Z23)
	LOAD(8, Z24); LOAD(9, Z25); LOAD(10, Z26); LOAD(11, Z27); LOAD(12, Z28); LOAD(13, Z29); LOAD(14, Z30); LOAD(15, Z31)
	TRANSPOSE
	LEAQ ·roundConstants(SB), BX
	MOVQ $3, DX
	ROUND(0, Z16, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	ROUND(4, Z17, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6)
	ROUND(8, Z18, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5)
	ROUND(12, Z19, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4)
	ROUND(16, Z20, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3)
	ROUND(20, Z21, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2)
	ROUND(24, Z22, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1)
	ROUND(28, Z23, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0)
	ROUND(32, Z24, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	ROUND(36, Z25, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6)
	ROUND(40, Z26, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5)
	ROUND(44, Z27, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4)
	ROUND(48, Z28, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3)
	ROUND(52, Z29, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2)
	ROUND(56, Z30, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1)
	ROUND(60, Z31, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0)

rounds:
	ADDQ $64, BX
	SCHEDULE(Z16, Z17, Z25, Z30); ROUND(0, Z16, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	SCHEDULE(Z17, Z18, Z26, Z31); ROUND(4, Z17, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6)
	SCHEDULE(Z18, Z19, Z27, Z16); ROUND(8, Z18, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5)
	SCHEDULE(Z19, Z20, Z28, Z17); ROUND(12, Z19, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4)
	SCHEDULE(Z20, Z21, Z29, Z18); ROUND(16, Z20, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3)
	SCHEDULE(Z21, Z22, Z30, Z19); ROUND(20, Z21, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2)
	SCHEDULE(Z22, Z23, Z31, Z20); ROUND(24, Z22, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1)
	SCHEDULE(Z23, Z24, Z16, Z21); ROUND(28, Z23, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0)
	SCHEDULE(Z24, Z25, Z17, Z22); ROUND(32, Z24, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	SCHEDULE(Z25, Z26, Z18, Z23); ROUND(36, Z25, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6)
	SCHEDULE(Z26, Z27, Z19, Z24); ROUND(40, Z26, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5)
	SCHEDULE(Z27, Z28, Z20, Z25); ROUND(44, Z27, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4)
	SCHEDULE(Z28, Z29, Z21, Z26); ROUND(48, Z28, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3)
	SCHEDULE(Z29, Z30, Z22, Z27); ROUND(52, Z29, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2)
	SCHEDULE(Z30, Z31, Z23, Z28); ROUND(56, Z30, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1)
	SCHEDULE(Z31, Z16, Z24, Z29); ROUND(60, Z31, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0)
	DECQ DX
	JNZ  rounds

	ADD_SAVED(0, Z0); ADD_SAVED(1, Z1); ADD_SAVED(2, Z2); ADD_SAVED(3, Z3)
	ADD_SAVED(4, Z4); ADD_SAVED(5, Z5); ADD_SAVED(6, Z6); ADD_SAVED(7, Z7)
	ADDQ $64, SI
	DECQ CX
	JNZ  block

	VMOVDQA32 Z0, Z16; VMOVDQA32 Z1, Z17; VMOVDQA32 Z2, Z18; VMOVDQA32 Z3, Z19
	VMOVDQA32 Z4, Z20; VMOVDQA32 Z5, Z21; VMOVDQA32 Z6, Z22; VMOVDQA32 Z7, Z23
	TRANSPOSE
	STORE(0, Y16); STORE(1, Y17); STORE(2, Y18); STORE(3, Y19); STORE(4, Y20); STORE(5, Y21); STORE(6, Y22); STORE(7, Y23)
	STORE(8, Y24); STORE(9, Y25); STORE(10, Y26); STORE(11, Y27); STORE(12, Y28); STORE(13, Y29); STORE(14, Y30); STORE(15, Y31)
	VZEROUPPER
	RET
