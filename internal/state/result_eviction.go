package state

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/quorate/quorate/certificate"
)

// EvictedResult names a result that was deleted before its client acknowledged it.
type EvictedResult struct {
	Session  SessionKey
	Sequence uint64
}

// evictResults deletes the oldest results of the signers that hold more than their share. A client that has exited
// never acknowledges its last results, and without eviction they would use up its key's quota.
func (s *sessionStore) evictResults() (evicted []EvictedResult) {
	if s.totalUsage <= signerEvictionBytes {
		return nil
	}
	fairShare := clusterEvictionBytes / s.usage.Len()
	exceedsShare := func(usage int) bool {
		return usage > signerEvictionBytes || usage > fairShare && s.totalUsage > clusterEvictionBytes
	}
	var signers []string
	for signer, usage := range s.usage.All() {
		if exceedsShare(usage) {
			signers = append(signers, signer)
		}
	}
	s.index.indexRecentResults(&s.results)
	for _, signer := range signers {
		// The index may lack this block's results, and still have those that the block deleted.
		for ageKey, resultKey := range s.index.keysByAge.Ascend(signer) {
			if usage, _ := s.usage.Get(signer); !strings.HasPrefix(ageKey, signer) || !exceedsShare(usage) || len(evicted) == maxEvictedResults {
				break
			}
			if s.results.Has(resultKey) {
				s.deleteResult(resultKey)
				evicted = append(evicted, decodeResultKey([]byte(resultKey)))
			}
		}
	}
	return evicted
}

func decodeResultKey(key []byte) EvictedResult {
	session := SessionKey{
		Signer: certificate.PublicKey(key[signerOffset:]), ID: [SessionIDSize]byte(key[signerEnd:]), ExpiresAtMs: int64(binary.BigEndian.Uint64(key)),
	}
	return EvictedResult{Session: session, Sequence: binary.BigEndian.Uint64(key[sessionKeySize:])}
}

// CheckSessionLimit returns an error that names the limit if signer's new sessions have to wait.
func (s *State) CheckSessionLimit(signer certificate.PublicKey) error {
	if !s.sessions.exceedsUsage(signer, signerLimitBytes, clusterLimitBytes) {
		return nil
	}
	return fmt.Errorf("the open sessions of this key exceed the limit of %d MiB per key or %d MiB per cluster: "+
		"wait until they expire, or use another key", signerLimitBytes>>20, clusterLimitBytes>>20)
}
