package manager

// MaxLeaseStaleness is for the external tests.
const MaxLeaseStaleness = maxLeaseStaleness

// GetCommittedHeight returns the height of the state from which m builds assignment updates.
func (m *Manager) GetCommittedHeight() uint64 { return m.history.getLatest().checkpoint.Height }
