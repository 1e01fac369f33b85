package corebench

import (
	"time"

	"github.com/quorate/quorate/internal/wire/validity"
)

const (
	// payloadBytes is the size of one payload: its origin, its sequence number at that origin, and random bytes.
	payloadBytes = 200
	// maxClients lets one block hold all outstanding payloads.
	maxClients = validity.MaxPayloadBytes / payloadBytes
	// maxBatchPayloads is the number of payloads in one gossip message.
	maxBatchPayloads = 256
	// maxRate limits the open loop, which sends each payload in a gossip message of its own.
	maxRate = 40_000
	// overheadTimeout limits the time that a run takes besides its duration.
	overheadTimeout = time.Minute
	// pollInterval is the time between checks of a replica's readiness and progress.
	pollInterval = 5 * time.Millisecond
)
