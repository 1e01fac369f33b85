package link

import "time"

const (
	// ProtocolVersion is the version of the stream protocols that this release speaks.
	ProtocolVersion = 1

	// dialTimeout bounds the TCP connection and the TLS handshake.
	dialTimeout = 5 * time.Second
	// pathDelay is how long a worker waits for the handshake on one path before it also dials the next. After fallbackPathDelays of
	// those it dials the manager itself. With the 3.5 s in which it detects a silent concentrator, that is within the heartbeat timeout.
	pathDelay          = time.Second
	fallbackPathDelays = 2
	// congestedSearchDelay postpones that search while Config.HasLateReplies holds, until the path's last reply supports no lease any more.
	congestedSearchDelay = 2500 * time.Millisecond
	// startPathDelay replaces pathDelay in a starting fleet. It is the longest wait in a concentrator's queue.
	startPathDelay = 3 * time.Second
	// maxFallbackBackoff bounds the time between a worker's attempts on a fallback path. A manager that starts without its
	// concentrators waits that long for a worker before the heartbeat timeout begins.
	maxFallbackBackoff = MaxTrunkOutage
	// greetingTimeout bounds the wait for Hello and for Welcome.
	greetingTimeout = 5 * time.Second
	// minBackoff and maxBackoff bound the delay before a reconnection. A stream that lasts maxBackoff resets it.
	minBackoff = 25 * time.Millisecond
	maxBackoff = time.Second
	// maxOverloadBackoff replaces maxBackoff after a dropped handshake. It leaves time for a dial within the heartbeat timeout.
	maxOverloadBackoff = 6 * time.Second
	// These bound that delay until a worker's first stream. At the upper one, 100,000 workers make about 3,000 dials a second.
	minFirstDialBackoff = 4 * time.Second
	maxFirstDialBackoff = 40 * time.Second
	// maxTimeoutBackoff replaces the upper one if the server may be frozen or unreachable. With concentrators, maxOverloadBackoff does.
	maxTimeoutBackoff = 10 * time.Second
	// epochEndTimeout is how long a dialer that knows of a reconfiguration waits for a survivor's streampb.EpochEnd
	// before it redials.
	epochEndTimeout = 250 * time.Millisecond
	// Workers that have kept three connections spread their handshakes with the new manager over this range.
	minNewManagerDialDelay = 500 * time.Millisecond
	maxNewManagerDialDelay = 2 * time.Second
	// maxReboundLifetime bounds the use of an earlier epoch's TLS traffic keys.
	maxReboundLifetime = 2 * time.Minute
	// maxReconfigurationBytes is the largest encoded api.Reconfiguration. One with short names and addresses has about
	// 900 bytes.
	maxReconfigurationBytes = 8 << 10
	// decodeTimePerByte covers decryption and copies, and decodeTimePerField the allocation of a submessage.
	decodeTimePerByte  = time.Nanosecond
	decodeTimePerField = 100 * time.Nanosecond
	// maxRemoteTextBytes is how much of a peer's text QuoteRemoteText keeps.
	maxRemoteTextBytes = 256
)

// maxHelloReconfigurationBytes keeps Hello within the 4 KiB of a first message.
const maxHelloReconfigurationBytes = 3 << 10

// Forwarded connections.
const (
	// forwardDelay is how long a manager must be unreachable before each attempt through a forwarder. A fleet that merely
	// reconnects thus makes none.
	forwardDelay = 4 * time.Second
	// directProbeInterval bounds the time between the attempts to replace a forwarded connection by a direct one.
	directProbeInterval = 6 * time.Second
	// These bound what a forwarder buffers for one direction of a connection.
	maxForwardChunkBytes = 16 << 10
	forwardWindowChunks  = 8
	// forwardCloseTimeout bounds the delivery of the buffered chunks after the end of their stream.
	forwardCloseTimeout = time.Second
)

// Concentrators.
const (
	// MaxConcentrators is the number of concentrators of one manager, and MaxAddressBytes the length of an address.
	MaxConcentrators = 16
	MaxAddressBytes  = 255
	// MaxTrunkOutage is how long a concentrator keeps the workers' connections without a trunk. It covers a restart of the manager,
	// and is well below the time for which that reports that it is degraded.
	MaxTrunkOutage = 20 * time.Second
	// A manager can name any address, so after MaxConcentrators failed dials a worker makes one in failedDialInterval.
	failedDialInterval = 5 * time.Second
	// A worker probes a concentrator after at least half of these times, which spreads the fleet over those that have returned.
	// On a connection to a manager that has concentrators, the time is half of its age, between the first two.
	minFallbackLifetime     = 4 * time.Second
	maxFallbackLifetime     = 2 * time.Minute
	maxConcentratedLifetime = time.Hour
)
