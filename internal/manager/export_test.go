package manager

// GetCommittedHeight returns the height of the state from which m builds assignment updates.
func (m *Manager) GetCommittedHeight() uint64 { return m.states.GetLatest().Checkpoint.Height }
