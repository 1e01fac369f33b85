package directory

import (
	"strconv"
	"strings"
)

// The directory has no key for a task's default name or its address. If a worker queries either as a name of a large
// network, the manager adds the proof of the task's owner: a name that has the task among its endpoints. The owner of a virtual address
// is the name of its service.

// TaskReference identifies a task, or the service of a virtual address, by one of its fields. The others are 0.
type TaskReference struct {
	ID      uint64
	Address uint32
	// ServiceNumber is the service's index plus 1.
	ServiceNumber uint32
}

const serviceAddressPrefix = "/service/"

// NewServiceReference takes a service's ID or one of its virtual addresses, whose low bits are its index.
func NewServiceReference(idOrAddress uint64) TaskReference {
	return TaskReference{ServiceNumber: uint32(idOrAddress%serviceRangeSize) + 1}
}

// FormatServiceAddressName returns the name by which a worker asks for the owner of a virtual address.
func FormatServiceAddressName(address uint32) string {
	return serviceAddressPrefix + strconv.FormatUint(uint64(NewServiceReference(uint64(address)).ServiceNumber), 10)
}

// ParseTaskName accepts task-ID, the name of an address under in-addr.arpa, and a result of FormatServiceAddressName.
func ParseTaskName(name string) (_ TaskReference, isValid bool) {
	if digits, found := strings.CutPrefix(name, serviceAddressPrefix); found {
		number, isCanonical := parseDecimal(digits, 32)
		return TaskReference{ServiceNumber: uint32(number)}, isCanonical && number != 0 && number <= serviceRangeSize
	}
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
