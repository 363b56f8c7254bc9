//go:build !purego

#include "textflag.h"

// Message 0 has its state (ABEF, CDGH) in X1 and X2, and its last 16 schedule words in X3 to X6.
// Message 1 uses X7 and X8, and X9 to X12. X0 and X13 are temporary, and X14 is a shuffle mask.

// The initial state of FIPS 180-4, section 5.3.3, as ABEF and CDGH.
DATA initialState<>+0(SB)/8, $0x510e527f9b05688c
DATA initialState<>+8(SB)/8, $0x6a09e667bb67ae85
DATA initialState<>+16(SB)/8, $0x1f83d9ab5be0cd19
DATA initialState<>+24(SB)/8, $0x3c6ef372a54ff53a
GLOBL initialState<>(SB), RODATA|NOPTR, $32

// The first mask reverses the bytes of each word, and the second all 16 bytes.
DATA shuffleMasks<>+0(SB)/8, $0x0405060700010203
DATA shuffleMasks<>+8(SB)/8, $0x0c0d0e0f08090a0b
DATA shuffleMasks<>+16(SB)/8, $0x08090a0b0c0d0e0f
DATA shuffleMasks<>+24(SB)/8, $0x0001020304050607
GLOBL shuffleMasks<>(SB), RODATA|NOPTR, $32

// RUN_ROUNDS runs four rounds of one message, with the constants at offset(AX).
#define RUN_ROUNDS(offset, abef, cdgh, words) \
	MOVOU       offset(AX), X0; \
	PADDL       words, X0;      \
	SHA256RNDS2 X0, abef, cdgh; \
	PSHUFD      $0x0e, X0, X0;  \
	SHA256RNDS2 X0, cdgh, abef

// LOAD_AND_RUN loads four words of both messages into a and b, and runs their rounds.
#define LOAD_AND_RUN(offset, a, b) \
	MOVOU  offset(SI), a;          \
	MOVOU  (128+offset)(SI), b;    \
	PSHUFB X14, a;                 \
	PSHUFB X14, b;                 \
	RUN_ROUNDS(offset, X1, X2, a); \
	RUN_ROUNDS(offset, X7, X8, b)

// EXTEND_SCHEDULE replaces w0, the oldest four of the 16 words, with the next four.
#define EXTEND_SCHEDULE(w0, w1, w2, w3) \
	SHA256MSG1 w1, w0;      \
	MOVO       w3, X13;     \
	PALIGNR    $4, w2, X13; \
	PADDL      X13, w0;     \
	SHA256MSG2 w3, w0

#define EXTEND_AND_RUN(offset, a0, a1, a2, a3, b0, b1, b2, b3) \
	EXTEND_SCHEDULE(a0, a1, a2, a3); \
	EXTEND_SCHEDULE(b0, b1, b2, b3); \
	RUN_ROUNDS(offset, X1, X2, a0);  \
	RUN_ROUNDS(offset, X7, X8, b0)

#define RUN_16_ROUNDS(offset) \
	EXTEND_AND_RUN((offset+0), X3, X4, X5, X6, X9, X10, X11, X12);  \
	EXTEND_AND_RUN((offset+16), X4, X5, X6, X3, X10, X11, X12, X9); \
	EXTEND_AND_RUN((offset+32), X5, X6, X3, X4, X11, X12, X9, X10); \
	EXTEND_AND_RUN((offset+48), X6, X3, X4, X5, X12, X9, X10, X11)

// ADD_SAVED adds the state from before the block, which is at offset(DI).
#define ADD_SAVED(offset, state) \
	MOVOU offset(DI), X13; \
	PADDL X13, state

#define STORE_HASH(offset, abef, cdgh) \
	MOVO       cdgh, X13;       \
	PUNPCKHQDQ abef, X13;       \
	PUNPCKLQDQ abef, cdgh;      \
	PSHUFB     X14, X13;        \
	PSHUFB     X14, cdgh;       \
	MOVOU      X13, offset(DI); \
	MOVOU      cdgh, (offset+16)(DI)

// func hashInterleaved(hashes *[2]Hash, messages *[2]nodeBlocks, constants *[64]uint32)
TEXT ·hashInterleaved(SB), NOSPLIT, $0-24
	MOVQ  hashes+0(FP), DI
	MOVQ  messages+8(FP), SI
	MOVQ  constants+16(FP), AX
	MOVOU initialState<>+0(SB), X1
	MOVOU initialState<>+16(SB), X2
	MOVO  X1, X7
	MOVO  X2, X8
	MOVOU shuffleMasks<>+0(SB), X14
	MOVQ  $2, CX

nextBlock:
	MOVOU X1, 0(DI)
	MOVOU X2, 16(DI)
	MOVOU X7, 32(DI)
	MOVOU X8, 48(DI)
	LOAD_AND_RUN(0, X3, X9)
	LOAD_AND_RUN(16, X4, X10)
	LOAD_AND_RUN(32, X5, X11)
	LOAD_AND_RUN(48, X6, X12)
	RUN_16_ROUNDS(64)
	RUN_16_ROUNDS(128)
	RUN_16_ROUNDS(192)
	ADD_SAVED(0, X1)
	ADD_SAVED(16, X2)
	ADD_SAVED(32, X7)
	ADD_SAVED(48, X8)
	ADDQ  $64, SI
	DECQ  CX
	JNZ   nextBlock

	MOVOU shuffleMasks<>+16(SB), X14
	STORE_HASH(0, X1, X2)
	STORE_HASH(32, X7, X8)
	RET

// func getExtendedFeatures() uint32
TEXT ·getExtendedFeatures(SB), NOSPLIT, $0-4
	MOVL $7, AX
	XORL CX, CX
	CPUID
	MOVL BX, ret+0(FP)
	RET
