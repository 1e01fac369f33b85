package guard

const (
	// MaxAssignmentBytes is the largest encoded assignment. It holds 4,096 tasks with the longest service names and 64 copies each,
	// and the orders. Together with 12 MiB of specs, it fits into one message.
	MaxAssignmentBytes = 7 << 19
	// MaxAssignmentFields admits those tasks and orders.
	MaxAssignmentFields = 3 << 16
)
