#include "textflag.h"
#include "funcdata.h"

// The frame is the stack of the C function. A kernel that is built with stack probes touches one page
// below its own frames. R12 is callee-saved. The runtime does not preempt assembly or unknown code.
//
// func callClockFunction(address uintptr, clockID int32, timespec *unix.Timespec) int32
TEXT ·callClockFunction(SB), 0, $8192-28
	NO_LOCAL_POINTERS
	MOVQ address+0(FP), AX
	MOVL clockID+8(FP), DI
	MOVQ timespec+16(FP), SI
	MOVQ SP, R12
	LEAQ 8176(SP), BX
	ANDQ $~15, BX
	MOVQ BX, SP
	CALL AX
	MOVQ R12, SP
	MOVL AX, ret+24(FP)
	RET
