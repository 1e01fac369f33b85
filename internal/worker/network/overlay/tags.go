package overlay

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"strconv"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/worker/network/nftables"
)

// A sender's endpoints can be outdated for any length of time, while their addresses pass to other tasks. So the sender
// writes a tag of the task that it expects into the IP header, and the receiver refuses a packet with the tag of another
// task. Neither needs its agent or a manager for that. All releases must derive the same tags.

const (
	// A TTL outside this range means that the packet has no tag. Systems start at 64, 128 or 255.
	minTagTTL, maxTagTTL = 130, 219
	// tagFlag is the bit of the DSCP that tells a tag from a TTL that a task has chosen. No class selector, AF or EF
	// codepoint has it.
	tagFlag   = 1
	dscpCount = 64
	// datagramIDMask leaves out the bits of the IP identification that UDP segmentation offload increments.
	datagramIDMask = 0xff80
	// ttlMarkOffset separates the marks that stand for a TTL from those that stand for an identification.
	ttlMarkOffset = 1 << 16
)

// taskTag holds the values of the TTL and the identification in the packets to a task.
type taskTag struct{ ttl, identification int }

func computeTaskTag(taskID uint64) taskTag {
	hash := certificate.HashTagged("quorate/task-tag/v1", binary.BigEndian.AppendUint64(nil, taskID))
	return taskTag{
		ttl:            minTagTTL + int(binary.BigEndian.Uint16(hash[:]))%(maxTagTTL-minTagTTL+1),
		identification: int(binary.BigEndian.Uint16(hash[2:])),
	}
}

// addTTLChains adds the elements that lead from each TTL of a tag to the chain that writes it.
func addTTLChains(table *nftables.Table) {
	for _, ttl := range (routerRules{}).ListTagTTLs() {
		table.SetElement(nftables.Element{Set: "ttl_chains", Key: strconv.Itoa(ttl)}, new(fmt.Sprint("jump set_ttl_", ttl)))
	}
}

// addSentTag adds the elements that write the tag and the number of e into the packets to its address.
func addSentTag(elements elementMap, e endpoint) {
	tag, address := computeTaskTag(e.taskID), e.address.String()
	elements[nftables.Element{Set: "endpoint_ttls", Key: address}] = strconv.Itoa(tag.ttl)
	elements[nftables.Element{Set: "endpoint_ids", Key: address}] = strconv.Itoa(tag.identification)
	addSentNumber(elements, e.taskID, e.address)
}

// addAcceptedTag adds the elements that accept the tag of the local task with taskID at address.
func addAcceptedTag(elements elementMap, taskID uint64, address netip.Addr) {
	addField := func(set string, value, mark int) {
		elements[nftables.Element{Set: set, Key: strconv.Itoa(value)}] = strconv.Itoa(mark)
		elements[nftables.Element{Set: "task_tags", Key: fmt.Sprintf("%s . %d", address, mark)}] = ""
	}
	tag := computeTaskTag(taskID)
	addField("ttl_marks", tag.ttl, ttlMarkOffset+tag.ttl)
	addField("id_marks", tag.identification, tag.identification)
	addField("id_marks", tag.identification&datagramIDMask, tag.identification&datagramIDMask)
}
