package consensus

// CountHeld returns the number of rounds and blocks that c holds, and the bytes of the payloads that wait for execution.
func (c *Core) CountHeld() (rounds, blocks, pendingBytes int) {
	for _, count := range c.pendingBytes {
		pendingBytes += count
	}
	return len(c.rounds), len(c.blocks), pendingBytes
}
