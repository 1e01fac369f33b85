package node

import (
	"cmp"
	"slices"

	"github.com/quorate/quorate/certificate"
)

// heightRange is the heights above start, up to and including end.
type heightRange struct{ start, end uint64 }

// assignRange returns the RangeStart and RangeEnd of the next request for blocks from source.
//
// The peers get different ranges, so that their bandwidths add up and a block crosses the link once. But after
// maxRangesAhead ranges that wait behind a gap, a peer is asked for that gap, whoever else has been. No time is
// measured, so a peer that withholds or trickles its range only loses it to the others.
//
// If no range is free, the request duplicates that of another peer, and is not due before that peer seems to have stalled.
func (n *Node) assignRange(source *syncSource) (start, end uint64, isDue bool) {
	fetchedHeight := n.getFetchedHeight()
	source.rangeStarts = slices.DeleteFunc(source.rangeStarts, func(start uint64) bool { return start <= fetchedHeight })
	free := findFreeRange(fetchedHeight, n.catchUp.getRangeLength(), n.listTakenRanges(source))
	switch {
	case free.start == fetchedHeight:
		return 0, free.end, true
	case free.end <= source.claimedHeight && len(source.rangeStarts) < maxRangesAhead:
		source.rangeStarts = append(source.rangeStarts, free.start)
		return free.start, free.end, true
	case len(source.rangeStarts) < maxRangesAhead && !n.isDuplicateDue(source):
		return 0, 0, false
	case len(n.catchUp.ahead) > 0:
		return 0, n.catchUp.ahead[0].firstHeight - 1, true
	}
	return 0, 0, true
}

// isDuplicateDue reports whether source has been idle for about as long as its own responses take. An honest peer on the same
// link has responded by then. Nothing that another peer sends restarts that wait.
func (n *Node) isDuplicateDue(source *syncSource) bool {
	if source.idleSince.IsZero() {
		source.idleSince = n.now
		// An overdue response is probably still in transit.
		if source.request != nil {
			source.responseTime = max(source.responseTime, n.now.Sub(source.waitingSince))
		}
	}
	delay := min(source.responseTime-cheapResponseTime, syncTimeout)
	if source.responseTime == 0 {
		delay = firstDuplicateDelay
	}
	return n.isDue(source.idleSince.Add(delay))
}

// listTakenRanges returns the ranges that wait behind a gap, or that a peer other than source is being asked for.
func (n *Node) listTakenRanges(source *syncSource) (taken []heightRange) {
	for _, batch := range n.catchUp.ahead {
		taken = append(taken, heightRange{batch.firstHeight - 1, batch.checkpoint.Height})
	}
	for peer := range certificate.ManagerCount {
		other := &n.peers[peer].source
		if other != source && other.request.GetRangeEnd() != 0 {
			taken = append(taken, heightRange{max(other.request.Height, other.request.RangeStart), other.request.RangeEnd})
		}
	}
	return taken
}

// findFreeRange returns the lowest range above height that overlaps none of taken, with at most maxLength heights.
func findFreeRange(height, maxLength uint64, taken []heightRange) heightRange {
	slices.SortFunc(taken, func(first, second heightRange) int { return cmp.Compare(first.start, second.start) })
	for _, next := range taken {
		if next.start > height {
			return heightRange{height, min(height+maxLength, next.start)}
		}
		height = max(height, next.end)
	}
	return heightRange{height, height + maxLength}
}
