package orchestrator

import (
	"math/bits"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// setGPUCount returns current, the spec of w, with count GPUs. No task may have one of those that it removes.
func setGPUCount(w *store.Worker, current *api.WorkerSpec, count uint32) (*api.WorkerSpec, error) {
	if usedCount := bits.Len64(w.GetUsedGPUMask()); count < uint32(usedCount) {
		return nil, rejection.New(api.ResultCode_RESULT_CODE_CONFLICT,
			"a task on worker %q has GPU %d, so the count cannot fall to %d; drain the worker first", current.GetName(), usedCount-1, count)
	}
	next := current.CloneVT()
	next.Gpus = count
	next, err := spec.NormalizeWorker(next)
	return next, rejection.WrapInvalid(err)
}
