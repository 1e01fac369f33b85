package store

import (
	"slices"
	"strings"

	"github.com/quorate/quorate/internal/state/parallel"
	"github.com/quorate/quorate/internal/wire/directory"
)

// Estimates by which the work on the directory is divided among processors. They affect no result.
const (
	endpointsSealCostUs = 3
	scopeUpdateCostUs   = 6
	// directoryJobItemCount is the number of services in one job.
	directoryJobItemCount = 16
)

// directoryUpdate collects what the end of a block writes to the directory, which in a fleet with networks would be half of
// the executing thread's work. Each service's endpoints and each scope are independent of the others, so jobs update them.
type directoryUpdate struct {
	// unsealed holds the endpoints of services, whose tries have no node in common.
	unsealed []serviceEndpoints
	// scopes is in the order of the first write to each, and scopeIndexes has their positions by name.
	scopes       []scopeWrites
	scopeIndexes map[string]int
}

// scopeWrites holds the writes to one scope, in their order.
type scopeWrites struct {
	scope  string
	writes []nameWrite
}

// nameWrite sets the leaf with serviceKey under name.
type nameWrite struct {
	name, serviceKey string
	value            []byte
	endpoints        *directory.Node
}

func (w *nameWrite) applyTo(names *directory.Node) *directory.Node {
	edit := names.BeginEdit(w.name)
	edit.Nested = edit.Nested.Set(w.serviceKey, w.value, w.endpoints)
	return names.ApplyEdit(edit)
}

func (u *directoryUpdate) addWrite(scope string, write nameWrite) {
	index, found := u.scopeIndexes[scope]
	if !found {
		if u.scopeIndexes == nil {
			u.scopeIndexes = map[string]int{}
		}
		index, u.scopes = len(u.scopes), append(u.scopes, scopeWrites{scope: scope})
		u.scopeIndexes[scope] = index
	}
	u.scopes[index].writes = append(u.scopes[index].writes, write)
}

// sealEndpoints is serviceEndpoints.Seal, which it leaves to apply unless that may merge sets.
func (u *directoryUpdate) sealEndpoints(endpoints *serviceEndpoints, height uint64) {
	if len(*endpoints) != 1 {
		endpoints.Seal(height)
	} else if !(*endpoints)[0].endpoints.isSealed() {
		u.unsealed = append(u.unsealed, *endpoints)
	}
}

func (u *directoryUpdate) estimateCostUs() int {
	return len(u.unsealed)*endpointsSealCostUs + len(u.scopes)*scopeUpdateCostUs
}

// apply returns root with the writes, sealed in the block at height.
func (u *directoryUpdate) apply(root *directory.Node, height uint64) *directory.Node {
	// Several scopes may refer to the endpoints of one service, so all endpoints are sealed first.
	runInChunks(len(u.unsealed), endpointsSealCostUs, nil, func(index int) { u.unsealed[index].Seal(height) })
	if len(u.scopes) == 0 {
		root.Seal(height)
		return root
	}
	keys := make([]string, len(u.scopes))
	for index, scope := range u.scopes {
		keys[index] = scope.scope
	}
	root = editParts(root, keys, height, nestedEditor{
		estimateCostUs: func(index int) int { return scopeUpdateCostUs * len(u.scopes[index].writes) },
		prefetchPart:   func(part *directory.Part) { prefetchScopeWrites(part, u.scopes) },
		editNested: func(index int, names *directory.Node) *directory.Node {
			return applyNameWrites(names, u.scopes[index].writes, height)
		},
	})
	root.Seal(height)
	return root
}

