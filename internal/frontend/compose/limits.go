package compose

const (
	// maxListedProblems bounds the lines of one error.
	maxListedProblems = 100
	// maxResetKeys bounds the work that aliases of tagged values can cause.
	maxResetKeys = 1 << 20
	// maxNestedVariables bounds the variables in one default, each level of which scans its text again.
	maxNestedVariables = 64
	// MaxFileBytes is the largest stack file or environment file.
	MaxFileBytes = 2 << 20
	// maxFiles is the largest number of stack files, included ones counted.
	maxFiles = 256
	// maxServices is the largest number of services, and of secrets, in a stack. A deploy is one command.
	maxServices = 1024
	// MaxPorts stops the expansion of port ranges. It equals the limit of a spec.
	MaxPorts = 128
	// maxNamedServices is how many services a notice names for one key.
	maxNamedServices = 3
)

// maxConcurrentComparisons is the number of secrets whose values a deploy compares at once.
const maxConcurrentComparisons = 16
