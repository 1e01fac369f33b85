// Package discovery keeps a worker's verified copies of the parts of the directory that its tasks need.
package discovery

import (
	"cmp"
	"errors"
	"maps"

	"github.com/samber/lo"
	"github.com/samber/lo/mutable"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/guard"
)

// ErrOutdatedReference is the error of a proof with an unknown reference while the current query has no base height. An
// honest manager sends one in response to an earlier query.
var ErrOutdatedReference = errors.New("the directory proof has a reference, and its query has no base height")

// View maps each selection of which the worker has a copy to its directory.Selection.FindContent. It is immutable.
type View map[directory.Selection]*directory.Node

// GetClosestRouteSelection returns the key of a View for a selection of directory.WorkersScope that names no worker. The Key of its node is
// the result of directory.FindClosestRouteName.
func GetClosestRouteSelection(absent directory.Selection) directory.Selection {
	return directory.Selection{Scope: directory.WorkersScope, Name: absent.Name + "/closest"}
}

// Consumer is whatever routes the traffic of a worker's tasks. No method may block.
type Consumer interface {
	// ListSelections returns the parts of the directory that the consumer needs now.
	ListSelections() []directory.Selection
	// GetSelectionSignal returns a channel that receives when the consumer is waiting for a new selection. It may be nil.
	GetSelectionSignal() <-chan struct{}
	// ApplyView is called with the stored view before any task is prepared, and then after every change. If the
	// stored view is unreadable, the first call follows the first update.
	ApplyView(workerKey certificate.PublicKey, view View)
}

// subscription is the state of one selection.
type subscription struct {
	// root is the verified copy, or nil, and content its directory.Selection.FindContent.
	root, content *directory.Node
	// position is that of root or, without one, the oldest that is acceptable.
	position guard.Position
	// needsWholeProof is set after a proof that referred to a node outside root.
	needsWholeProof bool
	// pathBuffer holds the nodes of root above content.
	pathBuffer directory.PathBuffer
	// isSelected belongs to Subscribe.
	isSelected bool
}

// Mirror holds the copies of one worker. It is not safe for concurrent use.
type Mirror struct {
	workerKey     certificate.PublicKey
	subscriptions map[directory.Selection]*subscription
	// newest is the highest position that the worker has verified.
	newest    guard.Position
	refreshes []pendingRefresh
	// hasLargeUpdates is set if the last update had at least minLargeUpdateBytes.
	hasLargeUpdates bool
	// sparePathBuffer belongs to no subscription.
	sparePathBuffer directory.PathBuffer
	// loadedClusterID and loadedPosition describe the file that Load has read.
	loadedClusterID certificate.Hash
	loadedPosition  guard.Position
}

// NewMirror returns a mirror without subscriptions.
func NewMirror(workerKey certificate.PublicKey) *Mirror {
	return &Mirror{workerKey: workerKey, subscriptions: map[directory.Selection]*subscription{}}
}

// Subscribe replaces the selections, and reports whether that has dropped a copy. mark is the position of the worker's
// assignment. A new selection accepts nothing older than mark, or than any copy that the mirror has held. Only requests are
// limited, because a task that loses the copy of a network loses its traffic there.
func (m *Mirror) Subscribe(selections []directory.Selection, mark guard.Position) (hasChanged bool) {
	if m.newest.IsBefore(mark) {
		m.newest = mark
	}
	for _, selection := range selections {
		held := m.subscriptions[selection]
		if held == nil {
			held = &subscription{position: m.newest}
			m.subscriptions[selection] = held
		}
		held.isSelected = true
	}
	maps.DeleteFunc(m.subscriptions, func(_ directory.Selection, held *subscription) bool {
		isDropped := !held.isSelected
		hasChanged, held.isSelected = hasChanged || isDropped && held.root != nil, false
		return isDropped
	})
	return hasChanged
}

// These limit one request, so that no deployer's networks make the polls exceed the worker's share of a manager.
const (
	maxRequestQueries = 2048
	maxRequestBytes   = 64 << 10
	// reservedAbsentBytes is the part of a full request for the names that do not exist, such as those of other domains.
	reservedAbsentBytes = maxRequestBytes / 4
	// Up to maxUnorderedQueries always fit. A manager omits no proof from an update with less than minLargeUpdateBytes.
	maxUnorderedQueries = 64
	minLargeUpdateBytes = 64 << 10
)

