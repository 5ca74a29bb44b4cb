#include "textflag.h"

TEXT ·loadLines(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ lineCount+8(FP), CX

next:
	PREFETCHT1 (AX)
	ADDQ       $64, AX
	DECQ       CX
	JNZ        next
	RET
