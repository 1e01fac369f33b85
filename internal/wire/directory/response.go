package directory

import (
	"bytes"
	"iter"
	"math"
	"sync"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// Fleet is what a manager knows besides the directory.
type Fleet interface {
	// ListWorkerNetworks iterates over the networks on which a worker has a task, and may repeat them.
	ListWorkerNetworks(workerIndex uint32) iter.Seq[string]
	// FindTaskOwner returns the query of a name that has the task which taskName identifies. See tasks.go.
	FindTaskOwner(taskName Query) (owner Query, found bool)
}

// Source is one version of the directory, as one worker may see it. The zero value proves nothing.
type Source struct {
	Root        *Node
	Fleet       Fleet
	WorkerIndex uint32
	WorkerKey   certificate.PublicKey
}

// Response is the response to one request. Its memory is reused after Release, because a large fleet sends a manager
// thousands of requests a second, whose garbage would otherwise set the rate of its collections.
type Response struct {
	source Source
	// networks holds the worker's networks if hasNetworks is set. A request whose copies are current does not need them.
	networks    map[string]bool
	hasNetworks bool
	queries     []outdatedQuery

	buffer      []byte
	proofValues []workerpb.DirectoryProof
	proofs      []*workerpb.DirectoryProof
}

// outdatedQuery is a query whose content differs from the worker's copy of baseHeight.
type outdatedQuery struct {
	walker
	baseHeight uint64
}

var responsePool = sync.Pool{New: func() any { return &Response{networks: map[string]bool{}} }}

// NewResponse finds the selections of request whose copies are not current. It ignores the networks on which the worker
// has no task.
func NewResponse(source Source, request *workerpb.DirectoryRequest) *Response {
	r := responsePool.Get().(*Response)
	if r.source = source; source.Root == nil {
		return r
	}
	if request.AcceptsTaskOwners {
		r.addMissingTaskOwners(request)
	}
	for _, requested := range request.Queries {
		w := r.convertQuery(requested).newWalker()
		if !w.hasDigest(w.findContent(source.Root), requested.Digest) && (!w.IsNetwork() || r.hasNetwork(w.Scope)) {
			r.queries = append(r.queries, outdatedQuery{w, requested.BaseHeight})
		}
	}
	return r
}

// Release ends the use of r and of its proofs.
func (r *Response) Release() {
	if cap(r.buffer) > maxUpdateBytes {
		r.buffer = nil
	}
	clear(r.networks)
	clear(r.queries)
	clear(r.proofValues)
	*r = Response{networks: r.networks, queries: r.queries[:0], buffer: r.buffer, proofValues: r.proofValues[:0], proofs: r.proofs}
	responsePool.Put(r)
}

// IsEmpty reports whether the worker's copies are current.
func (r *Response) IsEmpty() bool { return len(r.queries) == 0 }

// BuildProofs returns the proofs in the order of their queries, up to about maxUpdateBytes.
func (r *Response) BuildProofs() []*workerpb.DirectoryProof {
	proofs, _ := r.BuildSmallProofs(math.MaxInt)
	return proofs
}

// BuildSmallProofs is BuildProofs, but stops without proofs and reports false as soon as they exceed maxBytes together.
func (r *Response) BuildSmallProofs(maxBytes int) (_ []*workerpb.DirectoryProof, isSmall bool) {
	r.buffer, r.proofValues, r.proofs = r.buffer[:0], r.proofValues[:0], r.proofs[:0]
	for index := 0; index < len(r.queries) && len(r.buffer) <= maxUpdateBytes; index++ {
		query, start := &r.queries[index], len(r.buffer)
		r.buffer = query.appendProof(r.buffer, r.source.Root, query.baseHeight, min(maxBytes, start+maxProofBytes))
		if len(r.buffer) > maxBytes {
			return nil, false
		}
		if nodes := r.buffer[start:]; len(nodes) <= maxProofBytes {
			r.proofValues = append(r.proofValues, workerpb.DirectoryProof{Scope: query.Scope, Name: query.Name, Nodes: nodes})
		}
	}
	for index := range r.proofValues {
		r.proofs = append(r.proofs, &r.proofValues[index])
	}
	return r.proofs, true
}

func (r *Response) hasNetwork(name string) bool {
	if !r.hasNetworks {
		r.hasNetworks = true
		for network := range r.source.Fleet.ListWorkerNetworks(r.source.WorkerIndex) {
			r.networks[network] = true
		}
	}
	network, _ := ParseScope(name)
	return r.networks[network]
}

// addMissingTaskOwners adds the owners of the tasks that request names, except those that it queries itself. Their proofs
// must come first, or the worker would take a task for nonexistent.
func (r *Response) addMissingTaskOwners(request *workerpb.DirectoryRequest) {
	// isQueried is nil until the first owner, because most requests name no task.
	var isQueried map[Selection]bool
	for _, requested := range request.Queries {
		if _, isTaskName := ParseTaskName(requested.Name); !isTaskName || !r.hasNetwork(requested.Scope) {
			continue
		}
		owner, found := r.source.Fleet.FindTaskOwner(r.convertQuery(requested))
		if found && isQueried == nil {
			isQueried = make(map[Selection]bool, len(request.Queries))
			for _, other := range request.Queries {
				isQueried[r.convertQuery(other).Selection] = true
			}
		}
		if found && !isQueried[owner.Selection] {
			isQueried[owner.Selection] = true
			r.queries = append(r.queries, outdatedQuery{walker: owner.newWalker()})
		}
	}
}

func (r *Response) convertQuery(requested *workerpb.DirectoryQuery) Query {
	return Query{Selection: Selection{Scope: requested.Scope, Name: requested.Name}, WorkerKey: r.source.WorkerKey}
}

// findContent is Selection.FindContent without the hashing of the keys.
func (w *walker) findContent(n *Node) *Node {
	for level, key := range w.keys[:w.keyCount] {
		n = n.findNested(key, &w.paths[level])
	}
	return n
}

// hasDigest reports whether digest is the result of ComputeDigest for content.
func (s Selection) hasDigest(content *Node, digest []byte) bool {
	var buffer [digestLength]byte
	return bytes.Equal(digest, s.appendDigest(buffer[:0], content))
}
