package node

import (
	"slices"

	"github.com/samber/lo"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// A manager without data accepts a snapshot from a single peer only if its own journal has the manifest. Managers can
// skip any snapshot, so their newest ones need not match. Pings therefore list both kinds of heights, and each manager
// retains its half of the newest match: the file for a peer's manifest, and the manifest for a peer's file.

// receiveSnapshotHeights records the unverified heights in the ping of peer.
func (n *Node) receiveSnapshotHeights(peer int, ping *peerpb.Ping) {
	if len(ping.ManifestHeights) > maxListedHeights || len(ping.SnapshotHeights) > maxListedHeights {
		return
	}
	state := &n.peers[peer]
	state.manifestHeights = append(state.manifestHeights[:0], ping.ManifestHeights...)
	if height := findHighestCommonHeight(n.journal.manifestHeights, ping.SnapshotHeights); height != 0 {
		n.journal.pinnedHeights[peer] = height
	}
}

// findHighestCommonHeight returns 0 if first and second are disjoint.
func findHighestCommonHeight(first, second []uint64) uint64 {
	return lo.Max(lo.Intersect(first, second))
}

// listAttestedHeights returns the heights from which two peers could recover with the data of this manager alone. One
// of them is honest, and is then the second attester for the others. So the peer with the oldest match retains nothing.
func (n *Node) listAttestedHeights() []uint64 {
	storedHeights := n.snapshots.listHeights()
	heights := selectTwoHighest(func(peer int) uint64 { return findHighestCommonHeight(storedHeights, n.peers[peer].manifestHeights) })
	if heights[0] == 0 {
		// A peer without a match needs the whole log. One that has sent no ping yet may match the oldest snapshot.
		heights = append(heights, lo.Min(storedHeights))
	}
	// A manager that has missed all those snapshots needs a signed one.
	return append(heights, lo.Compact(selectTwoHighest(n.getSignedHeight))...)
}

// selectTwoHighest returns the highest two of the peers' heights, in ascending order.
func selectTwoHighest(getHeight func(peer int) uint64) []uint64 {
	heights := lo.Times(certificate.ManagerCount, getHeight)
	slices.Sort(heights)
	return heights[len(heights)-certificate.Witnesses:]
}

// listOfferedSnapshots returns at most maxOffers stored snapshots: those at the attested heights, and the newest others.
func (n *Node) listOfferedSnapshots() []*snapshotInfo {
	excessCount, attestedHeights := len(n.snapshots.stored)-maxOffers, n.listAttestedHeights()
	var offered []*snapshotInfo
	for _, info := range n.snapshots.stored {
		if excessCount > 0 && !slices.Contains(attestedHeights, info.checkpoint.Height) {
			excessCount--
		} else {
			offered = append(offered, info)
		}
	}
	return offered
}
