package store

import (
	"github.com/quorate/quorate/internal/state/prefetch"
	"github.com/quorate/quorate/internal/wire/directory"
)

// A write to a trie misses the cache at each node on its path, and at each sibling. These functions load the paths of a
// job's writes one level at a time, so that the misses overlap. They affect no result.

// maxPrefetchedWrites is the number of writes to one service or scope that are prefetched together with those of others.
const maxPrefetchedWrites = 8

// prefetchSearches advances searches to their ends.
func prefetchSearches(searches []directory.Search) {
	for _, search := range searches {
		prefetch.Object(search.Node)
	}
	for hasAdvanced := true; hasAdvanced; {
		hasAdvanced = false
		for index := range searches {
			if sibling := searches[index].Advance(); sibling != nil {
				prefetch.Object(searches[index].Node)
				prefetch.Object(sibling)
				hasAdvanced = true
			}
		}
	}
	for _, search := range searches {
		if leaf := search.Node; leaf != nil {
			prefetch.String(leaf.Key)
			prefetch.Slice(leaf.Value)
			prefetch.Object(leaf.Nested)
		}
	}
}

// prefetchPublications loads what preparePublication and PublishService read for at most directoryJobItemCount services.
func prefetchPublications(services []*Service) {
	for _, s := range services {
		prefetch.Slice(s.publication.endpoints)
		prefetch.Object(s.publication.entries)
		for r := range s.Config.ListSlotRevisions() {
			prefetch.Object(&r.Template.names)
		}
	}
	searches := make([]directory.Search, 0, directoryJobItemCount*maxPrefetchedWrites)
	for _, s := range services {
		for r := range s.Config.ListSlotRevisions() {
			prefetch.Slice(r.Template.names)
			prefetch.Slice(r.Template.attachments)
		}
		prefetch.Slice(s.publication.getEntries())
		for write, count := s.publication.pending, 0; write != nil && count < maxPrefetchedWrites; write, count = write.previous, count+1 {
			searches = append(searches, s.publication.endpoints[0].endpoints.tries[0].BeginSearch(write.key))
		}
	}
	for _, s := range services {
		for _, entry := range s.publication.getEntries() {
			prefetch.Slice(entry.names)
		}
		for r := range s.Config.ListSlotRevisions() {
			for _, name := range r.Template.names {
				prefetch.String(name.Scope)
				prefetch.String(name.Name)
			}
		}
	}
	prefetchSearches(searches)
}

// prefetchScopeWrites loads what the writes to the scopes of part read. It leaves the names of a scope with many writes to
// prefetchNameWrites.
func prefetchScopeWrites(part *directory.Part, scopes []scopeWrites) {
	scopeSearches := make([]directory.Search, 0, PrefetchBatchSize)
	for _, index := range part.KeyIndexes {
		scopeSearches = append(scopeSearches, part.BeginSearch(index))
	}
	prefetchSearches(scopeSearches)
	searches := make([]directory.Search, 0, 2*PrefetchBatchSize)
	for position, index := range part.KeyIndexes {
		if leaf, writes := scopeSearches[position].Node, scopes[index].writes; leaf != nil && len(writes) <= maxPrefetchedWrites {
			for _, write := range writes {
				searches = append(searches, leaf.Nested.BeginSearch(write.name))
			}
		}
	}
	prefetchNames(searches)
}

// prefetchNameWrites loads what the writes to the names of part read.
func prefetchNameWrites(part *directory.Part) {
	searches := make([]directory.Search, 0, PrefetchBatchSize)
	for _, index := range part.KeyIndexes {
		searches = append(searches, part.BeginSearch(index))
	}
	prefetchNames(searches)
}

func prefetchNames(searches []directory.Search) {
	prefetchSearches(searches)
	// Most names have one leaf.
	for _, search := range searches {
		if search.Node != nil && search.Node.Nested != nil {
			prefetch.String(search.Node.Nested.Key)
		}
	}
}
