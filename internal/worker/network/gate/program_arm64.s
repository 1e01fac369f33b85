#include "go_asm.h"
#include "textflag.h"

#define SYS_ioctl 29
#define SYS_close 57
#define SYS_read 63
#define SYS_write 64
#define SYS_exit 93
#define SYS_kill 129
#define SYS_rt_sigprocmask 135
#define SYS_rt_sigtimedwait 137
#define SYS_setpgid 154
#define SYS_getpid 172
#define SYS_socket 198
#define SYS_connect 203
#define SYS_recvmsg 212
#define SYS_clone 220
#define SYS_execve 221
#define SYS_mmap 222
#define SYS_msync 227
#define SYS_wait4 260

#define CALL_KERNEL(number) MOVD $number, R8; SVC

#define SYNC_RECORD \
	MOVD R23, R0; \
	MOVD $recordContent__size, R1; \
	MOVD $const_syncFlags, R2; \
	CALL_KERNEL(SYS_msync)

// runGate is the entry point of the gate, so the stack holds argc, argv and envp. It must refer to no symbol.
// R19 points to the variables, and later to a path. R22 is the socket, R23 points to the mapped record, and R24 is 1.
TEXT runGate<>(SB), NOSPLIT|NOFRAME, $0
	MOVD RSP, R19
	MOVD 0(R19), R0
	ADD  $16, R19, R20                     // argv without the gate's own name
	ADD  R0<<3, R20, R21                   // envp
	SUB  $const_maxPathBytes, R19          // the unused part of the stack
	MOVD $1, R24

	MOVD $const_socketFamily, R0
	MOVD $const_socketType, R1
	MOVD $0, R2
	CALL_KERNEL(SYS_socket)
	MOVD R0, R22

	MOVD $const_socketAddress, R1
	MOVD $const_socketLength, R2
	CALL_KERNEL(SYS_connect)

	// Receive the mode and the record's descriptor. This also fails if socket or connect has failed.
	ADD  $variables_mode, R19, R0
	MOVD R0, variables_vectorBase(R19)
	MOVD R24, variables_vectorLength(R19)
	MOVD ZR, variables_name(R19)
	MOVD ZR, variables_nameLength(R19)
	ADD  $variables_vectorBase, R19, R0
	MOVD R0, variables_vectors(R19)
	MOVD R24, variables_vectorCount(R19)
	ADD  $variables_controlHeader, R19, R0
	MOVD R0, variables_control(R19)
	MOVD $const_controlBytes, R0
	MOVD R0, variables_controlLength(R19)
	MOVD $-1, R0
	MOVW R0, variables_descriptor(R19)
	MOVD R0, variables_allSignals(R19)
	MOVD R22, R0
	MOVD R19, R1
	MOVD $const_receiveFlags, R2
	CALL_KERNEL(SYS_recvmsg)
	CMP  $0, R0
	BLE  fail

	MOVD  $0, R0
	MOVD  $recordContent__size, R1
	MOVD  $const_mapProtection, R2
	MOVD  $const_mapFlags, R3
	MOVW  variables_descriptor(R19), R4
	MOVD  $0, R5
	CALL_KERNEL(SYS_mmap)
	CMP   $0, R0
	BLE   fail
	MOVD  R0, R23
	MOVBU variables_mode(R19), R0
	CMP   $const_modeInit, R0
	BNE   recordStart

	MOVD $const_setSignalMask, R0
	ADD  $variables_allSignals, R19, R1
	ADD  $variables_previousSignals, R19, R2
	MOVD $8, R3
	CALL_KERNEL(SYS_rt_sigprocmask)
	MOVD $const_childSignal, R0
	MOVD $0, R1
	CALL_KERNEL(SYS_clone)
	CMP  $0, R0
	BLT  fail
	BGT  supervise

	// The child leads a process group, and takes the terminal if there is one, so that no signal reaches it twice.
	CALL_KERNEL(SYS_setpgid)               // R0 and R1 are 0.
	CALL_KERNEL(SYS_getpid)
	MOVW R0, variables_processGroup(R19)
	MOVD $0, R0
	MOVD $const_setForegroundGroup, R1
	ADD  $variables_processGroup, R19, R2
	CALL_KERNEL(SYS_ioctl)
	MOVD $const_setSignalMask, R0
	ADD  $variables_previousSignals, R19, R1
	MOVD $0, R2
	CALL_KERNEL(SYS_rt_sigprocmask)

