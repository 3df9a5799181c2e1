#include "textflag.h"

#define CACHE_LINE_BYTES 64

// func prefetchBytes(start unsafe.Pointer, byteCount uintptr)
TEXT ·prefetchBytes(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ byteCount+8(FP), CX
	ADDQ AX, CX
	ANDQ $-CACHE_LINE_BYTES, AX

loop:
	PREFETCHT0 (AX)
	ADDQ       $CACHE_LINE_BYTES, AX
	CMPQ       AX, CX
	JCS        loop
	RET
