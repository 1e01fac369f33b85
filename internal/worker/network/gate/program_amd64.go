package gate

import "debug/elf"

const machine = elf.EM_X86_64

// getCode returns the address of the gate's instructions.
func getCode() *[maxCodeBytes]byte