// applyNameWrites returns the trie names with writes, which it reorders. A network may have thousands of services, whose
// names are independent of each other too.
func applyNameWrites(names *directory.Node, writes []nameWrite, height uint64) *directory.Node {
	if len(writes) <= maxPrefetchedWrites {
		for _, write := range writes {
			names = write.applyTo(names)
		}
		return names
	}
	slices.SortStableFunc(writes, func(left, right nameWrite) int { return strings.Compare(left.name, right.name) })
	// The writes to keys[index] begin at starts[index].
	keys, starts := make([]string, 0, len(writes)), make([]int, 0, len(writes)+1)
	for index, write := range writes {
		if index == 0 || write.name != writes[index-1].name {
			keys, starts = append(keys, write.name), append(starts, index)
		}
	}
	starts = append(starts, len(writes))
	return editParts(names, keys, height, nestedEditor{
		estimateCostUs: func(index int) int { return scopeUpdateCostUs * (starts[index+1] - starts[index]) },
		prefetchPart:   prefetchNameWrites,
		editNested: func(index int, leaves *directory.Node) *directory.Node {
			for _, write := range writes[starts[index]:starts[index+1]] {
				leaves = leaves.Set(write.serviceKey, write.value, write.endpoints)
			}
			return leaves
		},
	})
}

// nestedEditor edits the tries under the keys of editParts, which it identifies by their indexes.
type nestedEditor struct {
	estimateCostUs func(index int) int
	prefetchPart   func(part *directory.Part)
	editNested     func(index int, nested *directory.Node) *directory.Node
}

// editParts returns trie with the results of editor under the distinct keys. Each job reads, copies and hashes one subtree,
// so its nodes stay in one processor's cache. The branches above those are not sealed.
func editParts(trie *directory.Node, keys []string, height uint64, editor nestedEditor) *directory.Node {
	var jobs parallel.Group
	defer jobs.Cancel()
	parts := trie.Partition(keys, PrefetchBatchSize)
	for index := range parts {
		part, costUs := &parts[index], 0
		for _, keyIndex := range part.KeyIndexes {
			costUs += editor.estimateCostUs(keyIndex)
		}
		jobs.Add(costUs, func() {
			if len(part.KeyIndexes) <= PrefetchBatchSize {
				editor.prefetchPart(part)
			}
			edits := make([]directory.NestedEdit, len(part.KeyIndexes))
			for position, keyIndex := range part.KeyIndexes {
				edits[position] = part.BeginEdit(keyIndex, keys[keyIndex])
				edits[position].Nested = editor.editNested(keyIndex, edits[position].Nested)
			}
			part.ApplyEdits(edits, height)
		})
	}
	jobs.Wait()
	return trie.JoinParts(parts)
}

// runInChunks calls run for each index below itemCount, on several processors if that pays, and waits for the calls.
// prefetchChunk, unless it is nil, precedes the calls of each job.
func runInChunks(itemCount, itemCostUs int, prefetchChunk func(start, end int), run func(index int)) {
	var jobs parallel.Group
	for start := 0; start < itemCount; start += directoryJobItemCount {
		end := min(start+directoryJobItemCount, itemCount)
		jobs.Add((end-start)*itemCostUs, func() {
			if prefetchChunk != nil {
				prefetchChunk(start, end)
			}
			for index := start; index < end; index++ {
				run(index)
			}
		})
	}
	jobs.Wait()
}

// loadedEndpoint is an endpoint that has been read from a snapshot, and that its service does not have yet.
type loadedEndpoint struct {
	attachments []directory.Selection
	key         string
	value       []byte
}

// addLoadedEndpoint defers an endpoint of s to loadDirectory. A snapshot lists tasks by worker, and in that order each
// insertion would miss the caches.
func (st *Store) addLoadedEndpoint(s *Service, endpoint loadedEndpoint) {
	index, byService := int(s.GetIndex()), &st.Block.loadedEndpoints
	if index >= len(*byService) {
		*byService = slices.Grow(*byService, index+1)[:index+1]
	}
	(*byService)[index] = append((*byService)[index], endpoint)
}

// loadDirectory publishes the endpoints and the routes of a snapshot.
func (st *Store) loadDirectory() {
	const serviceCostUs = 10
	runInChunks(len(st.Block.loadedEndpoints), serviceCostUs, nil, func(index int) {
		for _, endpoint := range st.Block.loadedEndpoints[index] {
			st.Services.Get(uint32(index)).publication.endpoints.setEndpoint(endpoint.attachments, endpoint.key, endpoint.value)
		}
	})
	st.publishAllRoutes()
}
