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

func decodeAssignment(order *workerpb.AssignmentUpdate) *workerpb.Assignment {
	assignment := &workerpb.Assignment{}
	_ = assignment.UnmarshalVT(order.Assignment) // The manager's own orders are well-formed.
	return assignment
}

// orderForger orders each worker to stop its tasks and to start one of ForgedService. It confirms leases, with a
// change counter that suggests a missed order, and answers secret requests with false shares.
type orderForger struct {
	omissionFault
	orderCount uint64
}

func (f *orderForger) handleTick(now time.Time) {
	for _, worker := range f.faulty.orders.selectWorkers(now, forgedOrderInterval) {
		f.orderCount++
		worker.stream.Stream.Send(&workerpb.WorkerResponse{AssignmentUpdate: f.forgeOrder(worker.getNewestOrder())})
		f.faulty.countAction(ForgedOrders, 1)
	}
}

// forgeOrder returns an order that is newer than genuine. Three of every four have a valid Merkle proof, so that only
// the signatures give them away, and the fourth has a valid certificate.
func (f *orderForger) forgeOrder(genuine *workerpb.AssignmentUpdate) *workerpb.AssignmentUpdate {
	spec := api.Encode(&api.TaskSpec{Image: ForgedService})
	specHash := certificate.HashTaskSpec(spec)
	assignment := decodeAssignment(genuine)
	assignment.ChangeCounter += math.MaxUint32
	assignment.Tasks = []*workerpb.AssignedTask{{Id: forgedTaskID, Service: ForgedService, Slot: 1, SpecHash: specHash[:]}}
	forged := &workerpb.AssignmentUpdate{Assignment: api.Encode(assignment), Specs: [][]byte{spec}, Path: genuine.Path, Certificate: f.epoch.getCommit()}
	if forged.Certificate == nil {
		forged.Certificate = genuine.Certificate
	}
	if checkpoint, err := certificate.DecodeCheckpoint(forged.Certificate.Checkpoint); err == nil && f.orderCount%4 != 0 {
		tree := certificate.NewMerkleTree([][]byte{forged.Assignment})
		checkpoint.Height += math.MaxUint32
		checkpoint.AssignmentsRoot = tree.Root()
		forged.Path, forged.Certificate = tree.Prove(0), f.forgeCommit(checkpoint, forged.Certificate, f.orderCount)
	}
	return forged
}

func (f *orderForger) sendWorkerResponse(s *stream, response *workerpb.WorkerResponse) {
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

// orderReplayer sends genuine but superseded orders. It answers heartbeats and reads at once, without the read wait,
// so that its old order is the first that a returning worker sees.
type orderReplayer struct {
	omissionFault
	roundCount int
}

// buildReplay returns the order at index of the worker's superseded ones, modulo their number, or nil if it has none.
func buildReplay(worker workerRecord, index int) *workerpb.AssignmentUpdate {
	if len(worker.orders) < 2 {
		return nil
	}
	old := worker.orders[index%(len(worker.orders)-1)]
	return &workerpb.AssignmentUpdate{Assignment: old.Assignment, Path: old.Path, Certificate: old.Certificate, Specs: worker.specs}
}

func (r *orderReplayer) handleTick(now time.Time) {
	for _, worker := range r.faulty.orders.selectWorkers(now, replayedOrderInterval) {
		r.roundCount++
		if order := buildReplay(worker, r.roundCount); order != nil {
			worker.stream.Stream.Send(&workerpb.WorkerResponse{AssignmentUpdate: order})
			r.faulty.countAction(ReplayedOrders, 1)
		}
	}
}

func (r *orderReplayer) editWorkerRequest(s *stream, request *workerpb.WorkerRequest) bool {
	worker, _ := r.faulty.orders.findWorker(s.PeerKey())
	// The order before the newest is the likeliest to be above the worker's mark.
	order := buildReplay(worker, len(worker.orders)-2)
	if request.Heartbeat == nil || order == nil {
		return false
	}
	s.Stream.Send(&workerpb.WorkerResponse{AssignmentUpdate: order, Heartbeat: &workerpb.HeartbeatReply{
		Number: request.Heartbeat.Number, Epoch: r.epoch.signer.Managers.Epoch(),
		ChangeCounter: decodeAssignment(order).ChangeCounter, ClockMs: time.Now().UnixMilli(),
	}})
	r.faulty.countAction(ReplayedOrders, 1)
	return false
}
