package manager

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/pool"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/validity"
)

// getBulkBudget returns how many bytes of bulk commands a child of head may start to include. The rest of the window stays
// free for other commands, which therefore never wait for a commit.
func (m *Manager) getBulkBudget(head *blockState) int {
	return pool.BulkWindowBytes - int(head.largeBytes-m.committedLargeBytes.Load())
}

func measureLargeCommands(commands []*state.Command) (byteCount int64) {
	for _, command := range commands {
		if pool.IsLarge(command.Signed) {
			byteCount += int64(len(command.Signed.Command))
		}
	}
	return byteCount
}

// describeUsage returns whether a block of payloadBytes with commands is full, and whether it is so without its large commands
// and with only the first command of each signer.
func describeUsage(parent *state.State, commands []*state.Command, payloadBytes int) pool.BlockUsage {
	if !isBlockFull(parent, commands, payloadBytes) {
		return pool.BlockUsage{}
	}
	signers := map[certificate.PublicKey]bool{}
	var firstCommands []*state.Command
	for _, command := range commands {
		if signers[command.Signer] || pool.IsLarge(command.Signed) {
			payloadBytes -= command.Signed.SizeVT()
		} else {
			firstCommands = append(firstCommands, command)
		}
		signers[command.Signer] = true
	}
	return pool.BlockUsage{IsFull: true, IsFullOfSmallCommands: isBlockFull(parent, firstCommands, payloadBytes)}
}

// isBlockFull reports whether another command may not fit a block of payloadBytes with commands.
func isBlockFull(parent *state.State, commands []*state.Command, payloadBytes int) bool {
	fieldCount := 0
	for _, command := range commands {
		fieldCount += parent.CountFields(command)
	}
	return len(commands) == validity.MaxPayloadCommands || fieldCount > validity.MaxPayloadFields-api.MaxMessageFields ||
		payloadBytes > validity.MaxPayloadBytes-api.MaxCommandBytes
}
