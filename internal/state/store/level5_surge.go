package store

// measureLevel5Surge returns the number of second tasks with which s counts below feature level 6. It infers the existing ones from
// the number of tasks, and so misses one beside each slot that has none.
func measureLevel5Surge(s *Service) uint32 {
	secondTaskCount := int(s.Tasks.assigned-s.Tasks.held-s.Tasks.Lost) - s.Slots.Len() - int(s.MovingCount)
	return max(s.Config.footprint.maxSurge, uint32(max(secondTaskCount, 0)))
}
