package dispatcher

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// The state shows a task as running until its exit has committed, however long its worker has been disconnected. A worker
// echoes a probe behind its earlier status updates, so the echo proves that this manager's view of its tasks is current.

// confirmationProbes holds the probes of ConfirmTasks on one stream. Their IDs are even and rise, and those of the pacer are odd.
type confirmationProbes struct {
	isScheduled  atomic.Bool
	lastEchoedID atomic.Uint64
}

func (d *Dispatcher) recordProbeReply(worker *workerStream, id uint64) {
	if id%2 == 1 {
		d.pacer.RecordReply(id)
		d.resources.directoryWindow.RecordReply(id, time.Now())
	} else if id > worker.probes.lastEchoedID.Load() && id <= d.lastProbeID.Load() {
		worker.probes.lastEchoedID.Store(id)
	}
}

func (d *Dispatcher) scheduleProbe(worker *workerStream) {
	if !worker.probes.isScheduled.Swap(true) {
		time.AfterFunc(probeDelay, func() {
			worker.probes.isScheduled.Store(false)
			worker.stream.Send(&workerpb.WorkerResponse{Probe: d.lastProbeID.Add(2)})
		})
	}
}

// ConfirmTasks succeeds once every task that a fresh state shows as running in service has been seen to run after the call.
// It also returns the published ports of service that workers have reported as unserved by then.
func (d *Dispatcher) ConfirmTasks(ctx context.Context, clientKey certificate.PublicKey, service string) ([]*api.UnservedPort, error) {
	committed, err := d.config.Freshness.WaitForRead(ctx)
	if err != nil {
		return nil, err
	}
	query := &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: service, OmitTasks: true}
	result := committed.State.Query(clientKey, query)
	if result.Code != api.ResultCode_RESULT_CODE_APPLIED {
		return nil, errors.New(result.Message)
	}
	fleet, earlierProbeID := committed.State.Fleet(), d.lastProbeID.Load()
	var taskIDs map[uint32][]uint64
	err = d.resources.confirmedTasks.Run(ctx, clientKey, func() (cost float64) {
		taskIDs = fleet.ListRunningTasksByWorker(service)
		for index, ids := range taskIDs {
			cost += float64(tasksPerWorkerCharge + len(ids))
			if worker := d.workers.find(index); worker != nil {
				d.scheduleProbe(worker)
			}
		}
		return cost
	})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	for _, index := range slices.Sorted(maps.Keys(taskIDs)) {
		name, worker := fleet.GetWorkerSpec(index).GetName(), d.workers.find(index)
		for worker == nil || worker.probes.lastEchoedID.Load() <= earlierProbeID {
			if worker == nil || wait.Sleep(ctx, probeDelay) != nil {
				return nil, fmt.Errorf("worker %q does not respond", name)
			}
		}
		if !d.config.Witness.AreTasksLive(worker.stream.PeerKey(), taskIDs[index]) {
			return nil, fmt.Errorf("a task has exited on worker %q", name)
		}
	}
	getWorkerName := func(index uint32) string { return fleet.GetWorkerSpec(index).GetName() }
	unserved, examinedCount := d.workers.unservedPorts.list(result.Services[0].GetSpec().GetTask().GetPorts(), taskIDs, getWorkerName)
	d.resources.confirmedTasks.Charge(clientKey, float64(examinedCount), time.Now())
	return unserved, nil
}
