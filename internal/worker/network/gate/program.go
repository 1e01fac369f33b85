package gate

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"

	"golang.org/x/sys/unix"
)

// The gate runs under the task's limits and environment, in an image that may have no C library. Go's runtime crashes
// under a small PID limit or an invalid $GOMEMLIMIT, and an ordinary build is linked dynamically. The gate is therefore
// the few instructions of program_GOARCH.s, which buildProgram copies from this process into an executable of their
// own.

// The assembly reads these constants.
const (
	loadAddress = 0x400000
	// The file holds the ELF headers, a socket address at socketOffset, and the code at codeOffset.
	socketOffset  = 0x100
	codeOffset    = 0x200
	socketAddress = loadAddress + socketOffset
	socketLength  = unix.SizeofSockaddrUnix
	socketFamily  = unix.AF_UNIX
	socketType    = unix.SOCK_SEQPACKET | unix.SOCK_CLOEXEC
	maxPathBytes  = unix.PathMax
	// scriptPathOffset is the index of the script's path in a message that begins with shellMessagePrefix.
	scriptPathOffset = len(shellMessagePrefix) //nolint:unused // Only the assembly reads it.
	// exitCode is that of a gate that has not executed the command.
	exitCode = 125
	// signalExitCodeBase plus a signal's number is the exit code of a command that the signal has killed.
	signalExitCodeBase = 128
)

// The agent's first message is one of these bytes, with the descriptor of the record.
const (
	modeExecute = iota
	modeInit
)

// These are the arguments of the gate's system calls.
//
//nolint:unused // Only the assembly reads them.
const (
	controlBytes       = unix.SizeofCmsghdr + 8
	receiveFlags       = unix.MSG_CMSG_CLOEXEC
	mapProtection      = unix.PROT_READ | unix.PROT_WRITE
	mapFlags           = unix.MAP_SHARED
	syncFlags          = unix.MS_SYNC
	setSignalMask      = unix.SIG_SETMASK
	setForegroundGroup = unix.TIOCSPGRP
	childSignal        = int(unix.SIGCHLD)
	waitFlags          = unix.WNOHANG
)

// variables is the layout of the gate's memory on a 64-bit machine.
//
//nolint:unused // Only the assembly reads it.
type variables struct {
	// struct msghdr
	name, nameLength, vectors, vectorCount, control, controlLength, _ uint64
	// struct iovec
	vectorBase, vectorLength uint64
	// struct cmsghdr, and its data
	controlHeader [unix.SizeofCmsghdr]byte
	descriptor, _ int32
	// sigset_t
	allSignals, previousSignals uint64
	// siginfo_t
	signalNumber, _, _, _, senderPID int32
	_                                [108]byte

	processGroup, waitStatus int32
	mode                     byte
}

// shellMessagePrefix makes the gate execute /bin/sh, with the path that follows in place of the command's name. The gate
// recognizes it by its first byte.
const shellMessagePrefix = "\x00/bin/sh\x00"

// maxCodeBytes is at least the length of the code on every architecture.
const maxCodeBytes = 1024

// IsSupported reports whether this architecture has a gate.
func IsSupported() bool { return getCode() != nil }

func buildProgram() ([]byte, error) {
	code := getCode()
	if code == nil {
		return nil, errors.New("containers with a network of their own need an amd64 or arm64 worker")
	}
	const fileSize, maxPageSize = codeOffset + maxCodeBytes, 64 << 10
	segments := []elf.Prog64{
		{
			Type: uint32(elf.PT_LOAD), Flags: uint32(elf.PF_R | elf.PF_X),
			Vaddr: loadAddress, Filesz: fileSize, Memsz: fileSize, Align: maxPageSize,
		},
		{Type: uint32(elf.PT_GNU_STACK), Flags: uint32(elf.PF_R | elf.PF_W)},
	}
	header := elf.Header64{
		Type: uint16(elf.ET_EXEC), Machine: uint16(machine), Version: uint32(elf.EV_CURRENT),
		Entry:  loadAddress + codeOffset,
		Ehsize: uint16(binary.Size(elf.Header64{})), Phentsize: uint16(binary.Size(elf.Prog64{})),
		Phnum: uint16(len(segments)),
	}
	header.Phoff = uint64(header.Ehsize)
	copy(header.Ident[:], elf.ELFMAG+string([]byte{byte(elf.ELFCLASS64), byte(elf.ELFDATA2LSB), byte(elf.EV_CURRENT)}))
	var headers bytes.Buffer
	err := errors.Join(
		binary.Write(&headers, binary.LittleEndian, header),
		binary.Write(&headers, binary.LittleEndian, segments),
	)

	program := make([]byte, fileSize)
	copy(program, headers.Bytes())
	copy(
		program[socketOffset:],
		append(binary.LittleEndian.AppendUint16(nil, socketFamily), MountPath+"/"+socketName...),
	)
	copy(program[codeOffset:], code[:])
	return program, err
}
