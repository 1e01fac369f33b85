package api

import "time"

// Limits and intervals that both ends of a stream rely on.
const (
	// MaxCommandBytes is the largest encoded Command.
	MaxCommandBytes = 2 << 20
	// MaxReportBytes is the largest encoded Report.
	MaxReportBytes = 512 << 10
	// MaxReportConditions is the number of worker conditions that count in a Report, and MaxConditionBytes the largest one.
	MaxReportConditions = 16
	MaxConditionBytes   = 320
	// MaxPayloadBytes is the largest encoded Payload.
	MaxPayloadBytes = 6 << 20
	// MaxPayloadCommands is the largest number of commands in a Payload.
	MaxPayloadCommands = 4096
	// MaxPayloadFields is the largest number of fields in all commands of a Payload together.
	MaxPayloadFields = 2 * MaxMessageFields
	// MaxMessageBytes is the largest message on any stream.
	MaxMessageBytes = 16 << 20
	// MaxSecretBytes is the largest secret value.
	MaxSecretBytes = 500 << 10
	// MaxStatusUpdateMessageBytes is the longest TaskStatusUpdate.Message.
	MaxStatusUpdateMessageBytes = 256
	// MaxUnacknowledgedCommands is the largest Command.Sequence minus Command.AcknowledgedSequence.
	MaxUnacknowledgedCommands = 8192
	// MaxProofAncestors is the most ancestors in the proof of a receipt. A command that committed through a more distant
	// descendant is named in ClientResponse.ExecutedCommands instead, and the client reads its result.
	MaxProofAncestors = 1000
	// MaxSessionLifetime is how far Command.SessionExpiresAtMs may be ahead of cluster time.
	MaxSessionLifetime = time.Hour

	// HeartbeatInterval is the time between a worker's heartbeats.
	HeartbeatInterval = 2 * time.Second
	// LeaseDuration is how long after sending a heartbeat a worker may rely on its replies.
	LeaseDuration = 6 * time.Second
	// HeartbeatTimeout is the time without a heartbeat after which a manager reports a worker as silent.
	HeartbeatTimeout = 10 * time.Second
	// ChangeWaitTimeout is how long a manager holds a read that waits for a change.
	ChangeWaitTimeout = 5 * time.Second
	// ReadinessInterval is the time between Readiness messages.
	ReadinessInterval = 250 * time.Millisecond
)

// MaxQueryEvents is the most events that one query returns, in all its pages.
const MaxQueryEvents = 24576
