#include "go_asm.h"
#include "textflag.h"

// WORDS fills a vector with one word.
#define WORDS(value, x, y) MOVL $value, AX; VMOVD AX, x; VPBROADCASTW x, y

// A rounding multiplication by this divides by the weights' sum.
#define UNWEIGH (32768/const_wholeWeight)

// func blendRows(dst, src *byte, stride, width int, weights *[taps]int8)
TEXT ·blendRows(SB), NOSPLIT, $0-40
	MOVQ dst+0(FP), DI
	MOVQ src+8(FP), R8
	MOVQ stride+16(FP), DX
	MOVQ width+24(FP), CX
	MOVQ weights+32(FP), BX
	LEAQ (R8)(DX*1), R9
	LEAQ (R8)(DX*2), R10
	LEAQ (R9)(DX*2), R11
	VPBROADCASTW (BX), Y8
	VPBROADCASTW 2(BX), Y9
	WORDS(UNWEIGH, X10, Y10)
	SUBQ $32, CX // The last vector overlaps the one before, so nothing is read past a row.
	XORQ AX, AX

vector:
	CMPQ AX, CX
	CMOVQGT CX, AX
	VMOVDQU (R8)(AX*1), Y0
	VMOVDQU (R9)(AX*1), Y1
	VMOVDQU (R10)(AX*1), Y2
	VMOVDQU (R11)(AX*1), Y3
	VPUNPCKLBW Y1, Y0, Y4
	VPUNPCKHBW Y1, Y0, Y5
	VPUNPCKLBW Y3, Y2, Y6
	VPUNPCKHBW Y3, Y2, Y7
	VPMADDUBSW Y8, Y4, Y4
	VPMADDUBSW Y8, Y5, Y5
	VPMADDUBSW Y9, Y6, Y6
	VPMADDUBSW Y9, Y7, Y7
	VPADDW Y6, Y4, Y4
	VPADDW Y7, Y5, Y5
	VPMULHRSW Y10, Y4, Y4
	VPMULHRSW Y10, Y5, Y5
	VPACKUSWB Y5, Y4, Y4
	VMOVDQU Y4, (DI)(AX*1)
	CMPQ AX, CX
	LEAQ 32(AX), AX
	JLT vector
	VZEROUPPER
	RET

// func blendColumns(dst, src *byte, groups *columnGroup, count int)
TEXT ·blendColumns(SB), NOSPLIT, $0-32
	MOVQ dst+0(FP), DI
	MOVQ src+8(FP), SI
	MOVQ groups+16(FP), BX
	MOVQ count+24(FP), CX
	WORDS(UNWEIGH, X10, Y10)

group:
	MOVL columnGroup_offsets+0(BX), R8
	MOVL columnGroup_offsets+4(BX), R9
	MOVL columnGroup_offsets+8(BX), R10
	MOVL columnGroup_offsets+12(BX), R11
	VMOVDQU (SI)(R8*1), X0
	VINSERTI128 $1, (SI)(R9*1), Y0, Y0
	VMOVDQU (SI)(R10*1), X1
	VINSERTI128 $1, (SI)(R11*1), Y1, Y1
	VPSHUFB columnGroup_picks+0(BX), Y0, Y0
	VPSHUFB columnGroup_picks+32(BX), Y1, Y1
	VPMADDUBSW columnGroup_weights+0(BX), Y0, Y0
	VPMADDUBSW columnGroup_weights+32(BX), Y1, Y1
	VPHADDW Y1, Y0, Y0 // The low half now has the first and third windows, and the high half the others.
	VPMULHRSW Y10, Y0, Y0
	VPACKUSWB Y0, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPUNPCKLDQ X1, X0, X0
	VMOVDQU X0, (DI)
	ADDQ $columnGroup__size, BX
	ADDQ $16, DI
	DECQ CX
	JNZ group
	VZEROUPPER
	RET

// CHROMA writes 16 samples: a base, plus the blues in Y0 and the reds in Y1, each times its factor.
#define CHROMA(byBlue, byRed, to) \
	VPMULHRSW byBlue, Y0, Y2; \
	VPMULHRSW byRed, Y1, Y3; \
	VPADDW Y3, Y2, Y2; \
	VPADDW Y15, Y2, Y2; \
	VPSRAW $const_vectorFraction, Y2, Y2; \
	VEXTRACTI128 $1, Y2, X3; \
	VPACKUSWB X3, X2, X2; \
	VMOVDQU X2, (to)

// LUMA changes 32 samples by the gain, and adds what their chroma gives, which is in Y0 and Y1.
#define LUMA(row) \
	VMOVDQU (row), Y2; \
	VPUNPCKHBW Y2, Y5, Y3; \
	VPUNPCKLBW Y2, Y5, Y2; \
	VPSRLW $1, Y2, Y2; \
	VPSRLW $1, Y3, Y3; \
	VPMULHRSW Y7, Y2, Y2; \
	VPMULHRSW Y7, Y3, Y3; \
	VPADDW Y0, Y2, Y2; \
	VPADDW Y1, Y3, Y3; \
	VPSRAW $const_vectorFraction, Y2, Y2; \
	VPSRAW $const_vectorFraction, Y3, Y3; \
	VPACKUSWB Y3, Y2, Y2; \
	VMOVDQU Y2, (row); \
	ADDQ $32, row

// func convertVectors(top, bottom, cb, cr *byte, count int, m *vectorMatrix)
TEXT ·convertVectors(SB), NOSPLIT, $0-48
	MOVQ top+0(FP), R8
	MOVQ bottom+8(FP), R9
	MOVQ cb+16(FP), R10
	MOVQ cr+24(FP), R11
	MOVQ count+32(FP), CX
	MOVQ m+40(FP), BX
	VPXOR Y5, Y5, Y5
	WORDS(128, X6, Y6)
	VPBROADCASTW vectorMatrix_gain(BX), Y7
	VPBROADCASTW vectorMatrix_lumaBlue(BX), Y8
	VPBROADCASTW vectorMatrix_lumaRed(BX), Y9
	VPBROADCASTW vectorMatrix_blueBlue(BX), Y10
	VPBROADCASTW vectorMatrix_blueRed(BX), Y11
	VPBROADCASTW vectorMatrix_redBlue(BX), Y12
	VPBROADCASTW vectorMatrix_redRed(BX), Y13
	VPBROADCASTW vectorMatrix_black(BX), Y14
	VPBROADCASTW vectorMatrix_neutral(BX), Y15

vector:
	VPMOVZXBW (R10), Y0
	VPMOVZXBW (R11), Y1
	VPSUBW Y6, Y0, Y0
	VPSUBW Y6, Y1, Y1
	VPSLLW $7, Y0, Y0
	VPSLLW $7, Y1, Y1
	CHROMA(Y10, Y11, R10)
	CHROMA(Y12, Y13, R11)
	VPMULHRSW Y8, Y0, Y0
	VPMULHRSW Y9, Y1, Y1
	VPADDW Y1, Y0, Y0
	VPADDW Y14, Y0, Y0
	VPUNPCKHWD Y0, Y0, Y1
	VPUNPCKLWD Y0, Y0, Y0
	LUMA(R8)
	LUMA(R9)
	ADDQ $16, R10
	ADDQ $16, R11
	DECQ CX
	JNZ vector
	VZEROUPPER
	RET