// CreateRequest returns the request for all changes, with its queries in random order, and those of nonexistent names last. Beyond the limits it holds a
// random part of the largest tenants' queries: a fixed rotation could send the same part to the faulty manager each time.
func (m *Mirror) CreateRequest() *workerpb.DirectoryRequest {
	queries := make([]workerpb.DirectoryQuery, min(len(m.subscriptions), maxRequestQueries))
	var absentQueries []*workerpb.DirectoryQuery
	request := &workerpb.DirectoryRequest{AcceptsTaskOwners: true, MinHeight: m.newest.Height, Queries: make([]*workerpb.DirectoryQuery, 0, len(queries))}
	for index, selection := range m.orderSelections()[:len(queries)] {
		held, query := m.subscriptions[selection], &queries[index]
		query.Scope, query.Name = selection.Scope, selection.Name
		if held.root != nil {
			if query.Digest = selection.ComputeDigest(held.content); !held.needsWholeProof {
				query.BaseHeight = held.position.Height
			}
		}
		if m.needsRefresh(selection) {
			// A manager does not respond to a digest that is current.
			query.Digest = nil
		}
		if held.root != nil && held.content == nil && selection.IsNetwork() && selection.Name != "" && selection.Name != directory.InternalName {
			absentQueries = append(absentQueries, query)
		} else {
			request.Queries = append(request.Queries, query)
		}
	}
	_, reservedBytes := limitQueries(absentQueries, reservedAbsentBytes)
	otherQueries, byteCount := limitQueries(request.Queries, maxRequestBytes-reservedBytes)
	absentQueries, _ = limitQueries(absentQueries, maxRequestBytes-byteCount)
	request.Queries = append(request.Queries[:len(otherQueries)], absentQueries...)
	return request
}

// orderSelections returns the selections in a random order, which is fair if the request or its response may reach a limit.
func (m *Mirror) orderSelections() []directory.Selection {
	selections, needsFairOrder := make([]directory.Selection, 0, len(m.subscriptions)), m.hasLargeUpdates || len(m.subscriptions) > maxUnorderedQueries
	for selection, held := range m.subscriptions {
		selections, needsFairOrder = append(selections, selection), needsFairOrder || held.root == nil || held.needsWholeProof
	}
	if needsFairOrder {
		return OrderFairly(selections, mutable.Shuffle)
	}
	return selections
}

// limitQueries returns the longest prefix of queries that has at most maxBytes, and its size.
func limitQueries(queries []*workerpb.DirectoryQuery, maxBytes int) (_ []*workerpb.DirectoryQuery, byteCount int) {
	for index, query := range queries {
		size := query.SizeVT()
		if byteCount+size > maxBytes {
			return queries[:index], byteCount
		}
		byteCount += size
	}
	return queries, byteCount
}

// AcceptUpdate replaces each copy for which update proves a newer one under a commit certificate of managers. It stops at
// the first invalid proof, so hasChanged can accompany an error. A proof with an unknown reference does not affect the others.
func (m *Mirror) AcceptUpdate(update *workerpb.DirectoryUpdate, managers *certificate.Managers) (hasChanged bool, _ error) {
	if len(update.Root) != len(certificate.Hash{}) {
		return false, errors.New("the directory's root is not a hash")
	}
	rootHash := certificate.Hash(update.Root)
	checkpoint, err := managers.VerifyCommit(update.Certificate)
	if err == nil {
		err = certificate.VerifyMerkleProof(checkpoint.AssignmentsRoot, directory.EncodeRootLeaf(rootHash), update.Path)
	}
	if err != nil {
		return false, err
	}
	position := guard.Position{Epoch: checkpoint.Epoch, Height: checkpoint.Height}
	if m.newest.IsBefore(position) {
		m.newest = position
	}
	m.hasLargeUpdates = update.SizeVT() >= minLargeUpdateBytes
	// taskNames is nil until a proof has no subscription.
	var taskNames TaskNames
	var referenceError error
	for _, proof := range update.Proofs {
		query := directory.Query{Selection: directory.Selection{Scope: proof.Scope, Name: proof.Name}, WorkerKey: m.workerKey}
		held := m.subscriptions[query.Selection]
		if held == nil && taskNames == nil {
			taskNames = NewTaskNames(lo.Keys(m.subscriptions))
		}
		if held == nil && m.adoptTaskOwner(taskNames, query, rootHash, proof.Nodes, position) {
			hasChanged = true
		}
		if held == nil || position.IsBefore(held.position) || position == held.position && held.root != nil {
			continue
		}
		root, err := query.VerifyInto(&m.sparePathBuffer, rootHash, proof.Nodes, held.content)
		if errors.Is(err, directory.ErrUnknownReference) {
			if held.needsWholeProof || held.root == nil {
				referenceError = cmp.Or(referenceError, ErrOutdatedReference)
			} else {
				referenceError = err
			}
			held.needsWholeProof = true
			continue
		}
		if err != nil {
			return hasChanged, err
		}
		pathBuffer := m.sparePathBuffer
		m.sparePathBuffer = held.pathBuffer
		*held, hasChanged = subscription{root: root, content: query.FindContent(root), position: position, pathBuffer: pathBuffer}, true
	}
	return hasChanged, referenceError
}

// GetView returns the content of the copies.
func (m *Mirror) GetView() View {
	view := make(View, len(m.subscriptions))
	for selection, held := range m.subscriptions {
		if held.root != nil {
			view[selection] = held.content
		}
		if held.root != nil && held.content == nil && selection.Scope == directory.WorkersScope {
			if name := directory.FindClosestRouteName(held.root, selection.Name); name != "" {
				view[GetClosestRouteSelection(selection)] = &directory.Node{Key: name}
			}
		}
	}
	return view
}
