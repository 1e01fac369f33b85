package state

// GetSecretVersionDigest returns the digest of a stored version of a secret, or nil.
func (s *State) GetSecretVersionDigest(name string, version uint64) []byte {
	stored, _ := s.secrets.Get(name)
	if index := findVersionIndex(stored, version); index >= 0 {
		return stored.Versions[index].Digest
	}
	return nil
}
