package workerpb

const (
	// SwarmViewBatchBytes is the size from which a SwarmViewResponse gets no further part.
	SwarmViewBatchBytes = 128 << 10
	// MaxSwarmViewPartIndexes is the largest number of parts in a SwarmViewRequest.
	MaxSwarmViewPartIndexes = 4096
)
