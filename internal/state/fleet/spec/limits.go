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
)
