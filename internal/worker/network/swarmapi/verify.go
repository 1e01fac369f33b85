// Package swarmapi gives a task a read-only part of Swarm's API, from which proxies and monitors discover services.
//
// verify.go reads the task's view from the managers, and accepts only what two of them state for one height. directory.go stores
// the view, and runs the process that serves it: handler.go with the types of convert.go. That process outlives the agent.
package swarmapi

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// Manager is the stream to one manager. Nothing that it returns is trusted.
type Manager interface {
	// RequestView sets the ID of request, and returns the response or an error, at the latest when ctx ends.
	RequestView(ctx context.Context, request *workerpb.SwarmViewRequest) (*workerpb.SwarmViewResponse, error)
	// RecordFault is called with the evidence that the manager is faulty.
	RecordFault(err error)
}

// confirmationCount managers include an honest one.
const confirmationCount = certificate.ManagerCount - certificate.Quorum + 1

type hash = [sha256.Size]byte

// Mirror holds one verified view. The zero value is ready, and is not safe for concurrent use.
type Mirror struct {
	// taskID is the argument of the current Refresh.
	taskID uint64
	// digest and manifest belong together, and parts holds those of the manifest's parts that have arrived.
	digest   hash
	manifest []byte
	parts    map[hash][]byte
	// publishedDigest is that of the last view that Refresh has returned.
	publishedDigest hash
}

// Update is the result of Mirror.Refresh.
type Update struct {
	Height uint64
	// View is an encoded workerpb.SwarmView, or nil if it equals the previous one.
	View []byte
}

// Refresh reads the view of the task with taskID at a height of at least minHeight, which managers[0] chooses. All managers must be distinct members of the
// current manager set. A faulty one can make a call fail or choose the lowest height that the others still hold, and nothing else.
func (m *Mirror) Refresh(ctx context.Context, managers []Manager, taskID, minHeight uint64) (Update, error) {
	m.taskID = taskID
	if len(managers) < confirmationCount {
		return Update{}, fmt.Errorf("%d managers are connected, expected at least %d", len(managers), confirmationCount)
	}
	proposal, err := sendRequest(ctx, managers[0], &workerpb.SwarmViewRequest{TaskId: m.taskID, Height: minHeight}, proposalTimeout)
	if err != nil {
		return Update{}, err
	}
	if proposal.Height < minHeight {
		err := fmt.Errorf("the view has the height %d, expected at least %d", proposal.Height, minHeight)
		managers[0].RecordFault(err)
		return Update{}, err
	}
	digest, err := m.confirmDigest(ctx, managers, proposal)
	if err != nil || digest == m.publishedDigest {
		return Update{Height: proposal.Height}, err
	}
	if err := m.fetchContent(ctx, slices.Clone(managers), proposal.Height, digest); err != nil {
		return Update{}, err
	}
	view := []byte{}
	for partHash := range slices.Chunk(m.manifest, sha256.Size) {
		view = append(view, m.parts[hash(partHash)]...)
	}
	m.publishedDigest = digest
	return Update{proposal.Height, view}, nil
}

// Reset makes the next Refresh return the view even if it has not changed.
func (m *Mirror) Reset() { m.publishedDigest = hash{} }

func sendRequest(ctx context.Context, manager Manager, request *workerpb.SwarmViewRequest, timeout time.Duration) (*workerpb.SwarmViewResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := manager.RequestView(ctx, request)
	switch {
	case err != nil:
		return nil, err
	case response.Error != "":
		return nil, fmt.Errorf("the manager has refused the request: %.200q", response.Error)
	case len(response.Digest) != sha256.Size:
		return nil, fmt.Errorf("the digest has %d bytes, expected %d", len(response.Digest), sha256.Size)
	}
	return response, nil
}

