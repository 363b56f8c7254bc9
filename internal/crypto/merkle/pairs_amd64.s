#include "textflag.h"

// SHA-256 of two messages with the SHA extensions. One message leaves the unit idle during the latency of each
// round. The first has its state in X1 and X2 and its schedule in X3 to X6, and the second in X7 to X12.

// ROUNDS runs four rounds on the words in w, with the constants at index of BX.
#define ROUNDS(index, w, abef, cdgh) \
	VPADDD (16*index)(BX), w, X0; SHA256RNDS2 X0, abef, cdgh; VPSHUFD $0x0e, X0, X0; SHA256RNDS2 X0, cdgh, abef

// SCHEDULE replaces the oldest four words with the next four.
#define SCHEDULE(w0, w1, w2, w3) SHA256MSG1 w1, w0; VPALIGNR $4, w2, w3, X13; VPADDD X13, w0, w0; SHA256MSG2 w3, w0

#define LOAD(offset, w) VMOVDQU offset(SI), w; VPSHUFB X14, w, w

// STORE writes the state in the order of a digest.
#define STORE(offset, abef, cdgh) \
	VSHUFPS $0xbb, cdgh, abef, X13; VPSHUFB X14, X13, X13; VMOVDQU X13, offset(DI); \
	VSHUFPS $0x11, cdgh, abef, X13; VPSHUFB X14, X13, X13; VMOVDQU X13, (offset+16)(DI)

// func compressPair(digests *[2]Hash, lanes *[2][laneBytes]byte, blockCount int)
TEXT ·compressPair(SB), NOSPLIT, $64-24
	MOVQ    digests+0(FP), DI
	MOVQ    lanes+8(FP), SI
	MOVQ    blockCount+16(FP), CX
	VMOVDQU ·byteOrder(SB), X14
	VMOVDQU ·initialState(SB), X3
	VMOVDQU ·initialState+16(SB), X4
	VSHUFPS $0x11, X3, X4, X1
	VSHUFPS $0xbb, X3, X4, X2
	VMOVDQA X1, X7
	VMOVDQA X2, X8

block:
	VMOVDQU X1, 0(SP); VMOVDQU X2, 16(SP); VMOVDQU X7, 32(SP); VMOVDQU X8, 48(SP)
	LOAD(0, X3); LOAD(16, X4); LOAD(32, X5); LOAD(48, X6)
	LOAD(128, X9); LOAD(144, X10); LOAD(160, X11); LOAD(176, X12)
	LEAQ ·roundConstants(SB), BX
	MOVQ $3, DX

rounds:
	ROUNDS(0, X3, X1, X2); ROUNDS(0, X9, X7, X8); SCHEDULE(X3, X4, X5, X6); SCHEDULE(X9, X10, X11, X12)
	ROUNDS(1, X4, X1, X2); ROUNDS(1, X10, X7, X8); SCHEDULE(X4, X5, X6, X3); SCHEDULE(X10, X11, X12, X9)
	ROUNDS(2, X5, X1, X2); ROUNDS(2, X11, X7, X8); SCHEDULE(X5, X6, X3, X4); SCHEDULE(X11, X12, X9, X10)
	ROUNDS(3, X6, X1, X2); ROUNDS(3, X12, X7, X8); SCHEDULE(X6, X3, X4, X5); SCHEDULE(X12, X9, X10, X11)
	ADDQ $64, BX
	DECQ DX
	JNZ  rounds

	ROUNDS(0, X3, X1, X2); ROUNDS(0, X9, X7, X8)
	ROUNDS(1, X4, X1, X2); ROUNDS(1, X10, X7, X8)
	ROUNDS(2, X5, X1, X2); ROUNDS(2, X11, X7, X8)
	ROUNDS(3, X6, X1, X2); ROUNDS(3, X12, X7, X8)
	VPADDD 0(SP), X1, X1; VPADDD 16(SP), X2, X2; VPADDD 32(SP), X7, X7; VPADDD 48(SP), X8, X8
	ADDQ $64, SI
	DECQ CX
	JNZ  block

	STORE(0, X1, X2)
	STORE(32, X7, X8)
	RET
