#include "textflag.h"

// Each 32-bit lane of a register belongs to one of 16 messages. Z0 to Z7 hold the working variables of
// FIPS 180-4, and Z16 to Z31 the message schedule. Z8 to Z11 are scratch registers.
#define BYTE_INDEXES Z12
#define BYTE_ORDER Z13
#define END_MARKERS Z14
// REMAINING is each message's length minus the offset of the current block. It can be negative.
#define REMAINING Z15

// The stack frame, at R9. CLAMPED is REMAINING limited to [-1, 64], as 16 signed bytes.
#define STATE 0
#define BIT_LENGTHS 512
#define ADDRESSES 576
#define LENGTHS 704
#define CLAMPED 768

#define XOR3 $0x96
#define CHOOSE $0xCA
#define MAJORITY $0xE8

#define RUN_ROUND(a, b, c, d, e, f, g, h, word, index) \
	VPADDD.BCST (4*index)(R8), word, Z8; \
	VPRORD $6, e, Z9; \
	VPRORD $11, e, Z10; \
	VPRORD $25, e, Z11; \
	VPADDD Z8, h, h; \
	VMOVDQA32 e, Z8; \
	VPTERNLOGD CHOOSE, g, f, Z8; \
	VPTERNLOGD XOR3, Z11, Z10, Z9; \
	VPADDD Z8, h, h; \
	VPADDD Z9, h, h; \
	VPADDD h, d, d; \
	VPRORD $2, a, Z9; \
	VPRORD $13, a, Z10; \
	VPRORD $22, a, Z11; \
	VMOVDQA32 a, Z8; \
	VPTERNLOGD MAJORITY, c, b, Z8; \
	VPTERNLOGD XOR3, Z11, Z10, Z9; \
	VPADDD Z8, Z9, Z9; \
	VPADDD Z9, h, h

// EXTEND_SCHEDULE replaces word t-16 with word t.
#define EXTEND_SCHEDULE(minus16, minus15, minus7, minus2) \
	VPRORD $7, minus15, Z9; \
	VPRORD $18, minus15, Z10; \
	VPSRLD $3, minus15, Z11; \
	VPTERNLOGD XOR3, Z11, Z10, Z9; \
	VPADDD Z9, minus16, minus16; \
	VPRORD $17, minus2, Z9; \
	VPRORD $19, minus2, Z10; \
	VPSRLD $10, minus2, Z11; \
	VPTERNLOGD XOR3, Z11, Z10, Z9; \
	VPADDD minus7, minus16, minus16; \
	VPADDD Z9, minus16, minus16

#define KEEP_SCHEDULE(minus16, minus15, minus7, minus2)

// RUN_16_ROUNDS alternates rounds with SCHEDULE, which fills the time in which a round waits for the previous one.
#define RUN_16_ROUNDS(SCHEDULE) \
	RUN_ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z16, 0); SCHEDULE(Z16, Z17, Z25, Z30); \
	RUN_ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z17, 1); SCHEDULE(Z17, Z18, Z26, Z31); \
	RUN_ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z18, 2); SCHEDULE(Z18, Z19, Z27, Z16); \
	RUN_ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z19, 3); SCHEDULE(Z19, Z20, Z28, Z17); \
	RUN_ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z20, 4); SCHEDULE(Z20, Z21, Z29, Z18); \
	RUN_ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z21, 5); SCHEDULE(Z21, Z22, Z30, Z19); \
	RUN_ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z22, 6); SCHEDULE(Z22, Z23, Z31, Z20); \
	RUN_ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z23, 7); SCHEDULE(Z23, Z24, Z16, Z21); \
	RUN_ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z24, 8); SCHEDULE(Z24, Z25, Z17, Z22); \
	RUN_ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z25, 9); SCHEDULE(Z25, Z26, Z18, Z23); \
	RUN_ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z26, 10); SCHEDULE(Z26, Z27, Z19, Z24); \
	RUN_ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z27, 11); SCHEDULE(Z27, Z28, Z20, Z25); \
	RUN_ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z28, 12); SCHEDULE(Z28, Z29, Z21, Z26); \
	RUN_ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z29, 13); SCHEDULE(Z29, Z30, Z22, Z27); \
	RUN_ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z30, 14); SCHEDULE(Z30, Z31, Z23, Z28); \
	RUN_ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z31, 15); SCHEDULE(Z31, Z16, Z24, Z29); \
	ADDQ $64, R8