recordStart:
	MOVW R24, recordContent_hasStarted(R23)
	SYNC_RECORD
	CBNZ R0, withdrawStart

readPath:
	MOVD R22, R0
	MOVD R19, R1
	MOVD $const_maxPathBytes, R2
	CALL_KERNEL(SYS_read)
	CMP  $0, R0
	BLE  withdrawStart

	MOVD  R19, R0
	MOVD  R20, R1
	MOVBU (R19), R2
	CBNZ  R2, execute
	ADD   $1, R0                           // the shell's path
	SUB   $8, R1                           // the whole argv
	MOVD  R0, 0(R1)
	ADD   $const_scriptPathOffset, R19, R2
	MOVD  R2, 8(R1)

execute:
	MOVD R21, R2
	CALL_KERNEL(SYS_execve)

	MOVD R0, 0(R19)
	MOVD R22, R0
	MOVD R19, R1
	MOVD $8, R2
	CALL_KERNEL(SYS_write)
	B    readPath

withdrawStart:
	MOVW ZR, recordContent_hasStarted(R23)
	SYNC_RECORD

fail:
	MOVD $const_exitCode, R0

exit:
	CALL_KERNEL(SYS_exit)
	B exit

supervise:
	MOVD R0, R20                           // the command's PID
	MOVD R22, R0
	CALL_KERNEL(SYS_close)
	CALL_KERNEL(SYS_getpid)
	MOVD R0, R21                           // the gate's PID

waitForSignal:
	ADD  $variables_allSignals, R19, R0
	ADD  $variables_signalNumber, R19, R1
	MOVD $0, R2
	MOVD $8, R3
	CALL_KERNEL(SYS_rt_sigtimedwait)
	CMP  $0, R0
	BLE  waitForSignal
	CMP  $const_childSignal, R0
	BEQ  reapChild
	MOVD R0, R1
	MOVD R20, R0
	CALL_KERNEL(SYS_kill)

	// For PID 1, a sender with a PID is a process of the container itself.
	CMP  $1, R21
	BNE  recordSignal
	MOVW variables_senderPID(R19), R0
	CBNZ R0, waitForSignal

recordSignal:
	SUB  $1, R1
	LSL  R1, R24, R0
	MOVD recordContent_signalMask(R23), R1
	ORR  R0, R1
	MOVD R1, recordContent_signalMask(R23)
	B    waitForSignal

reapChild:
	MOVD $-1, R0
	ADD  $variables_waitStatus, R19, R1
	MOVD $const_waitFlags, R2
	MOVD $0, R3
	CALL_KERNEL(SYS_wait4)
	CMP  $0, R0
	BLE  waitForSignal
	CMP  R20, R0
	BNE  reapChild

	// Writeback may copy the page between two stores, so the flag must not precede the status.
	MOVWU variables_waitStatus(R19), R22
	MOVW  R22, recordContent_waitStatus(R23)
	ADD   $recordContent_hasExited, R23, R0
	STLRW R24, (R0)
	SYNC_RECORD
	LSR   $8, R22, R0
	AND   $0x7f, R22
	CBZ   R22, exit
	ADD   $const_signalExitCodeBase, R22, R0
	B     exit

// func getCode() *[maxCodeBytes]byte
TEXT ·getCode(SB), NOSPLIT, $0-8
	MOVD $runGate<>(SB), R0
	MOVD R0, ret+0(FP)
	RET
