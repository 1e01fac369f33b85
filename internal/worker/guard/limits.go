package guard

const (
	// MaxAssignmentBytes is the largest encoded assignment. It holds 4,096 tasks with the longest service names.
	MaxAssignmentBytes = 1 << 20
	// MaxAssignmentFields admits 4,096 tasks, with room for further fields of each.
	MaxAssignmentFields = 1 << 16
)
