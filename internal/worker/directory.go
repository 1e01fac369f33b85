package worker

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/guard"
	"github.com/quorate/quorate/internal/worker/network/discovery"
)

const directoryFileName = "endpoints.json"

// directoryResponse is an unverified update with its stream.
type directoryResponse struct {
	sender *managerStream
	update *workerpb.DirectoryUpdate
}

// directoryPoller asks the managers in turn for changes of the directory, so a faulty one delays a change by one
// interval. It has its own goroutine, and holds Agent.mutex only to read the guard and the streams.
type directoryPoller struct {
	*Agent
	mirror       *discovery.Mirror
	path         string
	managerIndex int
}

// startDirectoryPoller gives the stored view to the consumer, if there is one, and keeps it current until ctx ends.
func (a *Agent) startDirectoryPoller(ctx context.Context) {
	if a.config.Endpoints == nil {
		return
	}
	p := &directoryPoller{a, discovery.NewMirror(a.config.Key.Public()), filepath.Join(a.config.DataDirectory, directoryFileName), rand.N(certificate.ManagerCount)}
	if err := p.mirror.Load(p.path, a.config.Trust.ClusterID()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		a.config.Logger.Warn("cannot read the stored endpoints; fetching them again", "path", p.path, "error", err)
	}
	a.config.Endpoints.ApplyView(a.config.Key.Public(), p.mirror.GetView())
	a.directoryResponses = make(chan directoryResponse, certificate.ManagerCount)
	a.background.Go(func() { p.run(ctx) })
}

// queueDirectoryUpdate passes on one update for each request of s, and never blocks.
func (a *Agent) queueDirectoryUpdate(s *managerStream, update *workerpb.DirectoryUpdate) {
	if update != nil && s.awaitsDirectory.Swap(false) {
		select {
		case a.directoryResponses <- directoryResponse{s, update}:
		default:
		}
	}
}

func (p *directoryPoller) run(ctx context.Context) {
	timer := time.NewTimer(rand.N(directoryPollInterval))
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case response := <-p.directoryResponses:
			p.acceptUpdate(response)
		case <-p.config.Endpoints.GetSelectionSignal():
			p.sendRequest()
		case <-timer.C:
			timer.Reset(addJitter(directoryPollInterval))
			p.sendRequest()
		}
	}
}

// getAuthority returns the manager set and the mark, and whether the worker holds a lease of that set.
func (p *directoryPoller) getAuthority() (_ *certificate.Managers, mark guard.Position, hasLease bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.guard.GetManagers(), p.guard.GetMark(), p.guard.CheckLease(time.Now()) == nil
}

func (p *directoryPoller) selectNextSession() *managerStream {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for range p.streams {
		if p.managerIndex = (p.managerIndex + 1) % len(p.streams); p.streams[p.managerIndex] != nil {
			break
		}
	}
	return p.streams[p.managerIndex]
}

func (p *directoryPoller) sendRequest() {
	selections := p.config.Endpoints.ListSelections()
	_, mark, hasLease := p.getAuthority()
	if !hasLease {
		return
	}
	if p.mirror.Subscribe(selections, mark) {
		p.publishView()
	}
	if s := p.selectNextSession(); s != nil && len(selections) > 0 {
		s.awaitsDirectory.Store(true)
		s.stream.Send(&workerpb.WorkerRequest{Directory: p.mirror.CreateRequest()})
	}
}

func (p *directoryPoller) acceptUpdate(response directoryResponse) {
	// Without a lease, the manager set may have been replaced, and its keys mean nothing any more.
	managers, _, hasLease := p.getAuthority()
	if !hasLease {
		return
	}
	// Around a manager replacement, an honest manager's newest certificate can be of another epoch.
	checkpoint, err := certificate.DecodeCheckpoint(response.update.GetCertificate().GetCheckpoint())
	if err == nil && checkpoint.Epoch != managers.Epoch() {
		return
	}
	hasChanged, err := p.mirror.AcceptUpdate(response.update, managers)
	if hasChanged {
		p.publishView()
	}
	if errors.Is(err, directory.ErrUnknownReference) {
		p.sendRequest()
	} else if err != nil && !errors.Is(err, discovery.ErrOutdatedReference) {
		p.recordInvalidUpdate(response.sender, err)
	}
}

// publishView stores the view before the consumer gets it, so that a restart does not bring back older endpoints.
func (p *directoryPoller) publishView() {
	if !p.config.KeepsEndpointsInMemory {
		if err := p.mirror.Save(p.path, p.config.Trust.ClusterID()); err != nil {
			p.config.Logger.Warn("cannot store the endpoints", "error", err)
		}
	}
	p.config.Endpoints.ApplyView(p.config.Key.Public(), p.mirror.GetView())
}
