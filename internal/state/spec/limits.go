package spec

// Limits of one spec.
const (
	// MaxServiceBytes is the largest encoded ServiceSpec.
	MaxServiceBytes = 128 << 10
	// MaxNameLength is the longest name of a service, stack, worker, region or secret.
	MaxNameLength = 128

	maxWorkerBytes      = 8 << 10
	maxLabelCount       = 128
	maxLabelKeyLength   = 256
	maxLabelValueLength = 4096
	maxImageLength      = 512
	maxPathLength       = 4096
	maxAddressLength    = 253
	maxArgumentCount    = 1024
	maxVariableCount    = 1024
	maxSecretCount      = 64
	maxPortCount        = 128
	maxConstraintCount  = 32
	maxSpreadCount      = 4
	maxPortNumber       = 65535

	// maxListLength bounds each list of a ContainerSpec, a task's networks and a network's aliases.
	maxListLength = 64
	// maxPermissionCount bounds the permissions of one grant. It exceeds what one spec can need.
	maxPermissionCount = 512
	// minMemoryLimitBytes is the lowest memory limit that Docker Engine accepts.
	minMemoryLimitBytes = 6 << 20
	// minCPULimitMillis is the kernel's lowest quota, 1 ms, in the engine's period of 100 ms.
	minCPULimitMillis = 10
)

// maxJobDrainTimeoutMs bounds how long the deployer of a job can delay an administrator's drain.
const maxJobDrainTimeoutMs = 24 * 3_600_000
