package byzantine

import (
	"crypto/rand"
	"slices"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/secret"
)

// replacementRecorder learns the staged manager set from the administrator's commands.
type replacementRecorder struct {
	mutex  sync.Mutex
	begin  *api.BeginReplacement
	offers []*api.KeyOffer
}

func (r *replacementRecorder) recordOperation(operation *api.Operation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if begin := operation.GetBeginReplacement(); begin != nil {
		r.begin = begin
	} else if stage := operation.GetStageManagerSet(); stage != nil {
		r.offers = stage.Offers
	}
}

// getStagedSet returns a set without four managers unless both commands were recorded.
func (r *replacementRecorder) getStagedSet(epoch uint64) *api.ManagerSet {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	set := &api.ManagerSet{Epoch: epoch}
	for _, offer := range r.offers {
		set.Managers = append(set.Managers, offer.Manager)
	}
	if r.begin != nil && int(r.begin.Index) <= len(set.Managers) {
		set.Managers = slices.Insert(set.Managers, int(r.begin.Index), r.begin.Newcomer)
	}
	return set
}

func (f *assignmentForger) editClientRequest(_ *stream, request *api.ClientRequest) bool {
	for _, signed := range request.Commands {
		if command := (&api.Command{}); command.UnmarshalVT(signed.Command) == nil && len(command.Operations) == 1 {
			f.replacement.recordOperation(command.Operations[0])
		}
	}
	return false
}

// sendClientResponse replaces the manager's dealings by validly signed false ones, or withholds them if it has missed the staging.
func (f *assignmentForger) sendClientResponse(s *stream, response *api.ClientResponse) {
	if response.Dealings == nil {
		f.omissionFault.sendClientResponse(s, response)
		return
	}
	batch, signer := &api.DealingBatch{}, f.epoch.signer
	_ = batch.UnmarshalVT(response.Dealings.Batch) // The manager's own batches are well-formed.
	staged, err := certificate.NewManagers(signer.Managers.ClusterID(), f.replacement.getStagedSet(signer.Managers.Epoch()+1))
	if err != nil {
		return
	}
	handover := secret.Handover{Current: signer.Managers, Staged: staged}
	for index, genuine := range batch.Dealings {
		// 31 random bytes are a scalar. The subshares of this dealing match its points, so only the other dealers' points expose it.
		falseShare := make([]byte, 32)
		rand.Read(falseShare[:31])
		forged, err := handover.Deal(signer.Index, genuine.Name, genuine.Digest, falseShare)
		if err != nil {
			return
		}
		if member := index / 2 % certificate.ManagerCount; index%2 == 1 && len(genuine.SealedSubshares) > 0 {
			// The true points, and a false subshare that only one manager can notice.
			genuine.SealedSubshares[member] = forged.SealedSubshares[member]
		} else {
			batch.Dealings[index] = forged
		}
	}
	f.faulty.countAction(FalseDealings, len(batch.Dealings))
	s.Stream.Send(&api.ClientResponse{Id: response.Id, Dealings: handover.SignDealings(signer.Key, batch.Dealings)})
}
