package state

import (
	"encoding/binary"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// listRaiseRemedies occasionally returns a command that removes the first obstacle to the raise to level. Some obstacles end by themselves.
func (g *historyGenerator) listRaiseRemedies(level uint32) (commands [][]byte) {
	if level < 5 || !g.drawOneIn(4) {
		return nil
	}
	obstacles := g.state.PlanRaise().Obstacles
	if len(obstacles) == 0 || obstacles[0] == g.state.orchestrator.ExplainRestoreGrace() {
		return nil
	}
	name := strings.Split(obstacles[0], `"`)[1]
	remedy := buildRemoveService(name)
	if !strings.HasPrefix(obstacles[0], "service ") {
		_, exists := g.state.Fleet().FindWorkerByName(name)
		remedy = &api.Operation{Kind: &api.Operation_RemoveWorker{RemoveWorker: &api.RemoveWorker{Name: name, Force: exists}}}
	}
	return [][]byte{g.encodeCommand("root", remedy)}
}

// addVolumeReports adds what the agents of feature level 5 state: their stores, the outcomes of their orders, and their markers after a restore.
func (g *historyGenerator) addVolumeReports(report *statepb.Report) {
	fleet := g.state.getStore()
	if !g.hasContainers || g.state.IsBelowLevel5() {
		return
	}
	for index, w := range fleet.Workers.Ascend(0) {
		storeKey := derivePublicKey("store of " + w.Spec.Name)
		if w.StoreStatus == nil && w.Spec.Runtime == api.Runtime_RUNTIME_CONTAINER {
			report.WorkerConditions = append(report.WorkerConditions, &statepb.WorkerCondition{WorkerKey: w.Spec.Key, VolumeStore: &api.VolumeStoreStatus{Key: storeKey}})
		}
		for _, update := range g.listStoreUpdates(w) {
			if update.WorkerIndex, update.StoreKeyPrefix = index, binary.BigEndian.Uint64(storeKey); fleet.NeedsVolumeUpdate(update) {
				report.VolumeUpdates = append(report.VolumeUpdates, update)
			}
		}
	}
}

func (g *historyGenerator) listStoreUpdates(w *store.Worker) (updates []*statepb.VolumeUpdate) {
	catalog := &g.state.getStore().Catalog
	assignment, _, _ := g.state.Fleet().GetAssignment(w.Index)
	if assignment.RestoreId == 0 {
		for _, order := range assignment.CopyOrders {
			outcome := statepb.CopyOutcome_COPY_OUTCOME_DONE
			if g.drawOneIn(20) {
				outcome = statepb.CopyOutcome(1 + g.random.IntN(4))
			}
			updates = append(updates, &statepb.VolumeUpdate{CopyId: order.Marker.CopyId, MarkerVersion: order.Marker.Version, Outcome: outcome})
		}
		return updates
	}
	// The store has most copies of the backup, and some that have replaced those of other stores since.
	for instance := catalog.SeekInstance(0); instance != nil; instance = catalog.SeekInstance(instance.Key + 1) {
		id, variant := instance.CopyId, (instance.Key+uint64(w.Index)+g.seed)%5
		if id == 0 || (catalog.GetCopy(id).StoreId != w.StoreID && variant != 0) {
			continue
		}
		if variant == 0 {
			id = 1 + instance.Key<<8 + uint64(w.Index)
		}
		marked := &statepb.MarkedVolume{Definition: catalog.GetVolume(store.GetVolumeID(instance.Key)).Definition, Numbers: []uint32{store.GetInstanceNumber(instance.Key)}}
		marker := &statepb.CopyMarker{CopyId: id, Version: 2, IsActive: variant != 1, Volumes: []*statepb.MarkedVolume{marked}}
		updates = append(updates, &statepb.VolumeUpdate{RestoreId: assignment.RestoreId, CopyId: id, Marker: marker})
	}
	return append(updates, &statepb.VolumeUpdate{RestoreId: assignment.RestoreId, MarkerCount: uint32(len(updates))})
}

func (g *historyGenerator) drawVolumeOperation(worker string) *api.Operation {
	catalog := &g.state.getStore().Catalog
	if catalog.GetRestoreID() != 0 {
		finish := &api.FinishRestore{WithoutWorkers: g.state.Fleet().DescribeVolumeCluster().AwaitedWorkers}
		return &api.Operation{Kind: &api.Operation_FinishRestore{FinishRestore: finish}}
	}
	instance := catalog.SeekInstance(store.MakeInstanceKey(g.random.Uint32N(uint32(catalog.CountVolumes())+1), g.random.Uint32N(3)))
	name, number := catalog.GetVolume(store.GetVolumeID(instance.GetKey())).GetName(), store.GetInstanceNumber(instance.GetKey())
	copyID := drawElement(g.random, append([]uint64{instance.GetCopyId()}, instance.GetOtherCopyIds()...)...)
	return drawElement(g.random,
		&api.Operation{Kind: &api.Operation_SelectVolume{SelectVolume: &api.SelectVolume{Volume: name, Instance: number, CopyId: copyID}}},
		&api.Operation{Kind: &api.Operation_MoveVolume{MoveVolume: &api.MoveVolume{Volume: name, Instance: number, Worker: worker, WithoutData: true}}},
		&api.Operation{Kind: &api.Operation_RemoveVolume{RemoveVolume: &api.RemoveVolume{Volume: name, CopyId: drawElement(g.random, 0, copyID)}}})
}

// addWorkloadControls gives some specs of feature level 5 canaries, a priority or a GPU.
func (g *historyGenerator) addWorkloadControls(spec *api.ServiceSpec) {
	if g.state.IsBelowLevel5() {
		return
	}
	if spec.Update != nil && !spec.Job {
		spec.Update.Canaries = drawElement[uint32](g.random, 0, 1, 2)
	}
	spec.Priority = drawElement(g.random, api.Priority_PRIORITY_NORMAL, api.Priority_PRIORITY_LOW)
	spec.Task.Gpus = drawElement[uint32](g.random, 0, 0, 0, 1)
}

func (g *historyGenerator) drawWorkloadControl(service, worker string) *api.Operation {
	current := g.state.getServiceRevision(service)
	update := &api.ServiceInfo{Spec: &api.ServiceSpec{Name: service}, Id: current.Id, Revision: current.Revision}
	if g.drawOneIn(2) {
		return g.drawJobOperation(service)
	}
	return drawElement(g.random, update.MakePromotion(), update.MakeAbort(),
		&api.Operation{Kind: &api.Operation_PauseService{PauseService: &api.PauseService{Name: service}}},
		&api.Operation{Kind: &api.Operation_ResumeService{ResumeService: &api.ResumeService{Name: service}}},
		&api.Operation{Kind: &api.Operation_UpdateWorker{UpdateWorker: &api.UpdateWorker{Name: worker, Gpus: new(g.random.Uint32N(3))}}})
}
