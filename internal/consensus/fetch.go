package consensus

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// fetcher tracks the blocks that are needed and not held, and decides whom to ask for each.
type fetcher struct {
	self    int
	fetches map[certificate.Hash]*fetch
	// catchUpSourceCount is the number of peers that claim to have committed more, and can be asked for catch-up.
	catchUpSourceCount int
}

// fetch is a block that is needed and not held.
type fetch struct {
	reference
	// attesters and hasFetchedDescendant are renewed by each search for a block to execute.
	attesters            attesterSet
	hasFetchedDescendant bool
	// requested have been asked for the block in this attempt.
	requested             PeerSet
	neededAt, requestedAt time.Time
	attemptCount          int
}

func (f *fetcher) unmarkAll() {
	for _, missing := range f.fetches {
		missing.attesters, missing.hasFetchedDescendant = 0, false
	}
}

func (f *fetcher) dropUnmarked() {
	maps.DeleteFunc(f.fetches, func(_ certificate.Hash, missing *fetch) bool { return missing.attesters == 0 })
}

// needBlock notes that attesters, which may be empty, assert a block that the manager lacks.
func (f *fetcher) needBlock(now time.Time, target reference, attesters attesterSet, hasFetchedDescendant bool) {
	if attesters == 0 {
		return
	}
	missing := f.fetches[target.hash]
	if missing == nil {
		missing = &fetch{reference: target, neededAt: now}
		f.fetches[target.hash] = missing
	}
	// A faulty child can misstate the position of its parent.
	if attesters.isFinal() || (!missing.attesters.isFinal() && target.Reaches(missing.Position)) {
		missing.reference = target
	}
	missing.attesters |= attesters
	missing.hasFetchedDescendant = missing.hasFetchedDescendant || hasFetchedDescendant
}

// needProposal is needBlock for a target whose own header has given its position.
func (f *fetcher) needProposal(now time.Time, target reference, attesters attesterSet) {
	f.needBlock(now, target, attesters, false)
	if missing := f.fetches[target.hash]; missing != nil {
		missing.reference = target
	}
}

// listSorted returns the fetches by position.
func (f *fetcher) listSorted() []*fetch {
	return slices.SortedFunc(maps.Values(f.fetches), func(first, second *fetch) int {
		if order := first.Compare(second.Position); order != 0 {
			return order
		}
		return bytes.Compare(first.hash[:], second.hash[:])
	})
}

// selectRecipients returns the peers to ask for missing now. Only attesters are asked, so a faulty manager cannot make
// honest ones exchange blocks. The exception is a block that this manager itself knows to be valid.
func (f *fetcher) selectRecipients(missing *fetch, isLarge bool) PeerSet {
	peers := AllManagers &^ SelectPeer(f.self)
	holders := PeerSet(missing.attesters) & peers
	isKnownValid := missing.attesters&^attesterSet(peers) != 0
	if isKnownValid && (holders == 0 || missing.attemptCount > 0) {
		holders = peers
	}
	if !isLarge {
		return holders &^ missing.requested
	}
	// One of any two is honest. The leader comes first: if it has withheld the block, the other sends the only copy.
	leader := peerpb.GetLeader(missing.View)
	selected := missing.requested | holders&SelectPeer(leader)
	for offset := range certificate.ManagerCount {
		if selected.Count() < certificate.Witnesses {
			selected |= holders & SelectPeer((leader+1+missing.attemptCount+offset)%certificate.ManagerCount)
		}
	}
	return selected &^ missing.requested
}

// needProposedBlocks fetches the missing blocks of the current view in parallel, before it is their turn for a vote.
func (c *Core) needProposedBlocks() {
	current := c.findRound(c.view)
	if current == nil {
		return
	}
	for _, proposed := range current.slots {
		if proposed.Height <= c.root.Height+WindowBlocks && c.blocks[proposed.hash] == nil {
			c.fetcher.needProposal(c.now, proposed.reference, c.pending.filterSolvent(proposed.attesters))
		}
	}
}

// requestBlocks asks for the blocks that selectBlock has missed.
func (c *Core) requestBlocks() {
	if len(c.fetcher.fetches) == 0 {
		return
	}
	// A leader's blocks are in transit one after the other, so each also waits for the bytes before it in its view.
	var view, byteCount uint64
	for _, missing := range c.fetcher.listSorted() {
		if missing.View != view {
			view, byteCount = missing.View, 0
		}
		header := c.findHeader(missing.reference)
		if header != nil {
			byteCount += header.PayloadSize
		}
		transferTime := time.Duration(byteCount) * fetchDelayPerByte
		delay := fetchDelay
		if c.expectsBlocksOf(missing.View) {
			delay += min(transferTime, maxServeInterval)
		}
		if c.isDue(missing.neededAt.Add(delay)) {
			c.requestBlock(missing, header, transferTime)
		}
	}
}

