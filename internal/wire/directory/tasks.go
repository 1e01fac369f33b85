package directory

import (
	"strconv"
	"strings"
)

// The directory has no key for a task's default name or its address. If a worker queries either as a name of a large
// network, the manager adds the proof of the task's owner: a name that has the task among its endpoints.

// TaskReference identifies a task by one of its fields. The other is 0.
type TaskReference struct {
	ID      uint64
	Address uint32
}

// ParseTaskName accepts task-ID, and the name of an address under in-addr.arpa.
func ParseTaskName(name string) (_ TaskReference, isValid bool) {
	if digits, found := strings.CutPrefix(name, "task-"); found {
		id, isCanonical := parseDecimal(digits, 64)
		return TaskReference{ID: id}, isCanonical && id != 0
	}
	text, isValid := strings.CutSuffix(name, ".in-addr.arpa")
	if !isValid || strings.Count(text, ".") != 3 {
		return TaskReference{}, false
	}
	address := uint32(0)
	for index, digits := range strings.Split(text, ".") {
		octet, isCanonical := parseDecimal(digits, 8)
		address, isValid = address|uint32(octet)<<(8*index), isValid && isCanonical
	}
	return TaskReference{Address: address}, isValid && address != 0
}

func parseDecimal(digits string, bitCount int) (value uint64, isCanonical bool) {
	value, _ = strconv.ParseUint(digits, 10, bitCount)
	return value, strconv.FormatUint(value, 10) == digits
}

// FindEndpoint returns the encoded endpoint of the task with taskID under the name of q in root, or nil. isSelected
// reports whether the proof of q has it.
func (q Query) FindEndpoint(root *Node, taskID uint64) (value []byte, isSelected bool) {
	key := EncodeID(taskID)
	w, target := q.newWalker(), computePath(key)
	for service := range q.FindContent(root).ListLeaves() {
		n := service.Nested
		for n != nil && n.kind == kindBranch && w.selectsChild(n, endpointLevel, target.getSide(n.bit)) {
			n = n.children[target.getSide(n.bit)]
		}
		if leaf := n.findClosest(&target); leaf != nil && leaf.Key == key {
			return leaf.Value, leaf == n
		}
	}
	return nil, false
}
