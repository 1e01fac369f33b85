package query

import (
	"time"

	"github.com/quorate/quorate/internal/async/fairshare"
)

const (
	// A read that waits for a change pauses between evaluations for changeCheckFactor times what the last one took.
	changeCheckFactor = 20
	// maxCommitAge is how long after its last commit a manager serves fresh reads. An idle cluster commits every 250 ms.
	maxCommitAge = 3 * time.Second
	// pinDuration is how long a state stays available after a page that has a successor.
	pinDuration = 10 * time.Second

	// maxConcurrentQueries leaves processors to consensus while large pages are built.
	maxConcurrentQueries = 2

	// backupChunkBytes is the size of one BackupReply.
	backupChunkBytes = 1 << 20
	// maxKeyBackups is the number of one key's backups that proceed without displacing each other.
	maxKeyBackups = 8
	// backupDuration is how long the file of a backup outlives the last request for it.
	backupDuration = time.Minute
)

// The shares of each key.
var (
	// responseByteLimits applies to pages of the state, to pages of the archive and to backups, each by themselves.
	responseByteLimits = fairshare.RateLimits{TotalPerSecond: 128 << 20, KeyPerSecond: 64 << 20, KeyBurst: 16 << 20}
	commitCheckLimits  = fairshare.RateLimits{TotalPerSecond: 2000, KeyBurst: 100}
	// A key that is alone may pin 64 states, and 1,024 of the much smaller states that serve only the archive.
	statePinLimits   = fairshare.QuotaLimits{Total: 128, KeyReserve: 2}
	historyPinLimits = fairshare.QuotaLimits{Total: 2048, KeyReserve: 8}
)
