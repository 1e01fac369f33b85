package transport

import (
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/streampb"
)

const (
	// maxHandshakeBytes limits what either end reads in a TLS handshake, which takes about 2 KiB. maxCertificateBytes
	// limits the peer's certificate, of about 200 bytes. Parsed, it can be 50 times as large, and the connection keeps it.
	maxHandshakeBytes   = 8 << 10
	maxCertificateBytes = 1 << 10
	// maxFirstMessageBytes limits the first message of an accepted stream, which precedes authorization.
	maxFirstMessageBytes = 4 << 10
	// maxExecMessageBytes limits the messages of an Exec stream, of which a worker dials many at a manager's request.
	maxExecMessageBytes = 64 << 10
	// maxQueuedBytes limits the messages that Send has accepted and the connection has not.
	maxQueuedBytes = 64 << 20
	// maxKeyBytes limits the messages that all accepted streams of one key hold together.
	maxKeyBytes = 256 << 20
	// Clients and workers also share maxSharedBytes, beyond the keyReserveBytes that hold one message of each key.
	// With its decoded copy and the growth of the heap between collections, each byte takes about four.
	maxSharedBytes  = 256 << 20
	keyReserveBytes = api.MaxMessageBytes + 4<<20
	// budgetUnitBytes is the granularity of those limits.
	budgetUnitBytes = 32 << 10
	// The buffer of a message grows by at most bufferGrowthFactor times what has arrived, or minBufferGrowthBytes.
	bufferGrowthFactor   = 7
	minBufferGrowthBytes = 64 << 10
	// In each framePacingInterval, a stream is read for at most maxOverheadFrames consecutive frames that carry no
	// message, and a lane for maxLaneShards.
	framePacingInterval = 100 * time.Millisecond
	maxOverheadFrames   = 16
	maxLaneShards       = 1024
	// maxPooledBufferBytes is the largest buffer that is reused. It fits a block of validity.MaxPayloadBytes.
	maxPooledBufferBytes = 8 << 20
	// minBufferBytes is the capacity of the smallest size class.
	minBufferBytes = 64
	// minFramesBufferBytes is the initial capacity for the whole messages of one write.
	minFramesBufferBytes = 4 << 10
	// maxPendingConnections limits the accepted connections that have not delivered their first message.
	maxPendingConnections = 1024
	// The source addresses share maxWaitingConnections beyond those, or half of the limit on open files.
	maxWaitingConnections = 16384
	// An IPv6 host can use any address of its network of ipv6SourceBits.
	ipv6SourceBits = 64
	// After a start, workers wait for their handshakes without a slot while fewer than maxStartupConnections are open,
	// and reservedFileCount more files can be opened.
	maxStartupConnections = 1 << 16
	reservedFileCount     = 256
	// A read that notices its timeout minStallDuration late waits stallGracePeriod longer.
	minStallDuration = 20 * time.Millisecond
	stallGracePeriod = time.Second
	// acceptRetryDelay follows a temporary failure of Accept, such as too many open files.
	acceptRetryDelay = 50 * time.Millisecond

	// maxDirectWriteBytes is the largest message that Send writes itself, on a socket with a writeBacklog. It fits the
	// reply to a heartbeat. Assignment updates are larger, so the writers of their streams send them in parallel.
	maxDirectWriteBytes = 256
	// A backlog holds at most one chunk of maxWriteChunkBytes, its TLS overhead and the responses to key updates.
	maxWriteChunkBytes = 64 << 10
	maxBacklogBytes    = 2 * maxWriteChunkBytes

	// maxUnfragmentedBytes is the size above which a message that is not urgent is sent in fragments.
	maxUnfragmentedBytes = 16 << 10
	// minFragmentBytes and maxFragmentBytes bound the allowance for one write of fragments.
	minFragmentBytes = 4 << 10
	maxFragmentBytes = 256 << 10
	// targetQueueDelay is how long a queue the fragments of a stream may build in the network.
	targetQueueDelay = 20 * time.Millisecond
	// minWindowBytes is the smallest fragmentWindow. A window that is unused for windowIdleTimeout returns to it.
	minWindowBytes    = 32 << 10
	windowIdleTimeout = time.Second
	// At most 1/unsentDivisor of a large window waits in the socket's buffer.
	unsentDivisor = 8
	// Each poll of a full window waits pollDelayStep longer than the last, up to maxPollDelay.
	pollDelayStep = 500 * time.Microsecond
	maxPollDelay  = 50 * time.Millisecond
)

// Host names.
const (
	// lookupTimeout outlasts the system's resolver with its defaults: two attempts of 5 s at each of three name servers.
	lookupTimeout = 40 * time.Second
	// slowLookupDuration is how long a dial waits for a lookup before it uses the result of an earlier one.
	slowLookupDuration = 500 * time.Millisecond
	// nextAddressDelay is how long a dial waits for one IP address of a name before it also tries the next.
	nextAddressDelay = 300 * time.Millisecond
)

