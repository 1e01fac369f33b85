package store

import (
	"slices"

	"github.com/quorate/quorate/internal/wire/directory"
)

// An update of a service's endpoints mostly waits for memory, and nothing reads them before the service is published. The
// executing thread therefore only lists the writes, and the end of the block applies them on several processors.

// publicationCostUs is the estimated time of preparePublication. It affects no result.
const publicationCostUs = 12

// pendingEndpoint is an immutable list of writes to a service's only attachment set, newest first.
type pendingEndpoint struct {
	key      string
	value    []byte
	previous *pendingEndpoint
}

// setEndpoint is serviceEndpoints.setEndpoint, which it defers if that writes the only set.
func (p *publication) setEndpoint(attachments []directory.Selection, key string, value []byte) (writeCount int) {
	if len(p.endpoints) == 1 && slices.Equal(p.endpoints[0].attachments, attachments) {
		p.pending = &pendingEndpoint{key, value, p.pending}
		return 1
	}
	p.applyPendingEndpoints()
	return p.endpoints.setEndpoint(attachments, key, value)
}

func (p *publication) applyPendingEndpoints() {
	if p.pending == nil {
		return
	}
	var writes []*pendingEndpoint
	for write := p.pending; write != nil; write = write.previous {
		writes = append(writes, write)
	}
	set := p.endpoints[0]
	for _, write := range slices.Backward(writes) {
		set.endpoints.setEndpoint(write.key, write.value)
		if set.endpoints.countEndpoints() == 0 {
			set.endpoints = endpointGroups{}
		}
	}
	if p.pending, p.endpoints = nil, nil; set.endpoints.countEndpoints() > 0 {
		p.endpoints = serviceEndpoints{set}
	}
}

// preparePublications completes and hashes the endpoints that the block has changed, and sets publication.prepared.
func (st *Store) preparePublications() {
	var changed []*Service
	for _, index := range st.Block.dirtyServices {
		if s := st.EditService(index); s.publication.hasChanged {
			changed = append(changed, s)
		}
	}
	prefetchChunk := func(start, end int) { prefetchPublications(changed[start:end]) }
	runInChunks(len(changed), publicationCostUs, prefetchChunk, func(index int) {
		p := &changed[index].publication
		p.prepared = new(st.preparePublication(changed[index]))
		// The hashes of several sets decide whether they merge, which must follow the publication.
		if len(p.endpoints) == 1 {
			p.endpoints.Seal(st.Block.Height)
		}
	})
}

// preparePublication completes the endpoints of s, and returns its entries in the directory. It writes only to s.
func (st *Store) preparePublication(s *Service) []directoryEntry {
	s.publication.applyPendingEndpoints()
	s.publication.endpoints.regroupEndpoints(!st.IsBelowLevel4())
	return st.getRules().listDirectoryEntries(s)
}
