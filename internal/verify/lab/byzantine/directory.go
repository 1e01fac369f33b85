package byzantine

import (
	"time"

	"github.com/quorate/quorate/internal/wire/workerpb"
)

// staleDirectoryDelay is more than the default stop delay.
const staleDirectoryDelay = 3 * time.Second

// sendReplicaUpdate withholds the directory from the workers of a concentrator, as sendWorkerResponse does from the others.
func (o omissionFault) sendReplicaUpdate(s *stream, update *workerpb.ReplicaUpdate) {
	if o.epoch.areAllPeersVoting() {
		// The concentrator then needs the manager's permission for each poll.
		update.HasNetworkChanges = false
		for _, reader := range update.Readers {
			reader.Reset()
		}
		o.faulty.countAction(WithheldReplies, len(update.Readers))
	}
	s.Stream.Send(update)
}

// sendWorkerResponse sends a true directory update when it is outdated.
func (r *assignmentReplayer) sendWorkerResponse(s *stream, response *workerpb.WorkerResponse) {
	if response.Directory == nil {
		r.omissionFault.sendWorkerResponse(s, response)
		return
	}
	// The manager reuses the memory of the proofs.
	response = response.CloneVT()
	time.AfterFunc(staleDirectoryDelay, func() { s.Stream.Send(response) })
}

// sendReplicaUpdate makes a concentrator respond from an outdated directory.
func (*assignmentReplayer) sendReplicaUpdate(s *stream, update *workerpb.ReplicaUpdate) {
	if update.IsLast {
		time.AfterFunc(staleDirectoryDelay, func() { s.Stream.Send(update) })
	} else {
		s.Stream.Send(update)
	}
}