// LOAD_BLOCK loads a block of one message, with its end marker. The mask keeps it from reading past the message.
#define LOAD_BLOCK(lane, block) \
	MOVQ (ADDRESSES+8*lane)(R9), AX; \
	VPBROADCASTB (CLAMPED+lane)(R9), Z8; \
	VPCMPB $1, Z8, BYTE_INDEXES, K1; \
	VPCMPB $0, Z8, BYTE_INDEXES, K2; \
	VMOVDQU8.Z (AX)(R10*1), K1, block; \
	VMOVDQU8 END_MARKERS, K2, block; \
	VPSHUFB BYTE_ORDER, block, block

// TRANSPOSE_WORDS transposes the 4 by 4 words in each 128-bit quarter of four registers.
#define TRANSPOSE_WORDS(a, b, c, d) \
	VPUNPCKLDQ b, a, Z8; \
	VPUNPCKHDQ b, a, Z9; \
	VPUNPCKLDQ d, c, Z10; \
	VPUNPCKHDQ d, c, Z11; \
	VPUNPCKLQDQ Z10, Z8, a; \
	VPUNPCKHQDQ Z10, Z8, b; \
	VPUNPCKLQDQ Z11, Z9, c; \
	VPUNPCKHQDQ Z11, Z9, d

// TRANSPOSE_QUARTERS transposes the 4 by 4 quarters of four registers.
#define TRANSPOSE_QUARTERS(a, b, c, d) \
	VSHUFI32X4 $0x44, b, a, Z8; \
	VSHUFI32X4 $0xEE, b, a, Z9; \
	VSHUFI32X4 $0x44, d, c, Z10; \
	VSHUFI32X4 $0xEE, d, c, Z11; \
	VSHUFI32X4 $0x88, Z10, Z8, a; \
	VSHUFI32X4 $0xDD, Z10, Z8, b; \
	VSHUFI32X4 $0x88, Z11, Z9, c; \
	VSHUFI32X4 $0xDD, Z11, Z9, d

#define START_STATE(index, variable) \
	VPBROADCASTD ·initialWords+(4*index)(SB), variable; \
	VMOVDQA32 variable, (STATE+64*index)(R9)

// ADD_TO_STATE changes only the lanes in K3.
#define ADD_TO_STATE(index, variable) \
	VMOVDQA32 (STATE+64*index)(R9), Z8; \
	VPADDD variable, Z8, K3, Z8; \
	VMOVDQA32 Z8, variable; \
	VMOVDQA32 Z8, (STATE+64*index)(R9)

#define SWAP_BYTES(index, variable) VPSHUFB BYTE_ORDER, variable, variable

#define FOR_EACH_VARIABLE(MACRO) \
	MACRO(0, Z0); MACRO(1, Z1); MACRO(2, Z2); MACRO(3, Z3); \
	MACRO(4, Z4); MACRO(5, Z5); MACRO(6, Z6); MACRO(7, Z7)

#define STORE_DIGEST(lane, quarter, firstHalves, secondHalves) \
	MOVQ (8*(lane+4*quarter))(BX), AX; \
	SHLQ $5, AX; \
	VEXTRACTI32X4 $quarter, firstHalves, (DI)(AX*1); \
	VEXTRACTI32X4 $quarter, secondHalves, 16(DI)(AX*1)

#define STORE_DIGESTS(lane, firstHalves, secondHalves) \
	STORE_DIGEST(lane, 0, firstHalves, secondHalves); \
	STORE_DIGEST(lane, 1, firstHalves, secondHalves); \
	STORE_DIGEST(lane, 2, firstHalves, secondHalves); \
	STORE_DIGEST(lane, 3, firstHalves, secondHalves)

#define BROADCAST(value, register) \
	MOVL $(value), AX; \
	VPBROADCASTD AX, register

DATA byteIndexes<>+0(SB)/8, $0x0706050403020100
DATA byteIndexes<>+8(SB)/8, $0x0f0e0d0c0b0a0908
DATA byteIndexes<>+16(SB)/8, $0x1716151413121110
DATA byteIndexes<>+24(SB)/8, $0x1f1e1d1c1b1a1918
DATA byteIndexes<>+32(SB)/8, $0x2726252423222120
DATA byteIndexes<>+40(SB)/8, $0x2f2e2d2c2b2a2928
DATA byteIndexes<>+48(SB)/8, $0x3736353433323130
DATA byteIndexes<>+56(SB)/8, $0x3f3e3d3c3b3a3938
GLOBL byteIndexes<>(SB), RODATA|NOPTR, $64

