//go:build !amd64 && !arm64

package gate

import "debug/elf"

const machine = elf.EM_NONE

func getCode() *[maxCodeBytes]byte { return nil }
