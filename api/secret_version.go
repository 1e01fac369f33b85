package api

// IsReadable reports whether the managers have shares of the version, without which no new task can use it.
func (v *SecretVersionInfo) IsReadable() bool {
	return len(v.GetManagerSetHashes()) > 0 && !v.HasVoidShares
}
