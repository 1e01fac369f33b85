package api

import (
	"fmt"
	"strconv"
	"strings"
)

// ExecFeatureLevel is the first feature level with GrantExecAccess.
const ExecFeatureLevel = 5

// ParseTaskReference parses SERVICE.SLOT or a task ID.
func ParseTaskReference(text string) (*TaskReference, error) {
	if id, err := strconv.ParseUint(text, 10, 64); err == nil && id != 0 {
		return &TaskReference{Id: id}, nil
	}
	if index := strings.LastIndexByte(text, '.'); index > 0 {
		if slot, err := strconv.ParseUint(text[index+1:], 10, 32); err == nil {
			return &TaskReference{Service: text[:index], Slot: uint32(slot)}, nil
		}
	}
	return nil, fmt.Errorf("task is %.128q, expected SERVICE.SLOT, such as web.1, or a task ID", text)
}
