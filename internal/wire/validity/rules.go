// Package validity holds the limits that decide whether a block is valid, or may get a vote.
//
// Managers with different values disagree about a block, which splits or stops the cluster. A test therefore pins every
// value, and a change needs a feature level. The limits.go files of other packages hold only what each manager may tune
// alone. The byte budget of a key is part of the state machine, whose golden hashes pin it.
package validity

import "github.com/quorate/quorate/api"

// A payload.
const (
	// MaxPayloadBytes is the size of the largest payload, and MaxPayloadCommands its highest number of commands.
	MaxPayloadBytes    = 6 << 20
	MaxPayloadCommands = 4096
	// MaxPayloadFields is the highest number of fields in all its commands together.
	MaxPayloadFields = 2 * api.MaxMessageFields
	// MaxSignerCommandsPerBlock bounds the execution time that one signer can add to another's block.
	MaxSignerCommandsPerBlock = 256
	// MaxTimestampCommands is the highest number of commands that one timestamp names.
	MaxTimestampCommands = 64
)

// A report.
const (
	// MaxReportBytes is the size of the largest signed report.
	MaxReportBytes = 512 << 10
	// MaxReportStatusUpdates bounds its execution time, and MaxReportFields admits that many with all their fields.
	MaxReportStatusUpdates = 4096
	MaxReportFields        = 1 << 15
	// MaxReportWorkers bounds each of its lists of workers.
	MaxReportWorkers = 16384
)

// The chain.
const (
	// WindowBlocks and WindowBytes are how far past its committed block a manager executes blocks that are not final.
	WindowBlocks = 128
	WindowBytes  = 16 << 20
	// MaxEarlySkips is how many views past its current one a manager may close. The floor of a rejoin relies on it.
	MaxEarlySkips = 3
)
