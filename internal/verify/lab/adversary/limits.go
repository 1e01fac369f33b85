package adversary

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/validity"
)

// The ranges of a Strategy's fields.
const (
	maxMilliseconds            = 3_600_000
	maxOperatorRank            = 1_000_000
	maxClientCommandsPerSecond = 10_000
	// MaxClientCommandBytes leaves space for the other fields of a command.
	MaxClientCommandBytes = api.MaxCommandBytes - 1024
	// MaxPaddingStatusUpdates status updates of PaddingStatusUpdateBytes nearly fill a report.
	MaxPaddingStatusUpdates  = 4096
	PaddingStatusUpdateBytes = 120
)

// maxClientBacklogBytes is how much a colluding client sends before it waits for receipts.
const maxClientBacklogBytes = validity.MaxPayloadBytes
