package compose

const (
	// MaxFileBytes is the largest stack file.
	MaxFileBytes = 2 << 20
	// maxServices is the largest number of services, and of secrets, in a stack. A deploy is one command.
	maxServices = 1024
	// maxNamedServices is how many services a notice names for one key.
	maxNamedServices = 3
)
