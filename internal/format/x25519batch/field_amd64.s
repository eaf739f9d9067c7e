#include "textflag.h"

// An element is five vectors of 51-bit limbs. Inputs and results have limbs below 2^51 + 2^16.
// No branch or address depends on a value.

#define LOAD(base, r0, r1, r2, r3, r4) \
	VMOVDQU64 0(base), r0; VMOVDQU64 64(base), r1; VMOVDQU64 128(base), r2; VMOVDQU64 192(base), r3; VMOVDQU64 256(base), r4

#define STORE(base, r0, r1, r2, r3, r4) \
	VMOVDQU64 r0, 0(base); VMOVDQU64 r1, 64(base); VMOVDQU64 r2, 128(base); VMOVDQU64 r3, 192(base); VMOVDQU64 r4, 256(base)

#define ZERO(r0, r1, r2, r3, r4) \
	VPXORQ r0, r0, r0; VPXORQ r1, r1, r1; VPXORQ r2, r2, r2; VPXORQ r3, r3, r3; VPXORQ r4, r4, r4

#define CONSTANTS \
	MOVQ $0x7ffffffffffff, DX; VPBROADCASTQ DX, Z30; MOVQ $19, DX; VPBROADCASTQ DX, Z31

// CARRY_AND_STORE writes Z0 to Z4, which are below 2^62, to AX.
#define CARRY_AND_STORE \
	VPSRLQ $51, Z0, Z20; VPSRLQ $51, Z1, Z21; VPSRLQ $51, Z2, Z22; VPSRLQ $51, Z3, Z23; VPSRLQ $51, Z4, Z24; \
	VPANDQ Z30, Z0, Z0; VPANDQ Z30, Z1, Z1; VPANDQ Z30, Z2, Z2; VPANDQ Z30, Z3, Z3; VPANDQ Z30, Z4, Z4; \
	VPMADD52LUQ Z31, Z24, Z0; VPADDQ Z20, Z1, Z1; VPADDQ Z21, Z2, Z2; VPADDQ Z22, Z3, Z3; VPADDQ Z23, Z4, Z4; \
	STORE(AX, Z0, Z1, Z2, Z3, Z4)

// ROW adds the low and the high 52 bits of the products of one limb at BX with Z20 to Z24.
#define ROW(offset, l0, l1, l2, l3, l4, h0, h1, h2, h3, h4) \
	VMOVDQU64 offset(BX), Z25; \
	VPMADD52LUQ Z20, Z25, l0; VPMADD52LUQ Z21, Z25, l1; VPMADD52LUQ Z22, Z25, l2; VPMADD52LUQ Z23, Z25, l3; VPMADD52LUQ Z24, Z25, l4; \
	VPMADD52HUQ Z20, Z25, h0; VPMADD52HUQ Z21, Z25, h1; VPMADD52HUQ Z22, Z25, h2; VPMADD52HUQ Z23, Z25, h3; VPMADD52HUQ Z24, Z25, h4

// FOLD sets low to low + 2 high + 19 (upperLow + 2 upperHigh), because 2^255 = 19.
#define FOLD(low, high, upperLow, upperHigh) \
	VPADDQ high, low, low; VPADDQ high, low, low; VPADDQ upperHigh, upperLow, upperLow; VPADDQ upperHigh, upperLow, upperLow; \
	VPMULLQ Z31, upperLow, upperLow; VPADDQ upperLow, low, low

// func multiply(result, a, b *element)
TEXT ·multiply(SB), NOSPLIT, $0-24
	MOVQ result+0(FP), AX
	MOVQ a+8(FP), BX
	MOVQ b+16(FP), CX
	CONSTANTS
	LOAD(CX, Z20, Z21, Z22, Z23, Z24)
	ZERO(Z0, Z1, Z2, Z3, Z4)
	ZERO(Z5, Z6, Z7, Z8, Z9)
	ZERO(Z10, Z11, Z12, Z13, Z14)
	ZERO(Z26, Z16, Z17, Z18, Z19)
	ROW(0, Z0, Z1, Z2, Z3, Z4, Z11, Z12, Z13, Z14, Z26)
	ROW(64, Z1, Z2, Z3, Z4, Z5, Z12, Z13, Z14, Z26, Z16)
	ROW(128, Z2, Z3, Z4, Z5, Z6, Z13, Z14, Z26, Z16, Z17)
	ROW(192, Z3, Z4, Z5, Z6, Z7, Z14, Z26, Z16, Z17, Z18)
	ROW(256, Z4, Z5, Z6, Z7, Z8, Z26, Z16, Z17, Z18, Z19)
	FOLD(Z0, Z10, Z5, Z26)
	FOLD(Z1, Z11, Z6, Z16)
	FOLD(Z2, Z12, Z7, Z17)
	FOLD(Z3, Z13, Z8, Z18)
	FOLD(Z4, Z14, Z9, Z19)
	CARRY_AND_STORE
	RET

// func addAndSubtract(sum, difference, a, b *element)
TEXT ·addAndSubtract(SB), NOSPLIT, $0-32
	MOVQ a+16(FP), BX
	MOVQ b+24(FP), CX
	CONSTANTS
	LOAD(BX, Z5, Z6, Z7, Z8, Z9)
	LOAD(CX, Z10, Z11, Z12, Z13, Z14)
	VPADDQ Z10, Z5, Z0; VPADDQ Z11, Z6, Z1; VPADDQ Z12, Z7, Z2; VPADDQ Z13, Z8, Z3; VPADDQ Z14, Z9, Z4
	MOVQ sum+0(FP), AX
	CARRY_AND_STORE

	// Adding 2p keeps each limb positive.
	MOVQ $0xfffffffffffda, DX; VPBROADCASTQ DX, Z16; VPADDQ Z30, Z30, Z17
	VPADDQ Z16, Z5, Z0; VPADDQ Z17, Z6, Z1; VPADDQ Z17, Z7, Z2; VPADDQ Z17, Z8, Z3; VPADDQ Z17, Z9, Z4
	VPSUBQ Z10, Z0, Z0; VPSUBQ Z11, Z1, Z1; VPSUBQ Z12, Z2, Z2; VPSUBQ Z13, Z3, Z3; VPSUBQ Z14, Z4, Z4
	MOVQ difference+8(FP), AX
	CARRY_AND_STORE
	RET

// func swapLanes(a, b *element, mask uint8)
TEXT ·swapLanes(SB), NOSPLIT, $0-17
	MOVQ a+0(FP), AX
	MOVQ b+8(FP), BX
	MOVBLZX mask+16(FP), CX
	KMOVW CX, K1
	LOAD(AX, Z0, Z1, Z2, Z3, Z4)
	LOAD(BX, Z5, Z6, Z7, Z8, Z9)
	VPBLENDMQ Z5, Z0, K1, Z20; VPBLENDMQ Z6, Z1, K1, Z21; VPBLENDMQ Z7, Z2, K1, Z22; VPBLENDMQ Z8, Z3, K1, Z23; VPBLENDMQ Z9, Z4, K1, Z24
	STORE(AX, Z20, Z21, Z22, Z23, Z24)
	VPBLENDMQ Z0, Z5, K1, Z20; VPBLENDMQ Z1, Z6, K1, Z21; VPBLENDMQ Z2, Z7, K1, Z22; VPBLENDMQ Z3, Z8, K1, Z23; VPBLENDMQ Z4, Z9, K1, Z24
	STORE(BX, Z20, Z21, Z22, Z23, Z24)
	RET

// func clearVectors()
TEXT ·clearVectors(SB), NOSPLIT, $0-0
	VZEROUPPER
	RET
