#include "go_asm.h"
#include "textflag.h"

// GATHER sets out to the given lanes of one limb of the element at base.
#define GATHER(limb, base, lanes, out) \
	VMOVDQU64 (limb*64)(base), out \
	VPERMT2Q  (512+limb*64)(base), lanes, out

// STORE_LIMB stores the low 52 bits of column, and adds its other bits, with their sign, to next. Z31 holds the mask.
#define STORE_LIMB(limb, column, next) \
	VPSRAQ    $52, column, Z30    \
	VPADDQ    Z30, next, next     \
	VPANDQ    Z31, column, column \
	VMOVDQU64 column, (limb*64)(DI)

// STORE_HALF stores the non-negative numbers whose columns are Z8 to Z15.
#define STORE_HALF \
	VPBROADCASTQ fieldConstants_mask(DX), Z31 \
	STORE_LIMB(0, Z8, Z9)                     \
	STORE_LIMB(1, Z9, Z10)                    \
	STORE_LIMB(2, Z10, Z11)                   \
	STORE_LIMB(3, Z11, Z12)                   \
	STORE_LIMB(4, Z12, Z13)                   \
	STORE_LIMB(5, Z13, Z14)                   \
	STORE_LIMB(6, Z14, Z15)                   \
	VMOVDQU64    Z15, (7*64)(DI)

#define COMBINE(limb, column) \
	GATHER(limb, SI, Z0, column)                                 \
	GATHER(limb, SI, Z1, Z4)                                     \
	VPMULLQ     Z2, column, column                               \
	VPMULLQ     Z3, Z4, Z4                                       \
	VPADDQ.BCST (fieldConstants_bias+limb*8)(DX), column, column \
	VPADDQ      Z4, column, column

// func combineLanes(out *half, source *element, forms *combination, c *fieldConstants)
TEXT ·combineLanes(SB), NOSPLIT, $0-32
	MOVQ      out+0(FP), DI
	MOVQ      source+8(FP), SI
	MOVQ      forms+16(FP), BX
	MOVQ      c+24(FP), DX
	VMOVDQU64 combination_lanes(BX), Z0
	VMOVDQU64 (combination_lanes+64)(BX), Z1
	VMOVDQU64 combination_factors(BX), Z2
	VMOVDQU64 (combination_factors+64)(BX), Z3
	COMBINE(0, Z8)
	COMBINE(1, Z9)
	COMBINE(2, Z10)
	COMBINE(3, Z11)
	COMBINE(4, Z12)
	COMBINE(5, Z13)
	COMBINE(6, Z14)
	COMBINE(7, Z15)
	STORE_HALF
	VZEROUPPER
	RET

// ADD_ROW adds the limb in Z24 times the limbs in Z16 to Z23 to the columns c0 to c8.
#define ADD_ROW(c0, c1, c2, c3, c4, c5, c6, c7, c8) \
	VPMADD52LUQ Z24, Z16, c0 \
	VPMADD52LUQ Z24, Z17, c1 \
	VPMADD52LUQ Z24, Z18, c2 \
	VPMADD52LUQ Z24, Z19, c3 \
	VPMADD52LUQ Z24, Z20, c4 \
	VPMADD52LUQ Z24, Z21, c5 \
	VPMADD52LUQ Z24, Z22, c6 \
	VPMADD52LUQ Z24, Z23, c7 \
	VPMADD52HUQ Z24, Z16, c1 \
	VPMADD52HUQ Z24, Z17, c2 \
	VPMADD52HUQ Z24, Z18, c3 \
	VPMADD52HUQ Z24, Z19, c4 \
	VPMADD52HUQ Z24, Z20, c5 \
	VPMADD52HUQ Z24, Z21, c6 \
	VPMADD52HUQ Z24, Z22, c7 \
	VPMADD52HUQ Z24, Z23, c8

#define MULTIPLY(limb, c0, c1, c2, c3, c4, c5, c6, c7, c8) \
	GATHER(limb, R9, Z26, Z24) \
	ADD_ROW(c0, c1, c2, c3, c4, c5, c6, c7, c8)

