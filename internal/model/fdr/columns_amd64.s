#include "textflag.h"

// Both take a positive multiple of 16 rows.

// func orderAVX2(weak, strong *P, rows int)
TEXT ·orderAVX2(SB), NOSPLIT, $0-24
	MOVQ weak+0(FP), SI
	MOVQ strong+8(FP), DI
	MOVQ rows+16(FP), CX
	XORQ AX, AX

next:
	VMOVDQU (SI)(AX*2), Y0
	VMOVDQU (DI)(AX*2), Y1
	VPMINUW Y0, Y1, Y2
	VPMAXUW Y0, Y1, Y3
	VMOVDQU Y2, (SI)(AX*2)
	VMOVDQU Y3, (DI)(AX*2)
	ADDQ    $16, AX
	CMPQ    AX, CX
	JB      next
	VZEROUPPER
	RET

// func countAVX2(counts *uint16, column *P, rows int, least P)
TEXT ·countAVX2(SB), NOSPLIT, $0-26
	MOVQ         counts+0(FP), DI
	MOVQ         column+8(FP), SI
	MOVQ         rows+16(FP), CX
	MOVWLZX      least+24(FP), AX
	VMOVD        AX, X3
	VPBROADCASTW X3, Y3
	XORQ         AX, AX

next:
	// A row that equals its maximum with least gives all ones, which is -1.
	VMOVDQU  (SI)(AX*2), Y0
	VPMAXUW  Y3, Y0, Y1
	VPCMPEQW Y0, Y1, Y1
	VMOVDQU  (DI)(AX*2), Y2
	VPSUBW   Y1, Y2, Y2
	VMOVDQU  Y2, (DI)(AX*2)
	ADDQ     $16, AX
	CMPQ     AX, CX
	JB       next
	VZEROUPPER
	RET
