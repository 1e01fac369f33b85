package bootstrap

import "time"

const (
	genesisNonceBytes = 16
	// maxNameBytes is the longest name of a manager or an administrator.
	maxNameBytes = 63
	// maxTextFileBytes is the largest identity, trust or recovery key file. A reconfiguration adds about 1.5 KiB.
	maxTextFileBytes = 16 << 20
	// enrolmentProbeTimeout is how long a repeated join waits for managers to accept the key of the earlier one.
	enrolmentProbeTimeout = 2 * time.Second

	// Loopback ports are drawn below Linux's default ephemeral range, because a development cluster needs them again
	// after the process that reserved them has exited.
	minLoopbackPort   = 12000
	maxLoopbackPort   = 32000
	maxListenAttempts = 100
)
