package concentrator

import (
	"hash/maphash"
	"slices"
	"sync"

	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// currentScopes tells with one lookup that a worker's copy of a whole scope is current, as most are. The search of the scope in the
// directory would miss the processor's cache at each level.
type currentScopes struct {
	seed  maphash.Seed
	mutex sync.RWMutex
	// hashes has one element for each scope of root, with its digest.
	hashes map[uint64]struct{}
	// root belongs to the caller of setDirectory.
	root *directory.Node
}

func newCurrentScopes() *currentScopes {
	return &currentScopes{seed: maphash.MakeSeed(), hashes: map[uint64]struct{}{}}
}

func (s *currentScopes) hashCopy(scope string, digest []byte) uint64 {
	return 3*maphash.String(s.seed, scope) + maphash.Bytes(s.seed, digest)
}

// setDirectory precedes the use of root for any poll. Its time depends only on the scopes that have changed.
func (s *currentScopes) setDirectory(root *directory.Node) {
	var removed, added []uint64
	appendHash := func(hashes []uint64, leaf *directory.Node) []uint64 {
		if leaf == nil {
			return hashes
		}
		return append(hashes, s.hashCopy(leaf.Key, directory.Selection{Scope: leaf.Key}.ComputeDigest(leaf.Nested)))
	}
	directory.VisitChangedLeaves(s.root, root, func(previousLeaf, leaf *directory.Node) {
		removed, added = appendHash(removed, previousLeaf), appendHash(added, leaf)
	})
	s.root = root
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, hash := range removed {
		delete(s.hashes, hash)
	}
	for _, hash := range added {
		s.hashes[hash] = struct{}{}
	}
}

// deleteCurrentQueries removes from request the queries of whole scopes that need no response.
func (s *currentScopes) deleteCurrentQueries(request *workerpb.DirectoryRequest) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	request.Queries = slices.DeleteFunc(request.Queries, func(query *workerpb.DirectoryQuery) bool {
		_, isCurrent := s.hashes[s.hashCopy(query.Scope, query.Digest)]
		return isCurrent && query.Name == ""
	})
}
