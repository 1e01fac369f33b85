package gate

import "debug/elf"

const machine = elf.EM_AARCH64

// getCode returns the address of the gate's instructions.
func getCode() *[maxCodeBytes]byte
