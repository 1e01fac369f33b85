package audit

import "time"

const (
	// eventRetryDelay is the pause of `events --follow` after a refused read.
	eventRetryDelay = 250 * time.Millisecond
	// exportInterval is the pause between two rounds of `events export --follow`. Each adds a checkpoint of about 2 KiB.
	exportInterval = 10 * time.Second
	// maxClaimRunes bounds the display of text that one manager chose.
	maxClaimRunes = 160
	// maxEvidencePerManager bounds the signature checks that one manager's status can cause.
	maxEvidencePerManager = 64
)
