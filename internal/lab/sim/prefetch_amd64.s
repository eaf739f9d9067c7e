#include "textflag.h"

// func prefetchRanges(ranges []memoryRange)
TEXT ·prefetchRanges(SB), NOSPLIT, $0-24
	MOVQ ranges_base+0(FP), SI
	MOVQ ranges_len+8(FP), CX

nextRange:
	SUBQ $1, CX
	JLT  done
	MOVQ 0(SI), AX
	MOVQ 8(SI), BX
	ADDQ $16, SI

nextLine:
	PREFETCHT1 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JCS        nextLine
	JMP        nextRange

done:
	RET