// SetCatchUpSourceCount tells the Core how many peers claim a higher commit, and provide final blocks through ReceiveFinal.
func (c *Core) SetCatchUpSourceCount(count int) { c.fetcher.catchUpSourceCount = count }

// leavesFinalBlocksToCatchUp reports whether missing must bring no final block of unknown size, and none again.
// Several peers would each send up to maxFetchedPayloadBytes that catch-up fetches too. One of two sources is honest, and
// a single one delays the request only until the claims of the others can have arrived.
func (c *Core) leavesFinalBlocksToCatchUp(missing *fetch) bool {
	count := c.fetcher.catchUpSourceCount
	return count >= certificate.Witnesses || count > 0 && !c.isDue(missing.neededAt.Add(catchUpGrace))
}

// expectsBlocksOf reports whether the leader of view is still trusted to deliver. Otherwise it could stall the next view
// by naming a large block that it withholds.
func (c *Core) expectsBlocksOf(view uint64) bool {
	current := c.findRound(view)
	if view < c.view || current == nil {
		return view >= c.view
	}
	hasComplained := c.self >= 0 && current.complaints[c.self] != nil
	return !hasComplained && !current.hasEnoughComplaints() && len(current.formedLocks) == 0
}

// findHeader returns the header of target if it fills a slot, or nil. The parent of a first block may be one lower than
// its reference.
func (c *Core) findHeader(target reference) *certificate.Header {
	current := c.findRound(target.View)
	if current == nil {
		return nil
	}
	for _, height := range [...]uint64{target.Height, target.Height - 1} {
		if proposed := current.findSlot(height); proposed != nil && proposed.hash == target.hash {
			return &proposed.header
		}
	}
	return nil
}

// requestBlock asks the attesters that it has not asked yet, and all again after a timeout. header may be nil.
func (c *Core) requestBlock(missing *fetch, header *certificate.Header, transferTime time.Duration) {
	isCatchingUp := c.leavesFinalBlocksToCatchUp(missing)
	if isCatchingUp && c.highestCommit.Reaches(missing.Position) && (header == nil || missing.requested != 0) {
		return
	}
	timeout := min((minServeInterval+transferTime)<<min(missing.attemptCount, 4), maxServeInterval/2)
	if missing.requestedAt.IsZero() {
		missing.requestedAt = c.now
	}
	if c.isDue(missing.requestedAt.Add(timeout)) {
		missing.requested, missing.requestedAt = 0, c.now
		missing.attemptCount++
		c.scheduleWake(c.now.Add(timeout))
	}
	isLarge := header != nil && header.PayloadSize > maxParallelFetchBytes
	recipients := c.fetcher.selectRecipients(missing, isLarge)
	if recipients == 0 {
		return
	}
	missing.requested |= recipients
	blockCount := min(c.countAncestorsToRequest(missing, header)+1, maxFetchedBlocks)
	if isCatchingUp {
		blockCount = min(blockCount, max(missing.Height, c.highestCommit.Height+1)-c.highestCommit.Height)
	}
	c.sendMessage(recipients, &peerpb.PeerMessage{BlockRequest: missing.hash[:], RequestedBlockCount: uint32(blockCount)})
}

// countAncestorsToRequest guesses how many ancestors of missing the manager lacks. A faulty leader can make the guess
// too low, but only once for each chain: the next request asks for all of it.
func (c *Core) countAncestorsToRequest(missing *fetch, header *certificate.Header) uint64 {
	var parent *block
	if header != nil {
		parent = c.blocks[header.ParentHash]
		parentFetch := c.fetcher.fetches[header.ParentHash]
		isParentRequested := parentFetch != nil && missing.attesters&^commitAttester&^parentFetch.attesters == 0
		if parent.isValid() || isParentRequested {
			return 0
		}
	}
	if missing.hasFetchedDescendant {
		// The heights repeat in the views after the end of an epoch.
		return max(missing.Height, c.root.Height) - c.root.Height + max(missing.View, c.root.View) - c.root.View
	}
	if parent != nil {
		return 0
	}
	highest := c.root.Height
	for _, held := range c.blocks {
		if held.isValid() && held.Height < missing.Height && held.View <= missing.View {
			highest = max(highest, held.Height)
		}
	}
	return max(missing.Height, highest+1) - highest - 1
}
