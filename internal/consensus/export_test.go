package consensus

import (
	"github.com/quorate/quorate/certificate"
)

// CountHeld returns the number of rounds and blocks that c holds, and the bytes of the payloads that wait for execution.
func (c *Core) CountHeld() (rounds, blocks, pendingBytes int) {
	for _, held := range c.blocks {
		if !held.isValid() {
			pendingBytes += len(held.payload)
		}
	}
	return len(c.rounds), len(c.blocks) + len(c.fetcher.fetches), pendingBytes
}

// ListLockedBlocks returns the hashes of the blocks that have a lock in view, usable or not.
func (c *Core) ListLockedBlocks(view uint64) (hashes []certificate.Hash) {
	for candidate := range c.addRound(view).listLocks {
		hashes = append(hashes, candidate.hash)
	}
	return hashes
}

// ComplainAbout makes the manager complain about view, as the policy may make it do at any time.
func (c *Core) ComplainAbout(view uint64) { c.sendComplaint(c.addRound(view)) }
