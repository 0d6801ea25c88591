#include "textflag.h"

// The first message has its state in X1 and X2, and 16 words of its schedule in X3 to X6.
// The second has X7 and X8, and X9 to X12. X0 is the implicit operand of SHA256RNDS2.
#define SCRATCH X13
#define CONSTANTS X14
#define BYTE_ORDER X15

#define LOAD_WORDS(offset, first, second) \
	MOVOU offset(SI), first; \
	MOVOU offset(DI), second; \
	PSHUFB BYTE_ORDER, first; \
	PSHUFB BYTE_ORDER, second

#define RUN_LANE_ROUNDS(words, abef, cdgh) \
	MOVO CONSTANTS, X0; \
	PADDL words, X0; \
	SHA256RNDS2 X0, abef, cdgh; \
	PSHUFD $0x0e, X0, X0; \
	SHA256RNDS2 X0, cdgh, abef

// RUN_ROUNDS runs rounds 4*group to 4*group+3 of both messages.
#define RUN_ROUNDS(group, first, second) \
	MOVOU (16*(group))(R8), CONSTANTS; \
	RUN_LANE_ROUNDS(first, X1, X2); \
	RUN_LANE_ROUNDS(second, X7, X8)

// EXTEND_SCHEDULE replaces w0, the oldest 4 words, with the 4 that follow w3.
#define EXTEND_SCHEDULE(w0, w1, w2, w3) \
	SHA256MSG1 w1, w0; \
	MOVO w3, SCRATCH; \
	PALIGNR $4, w2, SCRATCH; \
	PADDL SCRATCH, w0; \
	SHA256MSG2 w3, w0

#define RUN_16_ROUNDS(group) \
	EXTEND_SCHEDULE(X3, X4, X5, X6); \
	EXTEND_SCHEDULE(X9, X10, X11, X12); \
	RUN_ROUNDS(group, X3, X9); \
	EXTEND_SCHEDULE(X4, X5, X6, X3); \
	EXTEND_SCHEDULE(X10, X11, X12, X9); \
	RUN_ROUNDS(group+1, X4, X10); \
	EXTEND_SCHEDULE(X5, X6, X3, X4); \
	EXTEND_SCHEDULE(X11, X12, X9, X10); \
	RUN_ROUNDS(group+2, X5, X11); \
	EXTEND_SCHEDULE(X6, X3, X4, X5); \
	EXTEND_SCHEDULE(X12, X9, X10, X11); \
	RUN_ROUNDS(group+3, X6, X12)

#define ADD_TO_STATE(address, register) \
	MOVOU address, SCRATCH; \
	PADDL SCRATCH, register; \
	MOVOU register, address

DATA byteOrder<>+0(SB)/8, $0x0405060700010203
DATA byteOrder<>+8(SB)/8, $0x0c0d0e0f08090a0b
GLOBL byteOrder<>(SB), RODATA|NOPTR, $16

// func compressPair(firstState, secondState *state, firstBlocks, secondBlocks *byte, byteCount int)
TEXT ·compressPair(SB), NOSPLIT, $0-40
	MOVQ firstState+0(FP), AX
	MOVQ secondState+8(FP), BX
	MOVQ firstBlocks+16(FP), SI
	MOVQ secondBlocks+24(FP), DI
	MOVQ byteCount+32(FP), CX
	LEAQ ·roundConstants(SB), R8
	MOVOU byteOrder<>(SB), BYTE_ORDER
	MOVOU (AX), X1
	MOVOU 16(AX), X2
	MOVOU (BX), X7
	MOVOU 16(BX), X8

block:
	LOAD_WORDS(0, X3, X9)
	RUN_ROUNDS(0, X3, X9)
	LOAD_WORDS(16, X4, X10)
	RUN_ROUNDS(1, X4, X10)
	LOAD_WORDS(32, X5, X11)
	RUN_ROUNDS(2, X5, X11)
	LOAD_WORDS(48, X6, X12)
	RUN_ROUNDS(3, X6, X12)
	RUN_16_ROUNDS(4)
	RUN_16_ROUNDS(8)
	RUN_16_ROUNDS(12)
	ADD_TO_STATE((AX), X1)
	ADD_TO_STATE(16(AX), X2)
	ADD_TO_STATE((BX), X7)
	ADD_TO_STATE(16(BX), X8)
	ADDQ $64, SI
	ADDQ $64, DI
	SUBQ $64, CX
	JNZ block
	RET
