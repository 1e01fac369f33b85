package byzantine

import (
	"context"
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/validity"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// statusForger reports that every task has failed and that every worker is unresponsive, in reports of the largest valid
// size. It also poses as the second witness, and shows operators false evidence against an honest peer.
type statusForger struct {
	omissionFault

	mutex         sync.Mutex
	listedAt      time.Time
	taskIDs       []uint64
	workerIndexes []uint32
	// cursor is the index in taskIDs of the next status update.
	cursor int
	// report is the last forgery, which all three peers get.
	report *statepb.Report
}

func (f *statusForger) forgeReport(genuine *statepb.Report) *statepb.Report {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.report.GetSequence() == genuine.Sequence {
		return f.report
	}
	if time.Since(f.listedAt) >= taskListLifetime {
		f.listedAt, f.taskIDs, f.workerIndexes = time.Now(), nil, nil
		for _, update := range f.faulty.assignmentUpdates.listNewestAssignments() {
			f.workerIndexes = append(f.workerIndexes, uint32(update.Path.GetIndex()))
			for _, task := range decodeAssignment(update).Tasks {
				f.taskIDs = append(f.taskIDs, task.Id)
			}
		}
	}
	genuine.StatusUpdates, genuine.ResponsiveWorkers = nil, nil
	genuine.UnresponsiveWorkers = f.workerIndexes[:min(len(f.workerIndexes), validity.MaxReportWorkers)]
	for range min(len(f.taskIDs), validity.MaxReportStatusUpdates) {
		f.cursor = (f.cursor + 1) % len(f.taskIDs)
		genuine.StatusUpdates = append(genuine.StatusUpdates, &statepb.TaskStatusUpdate{TaskId: f.taskIDs[f.cursor], Started: true, Exited: true, ExitCode: 137})
	}
	f.report = genuine
	return f.report
}

func (f *statusForger) sendGossip(to int, gossip *statepb.Gossip) {
	genuine := decodeReport(gossip.Report)
	if genuine == nil {
		return
	}
	forged := f.forgeReport(genuine)
	f.faulty.countAction(ForgedReports, f.sendReport(to, f.epoch.signer.Index, forged))
	impersonated := f.epoch.listPeers()[(f.epoch.getPeerOffset(to)+1)%(certificate.ManagerCount-1)]
	f.faulty.countAction(ForgedReports, f.sendReport(to, impersonated, forged))
}

func (f *statusForger) sendClientResponse(s *stream, response *api.ClientResponse) {
	if response.Status != nil {
		response = response.CloneVT()
		accused, signer := uint32(f.epoch.listPeers()[0]), f.epoch.signer
		for _, peer := range response.Status.Peers {
			if peer.Index == accused {
				peer.Connected, peer.Suspicion = false, "signed conflicting messages\x1b[2J"
			}
		}
		view := certificate.ManagerCount + uint64(accused)
		proposal := signer.SignProposal(certificate.Header{View: view}, nil, nil).Header
		response.Status.Evidence = [][]byte{api.Encode(&api.Evidence{
			FormatVersion: certificate.EvidenceVersion, Epoch: signer.Managers.Epoch(), Signer: accused,
			First: &api.SignedStatement{Domain: string(certificate.DomainProposal), Message: proposal.Header, Signature: proposal.Signature},
			Second: &api.SignedStatement{
				Domain: string(certificate.DomainSkipVote), Message: certificate.EncodeSkip(view), Signature: signer.SignSkipVote(view).Signature,
			},
		})}
		f.faulty.countAction(ForgedStatuses, 1)
	}
	f.omissionFault.sendClientResponse(s, response)
}

// statusDropper keeps the workers' heartbeats and status updates, and the peers' reports, from the manager. Its blocks
// then hold no observation of anyone, except that after streampb.HeartbeatTimeout every worker is unresponsive.
type statusDropper struct{ omissionFault }

func (d *statusDropper) editWorkerRequest(s *stream, request *workerpb.WorkerRequest) bool {
	if request.Status == nil && request.Heartbeat == nil {
		return false
	}
	if request.Status != nil && !s.isIncomplete.Swap(true) {
		context.AfterFunc(d.mode.ctx, s.Close)
	}
	request.Status, request.Heartbeat = nil, nil
	d.faulty.countAction(DroppedStatuses, 1)
	return true
}

func (d *statusDropper) editPeerMessage(message *peerpb.PeerMessage) bool {
	return editGossip(message, func(gossip *statepb.Gossip) bool {
		if gossip.Report == nil {
			return false
		}
		gossip.Report = nil
		d.faulty.countAction(DroppedStatuses, 1)
		return true
	})
}