// REDUCE adds the multiple of p that clears the low 52 bits of c0, and adds the other bits to c1.
#define REDUCE(c0, c1, c2, c3, c4, c5, c6, c7, c8) \
	VPXORQ      Z24, Z24, Z24                   \
	VPMADD52LUQ Z25, c0, Z24                    \
	ADD_ROW(c0, c1, c2, c3, c4, c5, c6, c7, c8) \
	VPSRLQ      $52, c0, c0                     \
	VPADDQ      c0, c1, c1

// func sumProducts(out *half, operands *element, products *product, count int, c *fieldConstants)
TEXT ·sumProducts(SB), NOSPLIT, $0-40
	MOVQ out+0(FP), DI
	MOVQ operands+8(FP), SI
	MOVQ products+16(FP), BX
	MOVQ count+24(FP), CX
	MOVQ c+32(FP), DX
	VZEROALL // The columns are Z0 to Z15.

next:
	MOVQ      product_offsets(BX), R8
	MOVQ      (product_offsets+8)(BX), R9
	ADDQ      SI, R8
	ADDQ      SI, R9
	VMOVDQU64 product_lanes(BX), Z25
	VMOVDQU64 (product_lanes+64)(BX), Z26
	GATHER(0, R8, Z25, Z16)
	GATHER(1, R8, Z25, Z17)
	GATHER(2, R8, Z25, Z18)
	GATHER(3, R8, Z25, Z19)
	GATHER(4, R8, Z25, Z20)
	GATHER(5, R8, Z25, Z21)
	GATHER(6, R8, Z25, Z22)
	GATHER(7, R8, Z25, Z23)
	MULTIPLY(0, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z8)
	MULTIPLY(1, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z8, Z9)
	MULTIPLY(2, Z2, Z3, Z4, Z5, Z6, Z7, Z8, Z9, Z10)
	MULTIPLY(3, Z3, Z4, Z5, Z6, Z7, Z8, Z9, Z10, Z11)
	MULTIPLY(4, Z4, Z5, Z6, Z7, Z8, Z9, Z10, Z11, Z12)
	MULTIPLY(5, Z5, Z6, Z7, Z8, Z9, Z10, Z11, Z12, Z13)
	MULTIPLY(6, Z6, Z7, Z8, Z9, Z10, Z11, Z12, Z13, Z14)
	MULTIPLY(7, Z7, Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15)
	ADDQ      $product__size, BX
	DECQ      CX
	JNZ       next

	VPBROADCASTQ (fieldConstants_modulus+0*8)(DX), Z16
	VPBROADCASTQ (fieldConstants_modulus+1*8)(DX), Z17
	VPBROADCASTQ (fieldConstants_modulus+2*8)(DX), Z18
	VPBROADCASTQ (fieldConstants_modulus+3*8)(DX), Z19
	VPBROADCASTQ (fieldConstants_modulus+4*8)(DX), Z20
	VPBROADCASTQ (fieldConstants_modulus+5*8)(DX), Z21
	VPBROADCASTQ (fieldConstants_modulus+6*8)(DX), Z22
	VPBROADCASTQ (fieldConstants_modulus+7*8)(DX), Z23
	VPBROADCASTQ fieldConstants_negatedInverse(DX), Z25
	REDUCE(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z8)
	REDUCE(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z8, Z9)
	REDUCE(Z2, Z3, Z4, Z5, Z6, Z7, Z8, Z9, Z10)
	REDUCE(Z3, Z4, Z5, Z6, Z7, Z8, Z9, Z10, Z11)
	REDUCE(Z4, Z5, Z6, Z7, Z8, Z9, Z10, Z11, Z12)
	REDUCE(Z5, Z6, Z7, Z8, Z9, Z10, Z11, Z12, Z13)
	REDUCE(Z6, Z7, Z8, Z9, Z10, Z11, Z12, Z13, Z14)
	REDUCE(Z7, Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15)
	STORE_HALF
	VZEROUPPER
	RET
