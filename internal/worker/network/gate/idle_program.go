package gate

import (
	"encoding/binary"
	"runtime"
)

// BuildIdleProgram returns an executable that needs no other file, and sleeps until it is killed.
func BuildIdleProgram() ([]byte, error) {
	program, err := buildProgram()
	if err != nil {
		return nil, err
	}
	copy(program[codeOffset:], getIdleCode())
	return program, nil
}

func getIdleCode() (code []byte) {
	if runtime.GOARCH == "amd64" {
		// for { pause() }
		return []byte{0xb8, 34, 0, 0, 0, 0x0f, 0x05, 0xeb, 0xf7}
	}
	// for { ppoll(nil, 0, nil, nil) }, on arm64: four moves of 0 to x0 to x3, one of 73 to x8, svc, and a branch to the start.
	for _, instruction := range []uint32{0xd2800000, 0xd2800001, 0xd2800002, 0xd2800003, 0xd2800928, 0xd4000001, 0x17fffffa} {
		code = binary.LittleEndian.AppendUint32(code, instruction)
	}
	return code
}
