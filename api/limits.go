package api

import "time"

// Limits and intervals that both ends of a stream rely on.
const (
	// MaxCommandBytes is the largest encoded Command.
	MaxCommandBytes = 2 << 20
	// MaxMessageBytes is the largest message on any stream.
	MaxMessageBytes = 16 << 20
	// MaxSecretBytes is the largest secret value.
	MaxSecretBytes = 500 << 10
	// MaxUnacknowledgedCommands is the largest Command.Sequence minus Command.AcknowledgedSequence.
	MaxUnacknowledgedCommands = 8192
	// MaxProofAncestors is the most ancestors in the proof of a receipt. A command that committed through a more distant
	// descendant is named in ClientResponse.ExecutedCommands instead, and the client reads its result.
	MaxProofAncestors = 1000
	// MaxSessionLifetime is how far Command.SessionExpiresAtMs may be ahead of cluster time.
	MaxSessionLifetime = time.Hour

	// ChangeWaitTimeout is how long a manager holds a read that waits for a change.
	ChangeWaitTimeout = 5 * time.Second
	// ReadinessInterval is the time between Readiness messages.
	ReadinessInterval = 250 * time.Millisecond
)

// MaxQueryEvents is the most events that one query returns, in all its pages.
const MaxQueryEvents = 24576