// confirmDigest returns the digest that confirmationCount managers state for the height of proposal, which is from managers[0].
func (m *Mirror) confirmDigest(ctx context.Context, managers []Manager, proposal *workerpb.SwarmViewResponse) (hash, error) {
	type statement struct {
		manager  Manager
		response *workerpb.SwarmViewResponse
		err      error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	arrivals := make(chan statement, len(managers))
	for _, manager := range managers[1:] {
		go func() {
			request := &workerpb.SwarmViewRequest{TaskId: m.taskID, Height: proposal.Height, IsPinned: true}
			response, err := sendRequest(ctx, manager, request, confirmationTimeout)
			arrivals <- statement{manager, response, err}
		}()
	}
	signers, errs := map[hash][]Manager{hash(proposal.Digest): managers[:1:1]}, []error(nil)
	for range managers[1:] {
		arrival := <-arrivals
		if arrival.err != nil {
			errs = append(errs, arrival.err)
			continue
		}
		digest := hash(arrival.response.Digest)
		if signers[digest] = append(signers[digest], arrival.manager); len(signers[digest]) < confirmationCount {
			continue
		}
		delete(signers, digest)
		for falseDigest, dissenters := range signers {
			dissenters[0].RecordFault(fmt.Errorf("the view at height %d has the digest %x, expected %x", proposal.Height, falseDigest, digest))
		}
		return digest, nil
	}
	return hash{}, errors.Join(fmt.Errorf("no %d managers agree on the view at height %d", confirmationCount, proposal.Height), errors.Join(errs...))
}

// fetchContent completes the view with digest. It asks the managers in turn, and none again that has failed. The parts that have
// arrived outlast an error, so that the transfer of a large view continues at the next height.
func (m *Mirror) fetchContent(ctx context.Context, managers []Manager, height uint64, digest hash) (err error) {
	for {
		request := &workerpb.SwarmViewRequest{TaskId: m.taskID, Height: height, IsPinned: true, IncludesManifest: m.digest != digest}
		if !request.IncludesManifest {
			if request.PartIndexes = m.listMissingParts(); len(request.PartIndexes) == 0 {
				return nil
			}
		}
		if len(managers) == 0 {
			return fmt.Errorf("no manager has sent the view at height %d: %w", height, err)
		}
		manager := managers[0]
		managers = managers[1:]
		var response *workerpb.SwarmViewResponse
		if response, err = sendRequest(ctx, manager, request, contentTimeout); err != nil {
			continue
		}
		if request.IncludesManifest {
			err = m.acceptManifest(response.Manifest, digest)
		} else {
			err = m.acceptParts(response.Parts, request.PartIndexes)
		}
		if err != nil {
			manager.RecordFault(err)
			continue
		}
		managers = append(managers, manager)
	}
}

func (m *Mirror) getPartHash(index uint32) hash { return hash(m.manifest[index*sha256.Size:]) }

func (m *Mirror) listMissingParts() (indexes []uint32) {
	for index := range uint32(len(m.manifest) / sha256.Size) {
		if _, found := m.parts[m.getPartHash(index)]; !found && len(indexes) < workerpb.MaxSwarmViewPartIndexes {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (m *Mirror) acceptManifest(manifest []byte, digest hash) error {
	if actual := sha256.Sum256(manifest); actual != digest {
		return fmt.Errorf("the view's manifest has the hash %x, expected %x", actual, digest)
	}
	retained := map[hash][]byte{}
	for partHash := range slices.Chunk(manifest, sha256.Size) {
		if part, found := m.parts[hash(partHash)]; found {
			retained[hash(partHash)] = part
		}
	}
	m.digest, m.manifest, m.parts = digest, bytes.Clone(manifest), retained
	return nil
}

// acceptParts rejects a short batch, with which a faulty manager could prolong a transfer.
func (m *Mirror) acceptParts(parts [][]byte, indexes []uint32) error {
	parts, byteCount := parts[:min(len(parts), len(indexes))], 0
	for position, part := range parts {
		actual, expected := sha256.Sum256(part), m.getPartHash(indexes[position])
		if actual != expected {
			return fmt.Errorf("part %d of the view has the hash %x, expected %x", indexes[position], actual, expected)
		}
		m.parts[expected], byteCount = bytes.Clone(part), byteCount+len(part)
	}
	if len(parts) < len(indexes) && byteCount < workerpb.SwarmViewBatchBytes {
		return fmt.Errorf("the response has %d of %d parts in %d bytes, expected %d bytes", len(parts), len(indexes), byteCount, workerpb.SwarmViewBatchBytes)
	}
	return nil
}
