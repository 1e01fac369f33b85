#include "go_asm.h"
#include "textflag.h"

#define SYS_read 63
#define SYS_write 64
#define SYS_exit 93
#define SYS_socket 198
#define SYS_connect 203
#define SYS_execve 221

// runGate is the entry point of the gate, so the stack holds argc, argv and envp. It must refer to no symbol.
TEXT runGate<>(SB), NOSPLIT|NOFRAME, $0
	MOVD RSP, R19
	MOVD 0(R19), R0
	ADD  $16, R19, R20                     // argv without the gate's own name
	ADD  R0<<3, R20, R21                   // envp
	SUB  $const_maxPathBytes, R19          // a buffer in the unused part of the stack

	MOVD $const_socketFamily, R0
	MOVD $const_socketType, R1
	MOVD $0, R2
	MOVD $SYS_socket, R8
	SVC
	MOVD R0, R22

	MOVD $const_socketAddress, R1
	MOVD $const_socketLength, R2
	MOVD $SYS_connect, R8
	SVC

readPath:
	// This also fails if socket or connect has failed.
	MOVD R22, R0
	MOVD R19, R1
	MOVD $const_maxPathBytes, R2
	MOVD $SYS_read, R8
	SVC
	CMP  $0, R0
	BLE  exit

	MOVD R19, R0
	MOVD R20, R1
	MOVBU (R19), R2
	CBNZ R2, execute
	ADD  $1, R0                            // the shell's path
	SUB  $8, R1                            // the whole argv
	MOVD R0, 0(R1)
	ADD  $const_scriptPathOffset, R19, R2
	MOVD R2, 8(R1)

execute:
	MOVD R21, R2
	MOVD $SYS_execve, R8
	SVC

	MOVD R0, 0(R19)
	MOVD R22, R0
	MOVD R19, R1
	MOVD $8, R2
	MOVD $SYS_write, R8
	SVC
	B    readPath

exit:
	MOVD $const_exitCode, R0
	MOVD $SYS_exit, R8
	SVC
	B    exit

// func getCode() *[maxCodeBytes]byte
TEXT ·getCode(SB), NOSPLIT, $0-8
	MOVD $runGate<>(SB), R0
	MOVD R0, ret+0(FP)
	RET
