package overlay

import (
	"fmt"
	"net/netip"
	"slices"
	"strconv"

	"github.com/quorate/quorate/internal/worker/network/nftables"
)

// Two tasks can have the same tag, so a sender also names the task that it expects by its number. A SYN has the number in
// its unused acknowledgment field. A datagram has no unused field, so an announcement precedes it: a copy that holds the
// number instead of a part of the content. The receiver requires numbers from each peer whose route says that it sends them.

const (
	// announcementTTL keeps a router of release 0.4.0 from passing an announcement to a task. No tag has this value.
	announcementTTL = 1
	// addressNumbersSet maps the address of each endpoint and of each local task to that task's number.
	addressNumbersSet = "address_numbers"
)

// computeTaskNumber folds taskID into 32 bits. That rotates its sequence number, so the results for the tasks of one
// worker differ until the cluster has created 2^32 tasks. All releases must derive the same numbers.
func computeTaskNumber(taskID uint64) uint32 { return uint32(taskID) ^ uint32(taskID>>32) }

func formatTaskNumber(taskID uint64) string {
	return strconv.FormatUint(uint64(computeTaskNumber(taskID)), 10)
}

// addSentNumber adds the element that writes the number of the task with taskID into the packets to address.
func addSentNumber(elements elementMap, taskID uint64, address netip.Addr) {
	elements[nftables.Element{Set: addressNumbersSet, Key: address.String()}] = formatTaskNumber(taskID)
}

// addAcceptedNumber adds the elements that accept the number of the local task with taskID at address.
func addAcceptedNumber(elements elementMap, taskID uint64, address netip.Addr) {
	number := formatTaskNumber(taskID)
	elements[nftables.Element{Set: "number_marks", Key: number}] = number
	elements[nftables.Element{Set: "task_marks", Key: address.String()}] = number
	elements[nftables.Element{Set: "task_numbers", Key: fmt.Sprintf("%s . %s", address, number)}] = ""
}

// addNumberingSubnets adds the subnets of the peers that send task numbers.
func addNumberingSubnets(elements elementMap, peers *peerSet) {
	for subnet, p := range peers.bySubnet {
		if p.route.Tunnel.GetSendsTaskNumbers() {
			elements[nftables.Element{Set: "numbering_subnets", Key: subnet.Addr().String()}] = ""
		}
	}
}

// newRouterElements returns the entries that setElement writes. It also marks each address for which a local task and an
// endpoint, or two endpoints, have different numbers: one of them is outdated, so the address gets no new flow.
func newRouterElements(setElement func(nftables.Element, *string)) (elements *entries[nftables.Element]) {
	elements = newEntries(func(element nftables.Element, value *string) {
		setElement(element, value)
		if element.Set != addressNumbersSet {
			return
		}
		var marker *string
		if slices.ContainsFunc(elements.values[element], func(number string) bool { return number != *value }) {
			marker = new("")
		}
		setElement(nftables.Element{Set: "ambiguous_addresses", Key: element.Key}, marker)
	})
	return elements
}
