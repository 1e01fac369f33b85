package directory

import (
	"bytes"
	"math"
	"sync"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// Responder builds the proofs for the requests of one worker, from one version of the directory.
type Responder struct {
	Root      *Node
	WorkerKey certificate.PublicKey
	// Networks holds those on which the worker has a task. Queries for other networks are ignored.
	Networks map[string]bool
	// FindTaskOwner returns the query of a name that has the task which taskName identifies. See tasks.go.
	FindTaskOwner func(taskName Query) (owner Query, found bool)
}

// outdatedQuery is a query whose content differs from the worker's copy of baseHeight.
type outdatedQuery struct {
	Query
	baseHeight uint64
}

// proofBuffers holds the buffers in which proofs are built, so that a response allocates only its final size.
var proofBuffers = sync.Pool{New: func() any { return new([]byte) }}

// BuildProofs returns the proofs of the selections in request whose copies are not current, up to about maxUpdateBytes.
func (r *Responder) BuildProofs(request *workerpb.DirectoryRequest) []*workerpb.DirectoryProof {
	proofs, _ := r.BuildSmallProofs(request, math.MaxInt)
	return proofs
}

// BuildSmallProofs is BuildProofs, but stops without proofs and reports false as soon as they exceed maxBytes together.
func (r *Responder) BuildSmallProofs(request *workerpb.DirectoryRequest, maxBytes int) (proofs []*workerpb.DirectoryProof, isSmall bool) {
	queries := r.listOutdatedQueries(request)
	if len(queries) == 0 {
		return nil, true
	}
	pooled := proofBuffers.Get().(*[]byte)
	defer proofBuffers.Put(pooled)
	buffer, values := (*pooled)[:0], make([]workerpb.DirectoryProof, len(queries))
	proofs = make([]*workerpb.DirectoryProof, 0, len(queries))
	for index, query := range queries {
		if len(buffer) > maxUpdateBytes {
			break
		}
		start := len(buffer)
		if buffer = query.appendProof(buffer, r.Root, query.baseHeight, min(maxBytes, start+maxProofBytes)); cap(buffer) <= maxUpdateBytes {
			*pooled = buffer
		}
		if len(buffer) > maxBytes {
			return nil, false
		}
		if proof := &values[index]; len(buffer)-start <= maxProofBytes {
			proof.Scope, proof.Name, proof.Nodes = query.Scope, query.Name, bytes.Clone(buffer[start:])
			proofs = append(proofs, proof)
		}
	}
	return proofs, true
}

// HasOutdatedQuery reports whether BuildProofs has anything to prove.
func (r *Responder) HasOutdatedQuery(request *workerpb.DirectoryRequest) bool {
	return len(r.listOutdatedQueries(request)) > 0
}

func (r *Responder) listOutdatedQueries(request *workerpb.DirectoryRequest) []outdatedQuery {
	if r.Root == nil {
		return nil
	}
	outdated := r.listMissingTaskOwners(request)
	for _, requested := range request.Queries {
		query := r.convertQuery(requested)
		isVisible := !query.IsNetwork() || r.Networks[query.Scope]
		if isVisible && !bytes.Equal(requested.Digest, query.ComputeDigest(query.FindContent(r.Root))) {
			outdated = append(outdated, outdatedQuery{query, requested.BaseHeight})
		}
	}
	return outdated
}

// listMissingTaskOwners returns the owners of the tasks that request names on r.Networks, except those that it queries
// itself. Their proofs must come first, or the worker would take a task for nonexistent.
func (r *Responder) listMissingTaskOwners(request *workerpb.DirectoryRequest) (missing []outdatedQuery) {
	if !request.AcceptsTaskOwners {
		return nil
	}
	owners := map[Selection]Query{}
	for _, requested := range request.Queries {
		if requested.Name != "" && r.Networks[requested.Scope] {
			if owner, found := r.FindTaskOwner(r.convertQuery(requested)); found {
				owners[owner.Selection] = owner
			}
		}
	}
	for _, requested := range request.Queries {
		delete(owners, r.convertQuery(requested).Selection)
	}
	for _, owner := range owners {
		missing = append(missing, outdatedQuery{Query: owner})
	}
	return missing
}

func (r *Responder) convertQuery(requested *workerpb.DirectoryQuery) Query {
	return Query{Selection: Selection{Scope: requested.Scope, Name: requested.Name}, WorkerKey: r.WorkerKey}
}
