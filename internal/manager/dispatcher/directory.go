package dispatcher

import (
	"bytes"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorate/quorate/internal/manager/statestore"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// newByteLimiter returns a limiter that starts with one second of bytesPerSecond.
func newByteLimiter(bytesPerSecond int) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(bytesPerSecond), bytesPerSecond)
}

// serveDirectory responds to request on the goroutine of the worker's stream, and shares no lock or window with
// assignment updates. It drops a request above the byte rates, because the worker's next one goes to another manager.
func (d *Dispatcher) serveDirectory(worker *workerStream, request *workerpb.DirectoryRequest) error {
	if count := len(request.Queries); count > directory.MaxQueries {
		return fmt.Errorf("the directory request has %d queries, limit %d", count, directory.MaxQueries)
	}
	if worker.directoryLimiter == nil {
		worker.directoryLimiter = newByteLimiter(workerDirectoryBytesPerSecond)
	}
	committed, now := d.config.States.GetLatest(), time.Now()
	if !worker.canReceiveAssignment(committed) || worker.directoryLimiter.TokensAt(now) <= 0 || d.directoryLimiter.TokensAt(now) <= 0 {
		return nil
	}
	update := buildDirectoryUpdate(worker, committed, request)
	size := update.SizeVT()
	chargeBytes(worker.directoryLimiter, now, size+len(request.Queries)*directoryQueryBytes)
	if update != nil {
		chargeBytes(d.directoryLimiter, now, size)
		worker.stream.Send(&workerpb.WorkerResponse{Directory: update})
		d.config.Metrics.DirectoryBytes.Add(float64(size))
	}
	return nil
}

// AdaptDirectoryRate keeps directory updates to a share of the link's capacity, as far as the pacer has measured that.
func (d *Dispatcher) AdaptDirectoryRate() {
	bytesPerSecond := min(directoryWindowsPerSecond*d.pacer.GetWindowBytes(), directoryBytesPerSecond)
	d.directoryLimiter.SetLimit(rate.Limit(bytesPerSecond))
	d.directoryLimiter.SetBurst(bytesPerSecond / directoryWindowsPerSecond)
}

// chargeBytes takes size from limiter, whose balance may become negative.
func chargeBytes(limiter *rate.Limiter, now time.Time, size int) {
	for ; size > 0; size -= limiter.Burst() {
		limiter.ReserveN(now, min(size, limiter.Burst()))
	}
}

// buildDirectoryUpdate returns nil if the worker's copies are current. It ignores the networks on which the worker has
// no task.
func buildDirectoryUpdate(worker *workerStream, committed *statestore.Committed, request *workerpb.DirectoryRequest) *workerpb.DirectoryUpdate {
	root, path := committed.State.Fleet().GetDirectory()
	networks := committed.State.Fleet().ListWorkerNetworks(worker.index)
	var proofs []*workerpb.DirectoryProof
	size := 0
	for _, requested := range request.Queries {
		query := directory.Query{Selection: directory.Selection{Scope: requested.Scope, Name: requested.Name}, WorkerKey: worker.stream.PeerKey()}
		if query.IsNetwork() && !networks[query.Scope] || bytes.Equal(requested.Digest, query.ComputeDigest(query.FindContent(root))) {
			continue
		}
		nodes := query.Prove(root, requested.BaseHeight)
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
