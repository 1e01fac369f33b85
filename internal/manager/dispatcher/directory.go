package dispatcher

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/requestgroup"
	"github.com/quorate/quorate/internal/manager/statestore"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// startDirectoryRequest responds to request in the background, unless the worker's copies are current. It shares no
// lock or window with assignment updates. A newer request replaces one that waits for its turn.
func (d *Dispatcher) startDirectoryRequest(worker *workerStream, request *workerpb.DirectoryRequest, requests requestgroup.Group) error {
	if count, size := len(request.Queries), request.SizeVT(); count > directory.MaxQueries || size > maxDirectoryRequestBytes {
		return fmt.Errorf("the directory request has %d queries and %d bytes, limits %d and %d",
			count, size, directory.MaxQueries, maxDirectoryRequestBytes)
	}
	if len(listOutdatedQueries(worker, d.config.States.GetLatest(), request)) == 0 {
		return nil
	}
	isWaiting := worker.directoryRequest.Swap(request) != nil
	if !isWaiting && !requests.TryStart(func(ctx context.Context) { d.serveDirectoryRequest(ctx, worker) }) {
		worker.directoryRequest.Store(nil)
	}
	return nil
}

// serveDirectoryRequest responds to worker.directoryRequest, or drops it after directoryRequestTimeout.
func (d *Dispatcher) serveDirectoryRequest(ctx context.Context, worker *workerStream) {
	queueContext, cancel := context.WithTimeout(ctx, directoryRequestTimeout)
	defer cancel()
	key, isTaken := worker.stream.PeerKey(), false
	_ = d.resources.directoryBytes.Run(queueContext, key, func() (size float64) {
		_ = d.resources.directorySlots.Run(queueContext, key, func() {
			isTaken = true
			size = float64(d.sendDirectoryUpdate(worker, worker.directoryRequest.Swap(nil)))
			// Closing the stream must not free the slot before the link has carried the update.
			linkContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), directoryRequestTimeout)
			defer cancel()
			_ = d.resources.directoryLinkBytes.ChargeAndWait(linkContext, struct{}{}, size)
		})
		return size
	})
	if !isTaken {
		worker.directoryRequest.Store(nil)
	}
}

// sendDirectoryUpdate returns the size of the update, or 0 if it has sent none.
func (d *Dispatcher) sendDirectoryUpdate(worker *workerStream, request *workerpb.DirectoryRequest) int {
	update := buildDirectoryUpdate(worker, d.config.States.GetLatest(), request)
	if update == nil {
		return 0
	}
	size := update.SizeVT()
	worker.stream.Send(&workerpb.WorkerResponse{Directory: update})
	d.config.Metrics.DirectoryBytes.Add(float64(size))
	return size
}

// AdaptDirectoryRate keeps directory updates to a share of the link's capacity, as far as the pacer has measured that.
func (d *Dispatcher) AdaptDirectoryRate() {
	bytesPerSecond := float64(min(directoryWindowsPerSecond*d.pacer.GetWindowBytes(), directoryBytesPerSecond))
	d.resources.directoryLinkBytes.SetLimits(getDirectoryLinkLimits(bytesPerSecond), time.Now())
	d.resources.directoryBytes.SetLimits(getDirectoryKeyLimits(bytesPerSecond), time.Now())
}

// outdatedQuery is a query whose content differs from the worker's copy of baseHeight.
type outdatedQuery struct {
	directory.Query
	baseHeight uint64
}

// listOutdatedQueries ignores the networks on which the worker has no task.
func listOutdatedQueries(worker *workerStream, committed *statestore.Committed, request *workerpb.DirectoryRequest) (outdated []outdatedQuery) {
	if !worker.canReceiveAssignment(committed) {
		return nil
	}
	root, _ := committed.State.Fleet().GetDirectory()
	networks := committed.State.Fleet().ListWorkerNetworks(worker.index)
	workerKey := worker.stream.PeerKey()
	outdated = listMissingTaskOwners(workerKey, request, networks, committed.State.Fleet().FindTaskOwner)
	for _, requested := range request.Queries {
		query := convertQuery(workerKey, requested)
		isVisible := !query.IsNetwork() || networks[query.Scope]
		if isVisible && !bytes.Equal(requested.Digest, query.ComputeDigest(query.FindContent(root))) {
			outdated = append(outdated, outdatedQuery{query, requested.BaseHeight})
		}
	}
	return outdated
}

// listMissingTaskOwners returns the owners of the tasks that request names on networks, except those that it queries itself.
// Their proofs must come first, or the worker would take a task for nonexistent.
func listMissingTaskOwners(
	workerKey certificate.PublicKey, request *workerpb.DirectoryRequest, networks map[string]bool,
	findOwner func(directory.Query) (directory.Query, bool),
) (missing []outdatedQuery) {
	owners := map[directory.Selection]directory.Query{}
	for _, requested := range request.Queries {
		if request.AcceptsTaskOwners && networks[requested.Scope] {
			if owner, found := findOwner(convertQuery(workerKey, requested)); found {
				owners[owner.Selection] = owner
			}
		}
	}
	for _, requested := range request.Queries {
		delete(owners, convertQuery(workerKey, requested).Selection)
	}
	for _, owner := range owners {
		missing = append(missing, outdatedQuery{Query: owner})
	}
	return missing
}

func convertQuery(workerKey certificate.PublicKey, requested *workerpb.DirectoryQuery) directory.Query {
	return directory.Query{Selection: directory.Selection{Scope: requested.Scope, Name: requested.Name}, WorkerKey: workerKey}
}

// buildDirectoryUpdate returns nil if the worker's copies are current.
func buildDirectoryUpdate(worker *workerStream, committed *statestore.Committed, request *workerpb.DirectoryRequest) *workerpb.DirectoryUpdate {
	root, path := committed.State.Fleet().GetDirectory()
	var proofs []*workerpb.DirectoryProof
	size := 0
	for _, query := range listOutdatedQueries(worker, committed, request) {
		nodes := query.Prove(root, query.baseHeight)
		if len(nodes) <= maxDirectoryProofBytes {
			proofs = append(proofs, &workerpb.DirectoryProof{Scope: query.Scope, Name: query.Name, Nodes: nodes})
		}
		if size += len(nodes); size > directoryUpdateBytes {
			break
		}
	}
	if root == nil || len(proofs) == 0 {
		return nil
	}
	hash := root.GetHash()
	return &workerpb.DirectoryUpdate{Certificate: committed.Certificate, Root: hash[:], Path: path, Proofs: proofs}
}