DATA wordOrder<>+0(SB)/8, $0x0405060700010203
DATA wordOrder<>+8(SB)/8, $0x0c0d0e0f08090a0b
GLOBL wordOrder<>(SB), RODATA|NOPTR, $16

// func hashVector(digests *[32]byte, messages *[]byte, indexes *[vectorLanes]int)
TEXT ·hashVector(SB), 0, $848-24
	MOVQ digests+0(FP), DI
	MOVQ messages+8(FP), SI
	MOVQ indexes+16(FP), BX
	LEAQ 63(SP), R9
	ANDQ $-64, R9
	XORQ CX, CX

nextLane:
	MOVQ (BX)(CX*8), AX
	LEAQ (AX)(AX*2), AX
	MOVQ (SI)(AX*8), DX
	MOVQ DX, ADDRESSES(R9)(CX*8)
	MOVQ 8(SI)(AX*8), DX
	MOVL DX, LENGTHS(R9)(CX*4)
	INCQ CX
	CMPQ CX, $16
	JNE  nextLane

	VMOVDQU32 byteIndexes<>(SB), BYTE_INDEXES
	VBROADCASTI32X4 wordOrder<>(SB), BYTE_ORDER
	BROADCAST(0x80808080, END_MARKERS)
	FOR_EACH_VARIABLE(START_STATE)
	VMOVDQA32 LENGTHS(R9), REMAINING
	VPSLLD $3, REMAINING, Z8
	VMOVDQA32 Z8, BIT_LENGTHS(R9)
	KXNORW K0, K0, K3
	XORQ R10, R10

	// R10 is the offset of the block, and K3 has the lanes whose padded message includes it.
nextBlock:
	BROADCAST(64, Z9)
	BROADCAST(-1, Z10)
	VPMINSD Z9, REMAINING, Z8
	VPMAXSD Z10, Z8, Z8
	VPMOVDB Z8, X8
	VMOVDQU X8, CLAMPED(R9)
	BROADCAST(56, Z10)
	VPCMPD $1, Z10, REMAINING, K4 // The lanes whose length field fits this block.
	VPSUBD Z9, REMAINING, REMAINING
	LOAD_BLOCK(0, Z16); LOAD_BLOCK(1, Z17); LOAD_BLOCK(2, Z18); LOAD_BLOCK(3, Z19)
	TRANSPOSE_WORDS(Z16, Z17, Z18, Z19)
	LOAD_BLOCK(4, Z20); LOAD_BLOCK(5, Z21); LOAD_BLOCK(6, Z22); LOAD_BLOCK(7, Z23)
	TRANSPOSE_WORDS(Z20, Z21, Z22, Z23)
	LOAD_BLOCK(8, Z24); LOAD_BLOCK(9, Z25); LOAD_BLOCK(10, Z26); LOAD_BLOCK(11, Z27)
	TRANSPOSE_WORDS(Z24, Z25, Z26, Z27)
	LOAD_BLOCK(12, Z28); LOAD_BLOCK(13, Z29); LOAD_BLOCK(14, Z30); LOAD_BLOCK(15, Z31)
	TRANSPOSE_WORDS(Z28, Z29, Z30, Z31)
	TRANSPOSE_QUARTERS(Z16, Z20, Z24, Z28)
	TRANSPOSE_QUARTERS(Z17, Z21, Z25, Z29)
	TRANSPOSE_QUARTERS(Z18, Z22, Z26, Z30)
	TRANSPOSE_QUARTERS(Z19, Z23, Z27, Z31)
	VMOVDQA32 BIT_LENGTHS(R9), K4, Z31
	LEAQ ·roundConstants(SB), R8
	MOVQ $3, DX

nextRounds:
	RUN_16_ROUNDS(EXTEND_SCHEDULE)
	DECQ DX
	JNZ  nextRounds
	RUN_16_ROUNDS(KEEP_SCHEDULE)
	FOR_EACH_VARIABLE(ADD_TO_STATE)
	ADDQ $64, R10
	KANDNW K3, K4, K3
	KORTESTW K3, K3
	JNZ  nextBlock

	FOR_EACH_VARIABLE(SWAP_BYTES)
	TRANSPOSE_WORDS(Z0, Z1, Z2, Z3)
	TRANSPOSE_WORDS(Z4, Z5, Z6, Z7)
	STORE_DIGESTS(0, Z0, Z4)
	STORE_DIGESTS(1, Z1, Z5)
	STORE_DIGESTS(2, Z2, Z6)
	STORE_DIGESTS(3, Z3, Z7)
	VZEROUPPER
	RET
