package store

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// rules has the methods that an earlier feature level replaces, apart from those of volumeModel. The current rule is the method
// of currentRules, which stands beside its callers. The rules of an earlier level embed those of the next one, and replace only
// what differs.
type rules interface {
	// The directory.

	listEndpointAttachments(template *Template) []directory.Selection
	listDirectoryEntries(s *Service) (entries []directoryEntry)
	replaceMarkerNames(serviceID uint64, previous, next *ServiceConfig)
	checkHostPorts(existing *Service, next *api.ServiceSpec) error
	checkPortReservations(existing *Service, next *api.ServiceSpec) error
	allocateServiceIndex() uint32

	// Workers.

	findKeyCollision(key string, runtime api.Runtime) *api.WorkerSpec
	needsRuntimeApproval(w *Worker, condition *statepb.WorkerCondition) bool
	resolveAppliedTunnel(w *Worker, stated *api.WorkerTunnel) *api.WorkerTunnel
	resolveStoreStatus(w *Worker, status *api.VolumeStoreStatus) *api.VolumeStoreStatus

	// Services.

	appendWorkerRequirements(key []byte, r *ParsedRevision) []byte
	getMaxStopMs(task *api.TaskSpec) int64
	mayPullWith(s *Service, task *api.TaskSpec, version uint64) bool
}

type currentRules struct{ *Store }

func (st *Store) getRules() rules {
	var level2 level2Rules
	level2.Store = st
	return SelectByLevel[rules](st.FeatureLevel, level2, level2, level2.level3Rules, level2.level4Rules, level2.level5Rules, level2.currentRules)
}

// SelectByLevel returns the argument for featureLevel. A store without a level counts as level 1.
func SelectByLevel[T any](featureLevel uint32, level1, level2, level3, level4, level5, current T) T {
	return [...]T{level1, level1, level2, level3, level4, level5, current}[min(featureLevel, 6)]
}
