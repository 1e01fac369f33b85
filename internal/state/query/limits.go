package query

// Limits of the work and the size of one response.
const (
	// maxFailureSearchSlots is the number of unready slots that a query searches for a failure. Delayed ones come early.
	maxFailureSearchSlots = 256

	maxPageItems = 5000
	maxPageBytes = 4 << 20
)
