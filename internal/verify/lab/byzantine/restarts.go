package byzantine

import (
	"math"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// restartForger tries to make workers restart tasks by themselves. As every behavior does, it confirms no lease. It also tells
// each worker that all its tasks restart offline, without a delay.
type restartForger struct{ assignmentForger }

func (f *restartForger) handleTick(now time.Time) {
	for _, worker := range f.faulty.assignmentUpdates.selectWorkers(now, forgedAssignmentInterval) {
		f.assignmentCount++
		genuine := worker.getNewestAssignment()
		assignment := decodeAssignment(genuine)
		assignment.ChangeCounter += math.MaxUint32
		for _, task := range assignment.Tasks {
			task.OfflineRestart = &api.RestartPolicy{DelayMs: new(uint32(0))}
		}
		worker.stream.Stream.Send(&workerpb.WorkerResponse{AssignmentUpdate: f.forgeProof(genuine, assignment, worker.specs)})
		f.faulty.countAction(ForgedRestarts, 1)
	}
}

func (f *restartForger) sendWorkerResponse(s *stream, response *workerpb.WorkerResponse) {
	f.omissionFault.sendWorkerResponse(s, response)
}
