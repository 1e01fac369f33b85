package worker

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/guard"
	"github.com/quorate/quorate/internal/worker/network/discovery"
)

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
	files        *directoryFiles
	managerIndex int
	// congestedPollCount counts the turns of the managers with a congested path.
	congestedPollCount int
}

// startDirectoryPoller gives the stored view to the consumer, if there is one, and keeps it current until ctx ends.
func (a *Agent) startDirectoryPoller(ctx context.Context) {
	if a.config.Endpoints == nil {
		return
	}
	p := &directoryPoller{Agent: a, files: newDirectoryFiles(&a.config), managerIndex: rand.N(certificate.ManagerCount)}
	var isLost bool
	p.mirror, isLost = p.files.loadMirror(a.config.Key.Public())
	p.takeRefreshes()
	// An empty view would replace a data path that still works, and open its internal networks.
	if !isLost {
		a.config.Endpoints.ApplyView(a.config.Key.Public(), p.mirror.GetView())
	}
	a.directoryResponses = make(chan directoryResponse, certificate.ManagerCount)
	writerContext, stopWriter := context.WithCancel(context.WithoutCancel(ctx))
	a.background.Go(func() { p.files.writeDurableFiles(writerContext) })
	a.background.Go(func() {
		defer stopWriter()
		p.run(ctx)
	})
}

// queueDirectoryUpdate passes on one update for each request of s, and never blocks.
func (a *Agent) queueDirectoryUpdate(s *managerStream, response *workerpb.WorkerResponse) {
	if response.AcceptsPollsWithHeartbeats {
		s.acceptsPollsWithHeartbeats.Store(true)
	}
	if update := response.Directory; update != nil && s.awaitsDirectory.Swap(false) {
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
			p.acceptUpdates(ctx, response)
		case <-p.config.Endpoints.GetSelectionSignal():
			p.sendRequest()
		case <-timer.C:
			// A request that is older than a waiting response would fetch the same changes again.
			if len(p.directoryResponses) > 0 {
				p.acceptUpdates(ctx, <-p.directoryResponses)
			}
			timer.Reset(addJitter(directoryPollInterval))
			p.sendRequest()
		}
	}
}

// acceptUpdates accepts first and the responses that wait behind it, and publishes one view. The agent sends no poll meanwhile, so one
// that lacks CPU time gets fewer updates with more changes each, and has no backlog when the CPU time returns.
func (p *directoryPoller) acceptUpdates(ctx context.Context, first directoryResponse) {
	if slots := p.config.DirectorySlots; slots != nil {
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
		case <-ctx.Done():
			return
		}
	}
	hasChanged, lacksProof := p.acceptUpdate(first)
	for range len(p.directoryResponses) {
		isChange, isIncomplete := p.acceptUpdate(<-p.directoryResponses)
		hasChanged, lacksProof = hasChanged || isChange, lacksProof || isIncomplete
	}
	if hasChanged {
		p.publishView()
		p.mirror.FinishRefreshes()
	}
	if lacksProof {
		p.sendRequest()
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

func (p *directoryPoller) takeRefreshes() []discovery.Refresh {
	if consumer, isDataPath := p.config.Endpoints.(discovery.DataPath); isDataPath {
		return consumer.TakeRefreshes()
	}
	return nil
}

func (p *directoryPoller) sendRequest() {
	if consumer, isDataPath := p.config.Endpoints.(discovery.DataPath); isDataPath {
		consumer.ReleaseExitedTasks(p.mayRunAgain)
	}
	// In this order, selections and mark cover the task of each refresh.
	refreshes := p.takeRefreshes()
	selections := p.config.Endpoints.ListSelections()
	_, mark, hasLease := p.getAuthority()
	p.mirror.AddRefreshes(refreshes, mark)
	if !hasLease {
		return
	}
	if p.mirror.Subscribe(selections, mark) {
		p.publishView()
	}
	p.mirror.FinishRefreshes()
	if s := p.selectNextSession(); s != nil && len(selections) > 0 && p.admitPoll(s) {
		s.awaitsDirectory.Store(true)
		p.sendPoll(s, p.mirror.CreateRequest())
	}
}

// acceptUpdate applies response to the mirror. lacksProof is set if a proof must be requested again, without a base.
func (p *directoryPoller) acceptUpdate(response directoryResponse) (hasChanged, lacksProof bool) {
	// Without a lease, the manager set may have been replaced, and its keys mean nothing any more.
	managers, _, hasLease := p.getAuthority()
	if !hasLease {
		return false, false
	}
	// Around a manager replacement, an honest manager's newest certificate can be of another epoch.
	checkpoint, err := certificate.DecodeCheckpoint(response.update.GetCertificate().GetCheckpoint())
	if err == nil && checkpoint.Epoch != managers.Epoch() {
		return false, false
	}
	hasChanged, err = p.mirror.AcceptUpdate(response.update, managers)
	lacksProof = errors.Is(err, directory.ErrUnknownReference)
	if err != nil && !lacksProof && !errors.Is(err, discovery.ErrOutdatedReference) {
		p.recordInvalidUpdate(response.sender, err)
	}
	return hasChanged, lacksProof
}

// publishView stores the view before the consumer gets it, so that a restart does not bring back older endpoints.
func (p *directoryPoller) publishView() {
	if !p.config.KeepsEndpointsInMemory {
		p.files.storeMirror(p.mirror)
	}
	p.config.Endpoints.ApplyView(p.config.Key.Public(), p.mirror.GetView())
}
