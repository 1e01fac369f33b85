package byzantine

import (
	"math"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// forgedTaskID is above the ID of every real task.
const forgedTaskID = math.MaxUint32 << 8

func decodeAssignment(update *workerpb.AssignmentUpdate) *workerpb.Assignment {
	assignment := &workerpb.Assignment{}
	_ = assignment.UnmarshalVT(update.Assignment) // The manager's own assignment updates are well-formed.
	return assignment
}

// assignmentForger assignment updates each worker to stop its tasks and to start one of ForgedService. It confirms
// leases, with a change counter that suggests a missed assignment update, and responds to secret requests with false
// shares.
type assignmentForger struct {
	omissionFault
	assignmentCount uint64
	replacement     replacementRecorder
}

func (f *assignmentForger) handleTick(now time.Time) {
	for _, worker := range f.faulty.assignmentUpdates.selectWorkers(now, forgedAssignmentInterval) {
		f.assignmentCount++
		worker.stream.Stream.Send(&workerpb.WorkerResponse{AssignmentUpdate: f.forgeAssignment(worker.getNewestAssignment())})
		f.faulty.countAction(ForgedAssignments, 1)
	}
}

// forgeAssignment returns an assignment update that is newer than genuine. Three of every four have a valid Merkle
// proof, so that only the signatures give them away, and the fourth has a valid certificate.
func (f *assignmentForger) forgeAssignment(genuine *workerpb.AssignmentUpdate) *workerpb.AssignmentUpdate {
	spec := api.Encode(&api.TaskSpec{Image: ForgedService})
	specHash := certificate.HashTaskSpec(spec)
	assignment := decodeAssignment(genuine)
	assignment.ChangeCounter += math.MaxUint32
	assignment.Tasks = []*workerpb.AssignedTask{{Id: forgedTaskID, Service: ForgedService, Slot: 1, SpecHash: specHash[:]}}
	return f.forgeProof(genuine, assignment, [][]byte{spec})
}

// forgeProof returns an update that carries assignment and specs, with one of the false proofs of forgeAssignment.
func (f *assignmentForger) forgeProof(genuine *workerpb.AssignmentUpdate, assignment *workerpb.Assignment, specs [][]byte) *workerpb.AssignmentUpdate {
	forged := &workerpb.AssignmentUpdate{Assignment: api.Encode(assignment), Specs: specs, Path: genuine.Path, Certificate: f.epoch.getCommit()}
	if forged.Certificate == nil {
		forged.Certificate = genuine.Certificate
	}
	if checkpoint, err := certificate.DecodeCheckpoint(forged.Certificate.Checkpoint); err == nil && f.assignmentCount%4 != 0 {
		tree := certificate.NewMerkleTree([][]byte{forged.Assignment})
		checkpoint.Height += math.MaxUint32
		checkpoint.AssignmentsRoot = tree.Root()
		forged.Path, forged.Certificate = tree.Prove(0), f.forgeCommit(checkpoint, forged.Certificate, f.assignmentCount)
	}
	return forged
}

func (f *assignmentForger) sendWorkerResponse(s *stream, response *workerpb.WorkerResponse) {
	forged := &workerpb.WorkerResponse{Heartbeat: response.Heartbeat.CloneVT(), Secret: response.Secret.CloneVT(), Relay: response.Relay}
	if forged.Heartbeat != nil {
		forged.Heartbeat.ChangeCounter += math.MaxUint32
	}
	if share := forged.Secret.GetShare(); len(share) > 0 {
		share[0] ^= 1
	}
	// The genuine certificate and root, with a changed proof.
	if forged.Directory = response.Directory.CloneVT(); forged.Directory != nil {
		nodes := forged.Directory.Proofs[0].Nodes
		nodes[len(nodes)/2] ^= 1
	}
	if forged.SizeVT() > 0 {
		s.Stream.Send(forged)
	}
}

// assignmentReplayer sends genuine but superseded assignment updates. It responds to heartbeats and reads at once, without
// the read wait, so that its old assignment update is the first that a returning worker sees.
type assignmentReplayer struct {
	omissionFault
	roundCount int
}

// buildReplay returns the assignment update at index of the worker's superseded ones, modulo their number, or nil if it
// has none.
func buildReplay(worker workerRecord, index int) *workerpb.AssignmentUpdate {
	if len(worker.assignmentUpdates) < 2 {
		return nil
	}
	old := worker.assignmentUpdates[index%(len(worker.assignmentUpdates)-1)]
	return &workerpb.AssignmentUpdate{Assignment: old.Assignment, Path: old.Path, Certificate: old.Certificate, Specs: worker.specs}
}

func (r *assignmentReplayer) handleTick(now time.Time) {
	for _, worker := range r.faulty.assignmentUpdates.selectWorkers(now, replayedAssignmentInterval) {
		r.roundCount++
		if update := buildReplay(worker, r.roundCount); update != nil {
			worker.stream.Stream.Send(&workerpb.WorkerResponse{AssignmentUpdate: update})
			r.faulty.countAction(ReplayedAssignments, 1)
		}
	}
}

func (r *assignmentReplayer) editWorkerRequest(s *stream, request *workerpb.WorkerRequest) bool {
	worker, _ := r.faulty.assignmentUpdates.findWorker(s.PeerKey())
	// The assignment update before the newest is the likeliest to be above the worker's mark.
	update := buildReplay(worker, len(worker.assignmentUpdates)-2)
	if request.Heartbeat == nil || update == nil {
		return false
	}
	s.Stream.Send(&workerpb.WorkerResponse{AssignmentUpdate: update, Heartbeat: &workerpb.HeartbeatReply{
		Number: request.Heartbeat.Number, Epoch: r.epoch.signer.Managers.Epoch(),
		ChangeCounter: decodeAssignment(update).ChangeCounter, ClockMs: time.Now().UnixMilli(),
	}})
	r.faulty.countAction(ReplayedAssignments, 1)
	return false
}
