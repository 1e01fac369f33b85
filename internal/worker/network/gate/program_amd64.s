#include "go_asm.h"
#include "textflag.h"

#define SYS_read 0
#define SYS_write 1
#define SYS_socket 41
#define SYS_connect 42
#define SYS_execve 59
#define SYS_exit 60

// runGate is the entry point of the gate, so the stack holds argc, argv and envp. It must refer to no symbol.
TEXT runGate<>(SB), NOSPLIT|NOFRAME, $0
	MOVQ SP, BX
	MOVQ 0(BX), AX
	LEAQ 16(BX), R12                       // argv without the gate's own name
	LEAQ 16(BX)(AX*8), R13                 // envp
	SUBQ $const_maxPathBytes, BX           // a buffer in the unused part of the stack

	MOVQ $const_socketFamily, DI
	MOVQ $const_socketType, SI
	XORQ DX, DX
	MOVQ $SYS_socket, AX
	SYSCALL
	MOVQ AX, R14

	MOVQ R14, DI
	MOVQ $const_socketAddress, SI
	MOVQ $const_socketLength, DX
	MOVQ $SYS_connect, AX
	SYSCALL

readPath:
	// This also fails if socket or connect has failed.
	MOVQ R14, DI
	MOVQ BX, SI
	MOVQ $const_maxPathBytes, DX
	MOVQ $SYS_read, AX
	SYSCALL
	CMPQ AX, $0
	JLE  exit

	MOVQ BX, DI
	MOVQ R12, SI
	CMPB 0(BX), $0
	JNE  execute
	INCQ DI                                // the shell's path
	SUBQ $8, SI                            // the whole argv
	MOVQ DI, 0(SI)
	LEAQ const_scriptPathOffset(BX), AX
	MOVQ AX, 8(SI)

execute:
	MOVQ R13, DX
	MOVQ $SYS_execve, AX
	SYSCALL

	MOVQ AX, 0(BX)
	MOVQ R14, DI
	MOVQ BX, SI
	MOVQ $8, DX
	MOVQ $SYS_write, AX
	SYSCALL
	JMP  readPath

exit:
	MOVQ $const_exitCode, DI
	MOVQ $SYS_exit, AX
	SYSCALL
	JMP  exit

// func getCode() *[maxCodeBytes]byte
TEXT ·getCode(SB), NOSPLIT, $0-8
	LEAQ runGate<>(SB), AX
	MOVQ AX, ret+0(FP)
	RET
