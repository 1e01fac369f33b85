#include "go_asm.h"
#include "textflag.h"

#define SYS_read 0
#define SYS_write 1
#define SYS_close 3
#define SYS_mmap 9
#define SYS_rt_sigprocmask 14
#define SYS_ioctl 16
#define SYS_msync 26
#define SYS_getpid 39
#define SYS_socket 41
#define SYS_connect 42
#define SYS_recvmsg 47
#define SYS_fork 57
#define SYS_execve 59
#define SYS_exit 60
#define SYS_wait4 61
#define SYS_kill 62
#define SYS_setpgid 109
#define SYS_rt_sigtimedwait 128

#define CALL_KERNEL(number) MOVQ $number, AX; SYSCALL

#define SYNC_RECORD \
	MOVQ R15, DI; \
	MOVQ $recordContent__size, SI; \
	MOVQ $const_syncFlags, DX; \
	CALL_KERNEL(SYS_msync)

// runGate is the entry point of the gate, so the stack holds argc, argv and envp. It must refer to no symbol.
// BX points to the variables, and later to a path. R14 is the socket, and R15 points to the mapped record.
TEXT runGate<>(SB), NOSPLIT|NOFRAME, $0
	MOVQ SP, BX
	MOVQ 0(BX), AX
	LEAQ 16(BX), R12                       // argv without the gate's own name
	LEAQ 16(BX)(AX*8), R13                 // envp
	SUBQ $const_maxPathBytes, BX           // the unused part of the stack

	MOVQ $const_socketFamily, DI
	MOVQ $const_socketType, SI
	XORQ DX, DX
	CALL_KERNEL(SYS_socket)
	MOVQ AX, R14

	MOVQ R14, DI
	MOVQ $const_socketAddress, SI
	MOVQ $const_socketLength, DX
	CALL_KERNEL(SYS_connect)

	// Receive the mode and the record's descriptor. This also fails if socket or connect has failed.
	LEAQ variables_mode(BX), AX
	MOVQ AX, variables_vectorBase(BX)
	MOVQ $1, variables_vectorLength(BX)
	MOVQ $0, variables_name(BX)
	MOVQ $0, variables_nameLength(BX)
	LEAQ variables_vectorBase(BX), AX
	MOVQ AX, variables_vectors(BX)
	MOVQ $1, variables_vectorCount(BX)
	LEAQ variables_controlHeader(BX), AX
	MOVQ AX, variables_control(BX)
	MOVQ $const_controlBytes, variables_controlLength(BX)
	MOVL $-1, variables_descriptor(BX)
	MOVQ R14, DI
	MOVQ BX, SI
	MOVQ $const_receiveFlags, DX
	CALL_KERNEL(SYS_recvmsg)
	CMPQ AX, $0
	JLE  fail

	XORQ DI, DI
	MOVQ $recordContent__size, SI
	MOVQ $const_mapProtection, DX
	MOVQ $const_mapFlags, R10
	MOVL variables_descriptor(BX), R8
	XORQ R9, R9
	CALL_KERNEL(SYS_mmap)
	CMPQ AX, $0
	JLE  fail
	MOVQ AX, R15
	CMPB variables_mode(BX), $const_modeInit
	JNE  recordStart

	MOVQ $-1, variables_allSignals(BX)
	MOVQ $const_setSignalMask, DI
	LEAQ variables_allSignals(BX), SI
	LEAQ variables_previousSignals(BX), DX
	MOVQ $8, R10
	CALL_KERNEL(SYS_rt_sigprocmask)
	CALL_KERNEL(SYS_fork)
	CMPQ AX, $0
	JLT  fail
	JGT  supervise

	// The child leads a process group, and takes the terminal if there is one, so that no signal reaches it twice.
	XORQ DI, DI
	XORQ SI, SI
	CALL_KERNEL(SYS_setpgid)
	CALL_KERNEL(SYS_getpid)
	MOVL AX, variables_processGroup(BX)
	MOVQ $const_setForegroundGroup, SI
	LEAQ variables_processGroup(BX), DX
	CALL_KERNEL(SYS_ioctl)
	MOVQ $const_setSignalMask, DI
	LEAQ variables_previousSignals(BX), SI
	XORQ DX, DX
	CALL_KERNEL(SYS_rt_sigprocmask)

recordStart:
	MOVL $1, recordContent_hasStarted(R15)
	SYNC_RECORD
	CMPQ AX, $0
	JNE  withdrawStart

readPath:
	MOVQ R14, DI
	MOVQ BX, SI
	MOVQ $const_maxPathBytes, DX
	CALL_KERNEL(SYS_read)
	CMPQ AX, $0
	JLE  withdrawStart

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
	CALL_KERNEL(SYS_execve)

	MOVQ AX, 0(BX)
	MOVQ R14, DI
	MOVQ BX, SI
	MOVQ $8, DX
	CALL_KERNEL(SYS_write)
	JMP  readPath

withdrawStart:
	MOVL $0, recordContent_hasStarted(R15)
	SYNC_RECORD

fail:
	MOVQ $const_exitCode, DI

exit:
	CALL_KERNEL(SYS_exit)
	JMP exit

supervise:
	MOVQ AX, R12                           // the command's PID
	MOVQ R14, DI
	CALL_KERNEL(SYS_close)
	CALL_KERNEL(SYS_getpid)
	MOVQ AX, R13                           // the gate's PID

waitForSignal:
	LEAQ variables_allSignals(BX), DI
	LEAQ variables_signalNumber(BX), SI
	XORQ DX, DX
	MOVQ $8, R10
	CALL_KERNEL(SYS_rt_sigtimedwait)
	CMPQ AX, $0
	JLE  waitForSignal
	CMPQ AX, $const_childSignal
	JEQ  reapChild
	MOVQ R12, DI
	MOVQ AX, SI
	CALL_KERNEL(SYS_kill)

	// For PID 1, a sender with a PID is a process of the container itself.
	CMPQ R13, $1
	JNE  recordSignal
	CMPL variables_senderPID(BX), $0
	JNE  waitForSignal

recordSignal:
	LEAQ -1(SI), CX
	MOVQ $1, AX
	SHLQ CX, AX
	ORQ  AX, recordContent_signalMask(R15)
	JMP  waitForSignal

reapChild:
	MOVQ $-1, DI
	LEAQ variables_waitStatus(BX), SI
	MOVQ $const_waitFlags, DX
	XORQ R10, R10
	CALL_KERNEL(SYS_wait4)
	CMPQ AX, $0
	JLE  waitForSignal
	CMPQ AX, R12
	JNE  reapChild

	MOVL variables_waitStatus(BX), R14
	MOVL R14, recordContent_waitStatus(R15)
	MOVL $1, recordContent_hasExited(R15)
	SYNC_RECORD
	MOVQ R14, DI
	SHRQ $8, DI
	ANDQ $0x7f, R14
	JEQ  exit
	LEAQ const_signalExitCodeBase(R14), DI
	JMP  exit

// func getCode() *[maxCodeBytes]byte
TEXT ·getCode(SB), NOSPLIT, $0-8
	LEAQ runGate<>(SB), AX
	MOVQ AX, ret+0(FP)
	RET