// Lanes.
const (
	// A stream opens laneCount lanes, and uses them once minLaneCount have opened.
	laneCount    = 24
	minLaneCount = maxDataShards + maxParityShards + 1
	// maxShardBytes keeps a shard with its headers, TLS, TCP and IPv6 within a packet of 1,420 bytes, the MTU of common tunnels.
	maxShardBytes   = 1300
	maxDataShards   = 8
	maxParityShards = 3
	// maxPendingGroups bounds the groups that a receiver holds. It divides 2^32.
	maxPendingGroups = 512
	// concentratorReplyTimeout is how long after a keepalive was due a worker looks for another path than a silent concentrator, while it still has its lease.
	concentratorReplyTimeout = time.Second
	// laneIdleTimeout bounds the life of an unused lane.
	laneIdleTimeout = time.Hour
	// maxLaneAnnouncementBurst is how many sets of lanes a peer may announce faster than one for each laneCheckInterval.
	maxLaneAnnouncementBurst = 32
	// maxSyncLaneAnnouncementBurst is the same for each minLanePause on a Sync stream, where the receiver dials them.
	maxSyncLaneAnnouncementBurst = 4
	// syncLaneIdleTimeout is how long after its last fragment a Sync stream keeps its lanes.
	syncLaneIdleTimeout = 5 * time.Second

	// A stream measures its loss every laneCheckInterval. The counts decay with a half-life of about 9 s.
	laneCheckInterval = 100 * time.Millisecond
	lossDecay         = 0.992
	// minLossSampleSegments keeps one lost packet on a new connection from counting as heavyLoss.
	minLossSampleSegments = 100
	// Lanes open at a loss fraction of openLanesLoss, close below closeLanesLoss, and get a third parity shard at heavyLoss.
	openLanesLoss  = 0.0005
	closeLanesLoss = 0.0001
	heavyLoss      = 0.025
	// Below minLaneRoundTrip, TCP repairs a loss quickly enough.
	minLaneRoundTrip = 2 * time.Millisecond
	// A round trip of congestedQueueDelay above the minimum is congestion. Lanes close after maxCongestedLaneDuration of it.
	congestedQueueDelay      = 60 * time.Millisecond
	maxCongestedLaneDuration = 5 * time.Second
	// A stream between managers fails when TCP's backoff exceeds maxRetransmissionTimeout on its connection, or on more
	// lanes than its parity covers.
	maxRetransmissionTimeout = 1500 * time.Millisecond
	backoffCheckInterval     = 250 * time.Millisecond
	// minLanePause and maxLanePause bound the time without parity after congestion, and between attempts to open lanes.
	minLanePause = time.Second
	maxLanePause = 30 * time.Second
)

// limits holds the values that tests reduce.
type limits struct {
	// keepaliveInterval is the time without a write after which a stream sends a keepalive.
	keepaliveInterval time.Duration
	// idleTimeout is how long a read waits for one byte before the peer counts as dead.
	idleTimeout time.Duration
	// workerIdleTimeout replaces idleTimeout at the server of a worker, for which handshakes would only add to an overload.
	workerIdleTimeout time.Duration
	// handshakeTimeout bounds Dial, and the time from accepting a connection to its first message.
	handshakeTimeout time.Duration
	// evictionAge is the age from which a pending connection is closed if a new one needs its slot.
	evictionAge time.Duration
	// closeTimeout bounds the delivery of queued messages after Close.
	closeTimeout time.Duration
	// startupDuration is the time from the start of Serve in which workers wait for their handshakes without a slot.
	startupDuration time.Duration
	// handshakeQueueTimeout bounds the time from a connection's arrival until its handshake's turn. It is below the dialer's
	// timeout of 5 s, or a full queue would hold only connections whose dialers have left.
	handshakeQueueTimeout time.Duration

	workerHandshakeCount  int
	otherHandshakeCount   int
	maxPendingConnections int
	maxQueuedBytes        int
	maxKeyBytes           int64
}

// getSlotTimeout bounds the wait for a slot, and leaves a quarter of handshakeQueueTimeout for the turn.
func (l *limits) getSlotTimeout() time.Duration {
	return l.handshakeQueueTimeout - l.handshakeQueueTimeout/4
}

var defaultLimits = limits{
	// Above streampb.HeartbeatInterval, so that a worker's streams need no keepalives.
	keepaliveInterval:     2500 * time.Millisecond,
	idleTimeout:           6 * time.Second,
	workerIdleTimeout:     streampb.HeartbeatTimeout,
	handshakeTimeout:      10 * time.Second,
	evictionAge:           time.Second,
	closeTimeout:          time.Second,
	startupDuration:       10 * time.Second,
	handshakeQueueTimeout: 4 * time.Second,
	workerHandshakeCount:  countHandshakeTurns(),
	otherHandshakeCount:   countHandshakeTurns(),
	maxPendingConnections: maxPendingConnections,
	maxQueuedBytes:        maxQueuedBytes,
	maxKeyBytes:           maxKeyBytes,
}

// prefetchBytes holds the TLS record of a heartbeat or of a typical status.
const prefetchBytes = 256
