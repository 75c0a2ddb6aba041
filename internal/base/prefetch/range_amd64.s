#include "textflag.h"

TEXT ·Range(SB), NOSPLIT, $0-16
	MOVQ from+0(FP), AX
	MOVQ until+8(FP), BX
	ANDQ $-64, AX

line:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         line
	RET
