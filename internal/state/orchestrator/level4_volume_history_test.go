package orchestrator

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// volumeHistory renames, recreates, scales and moves one database beside other services that mount its volume, while workers
// fail, are removed and act on old assignments. Its operator never asks for a second copy or a second writer.
type volumeHistory struct {
	*simulation
	random *rand.Rand
	oracle *volumeOracle
	db     *api.ServiceSpec
	// mount is the database's volume, which db lacks for a while in some histories.
	mount     *api.Mount
	isPerSlot bool
	isCutOff  map[string]bool
	// raisesLevel is set if the history starts at feature level 3, and avoids that level's faults until the raise.
	raisesLevel             bool
	workerCount, imageCount int
	trace                   *strings.Builder
	// hasTransfers enables submitTransferCommand. previousDatabase is the service that is passing the volume to db, or nil.
	hasTransfers     bool
	previousDatabase *api.ServiceSpec
	// wasPreviousRunning is set if previousDatabase was writing the volume when the transfer began.
	wasPreviousRunning bool
	// changesProgram lets renameDatabase change the command.
	changesProgram bool
}

func newVolumeHistory(t reporter, seed uint64) *volumeHistory {
	h := &volumeHistory{random: rand.New(rand.NewPCG(seed, 2)), isCutOff: map[string]bool{}}
	if h.raisesLevel = getFeatureLevel(pinLevel4(t)) == 4 && seed%4 == 1; h.raisesLevel {
		t = level3Reporter{t}
	}
	h.simulation = newSimulation(pinLevel4(t))
	if h.checked = seed%8 < 2; h.random.IntN(4) == 0 {
		h.budget = &tinyBudget
	}
	h.oracle = &volumeOracle{contents: map[string]*volumeContent{}}
	h.oracle.simulation, h.oracle.violations = h.simulation, map[invariant]string{}
	h.mount = pickOne(h.random, localMount, localMount, bindMount, &api.Mount{Source: "data", Target: "/data", VolumeDriver: "nfs"}).CloneVT()
	if h.isPerSlot = h.mount.Type != api.MountType_MOUNT_TYPE_BIND && h.random.IntN(3) == 0; h.isPerSlot {
		h.mount.Source = "data-{{ .Task.Slot }}"
	}
	h.db = makeDatabaseSpec("", 1)
	h.db.Update = &api.UpdatePolicy{StartFirst: h.random.IntN(2) == 0, MonitorMs: new(uint32(1000))}
	h.db.Restart = &api.RestartPolicy{DelayMs: new(pickOne[uint32](h.random, 0, 1500))}
	return h
}

func (h *volumeHistory) logf(format string, arguments ...any) {
	if h.trace != nil && len(h.oracle.violations) == 0 {
		fmt.Fprintf(h.trace, format+"; ", arguments...)
	}
}

func (h *volumeHistory) run() {
	h.runVolumeBlock(func(o *Orchestrator) {
		for range 3 + h.random.IntN(2) {
			h.addWorker(o)
		}
		h.db.Replicas = new(1 + h.random.Uint32N(3))
		h.deployDatabase(o, "good")
	})
	// A scale-down without a volume leaves any slot number.
	h.runVolumeBlock(func(o *Orchestrator) { h.scaleDatabase(o, 1) })
	h.runVolumeBlock(func(o *Orchestrator) {
		if h.random.IntN(2) == 0 {
			h.toggleHelper(o)
		}
	})
	h.runVolumeBlock(func(o *Orchestrator) {
		h.setMounts(true)
		h.deployDatabase(o, "good")
	})
	for index := range blocksPerHistory {
		h.runVolumeBlock(func(o *Orchestrator) {
			if h.raisesLevel && index == blocksPerHistory/4 {
				h.logf("raise")
				o.RaiseFeatureLevel(4)
			}
			for h.random.IntN(8) == 0 {
				h.changeWorker(o)
			}
			for h.random.IntN(6) == 0 {
				h.submitCommand(o)
			}
		})
	}
	h.checkConvergence()
}

func (h *volumeHistory) awaitsRaise(o *Orchestrator) bool {
	return h.raisesLevel && o.store.IsBelowLevel4()
}

// checkConvergence repairs all workers, and expects the database to run once the operator has done what its messages say.
func (h *volumeHistory) checkConvergence() {
	h.runVolumeBlock(func(o *Orchestrator) {
		h.repairWorkers(o)
		h.finishTransfer(o)
		if h.db.Global {
			h.renameDatabase(o, h.db.Name, false)
		}
		h.setMounts(true)
		h.db.Replicas = new(uint32(1))
		h.deployDatabase(o, "good")
	})
	for range 1200 {
		h.runVolumeBlock(h.resolveWaits)
		if info := h.getService(h.db.Name); info.GetUpdatedTasks() == 1 && info.GetRunningTasks() == 1 {
			slot := h.listAssignedTasks(h.db.Name)[0].GetSlot()
			for lower := uint32(1); h.isPerSlot && lower < slot; lower++ {
				h.oracle.check(h.oracle.getContent(expandDataVolume(h.mount, lower)).newestVersion == 0, currentContent,
					"the only replica has slot %d, and slot %d has had data", slot, lower)
			}
			return
		}
	}
	h.oracle.check(false, convergence, "the database has not recovered: %v", h.listTasks(""))
}

// resolveWaits runs the move or the release that the message of a pending task of the database asks for.
func (h *volumeHistory) resolveWaits(o *Orchestrator) {
	if h.fleet.store.LookUpService(h.db.Name) == nil {
		return
	}
	mayHaveOtherWriter := h.hasTransfers || o.store.LookUpService("sidecar") != nil
	for _, info := range h.listTasks(h.db.Name) {
		isReason := func(text string) bool { return strings.Contains(info.GetMessage(), text) }
		if _, advice, isFenced := strings.Cut(info.GetMessage(), "if that machine is off, 'node rm "); isFenced {
			workerName, _, _ := strings.Cut(advice, "'")
			o.ReleaseRemovedWorker(&api.RemoveWorker{Name: workerName})
		}
		if slices.ContainsFunc([]string{"has been removed", "different copies", "two workers"}, isReason) || mayHaveOtherWriter && isReason("its own copy") ||
			h.hasTransfers && isReason("accept the former") {
			worker := h.oracle.getContent(expandDataVolume(h.mount, info.GetSlot())).newestWorker
			if !o.store.WorkersByName.Has(worker) {
				worker = h.pickWorker(o).Spec.GetName()
			}
			h.moveDatabase(o, info.GetSlot(), worker)
		}
	}
}

func (h *volumeHistory) runVolumeBlock(apply func(*Orchestrator)) {
	h.timeMs += pickOne[int64](h.random, 400, 1000, 1000)
	h.logf("\n%d", h.height+1)
	var statusUpdates []*statepb.TaskStatusUpdate
	for index, w := range h.fleet.store.Workers.Ascend(0) {
		name := w.Spec.GetName()
		isReachable := !h.isCutOff[name] && h.random.IntN(4) > 0
		if isReachable {
			assignment, _, _ := newReader(h.fleet).GetAssignment(index)
			h.oracle.receiveTasks(name, assignment)
		}
		for _, p := range h.oracle.processes {
			if p.worker == name {
				h.advanceProcess(p)
			}
		}
		if isReachable && h.random.IntN(4) > 0 {
			statusUpdates = append(statusUpdates, h.collectStatusUpdates(w)...)
		}
	}
	h.runBlock(func(o *Orchestrator) {
		for _, statusUpdate := range statusUpdates {
			o.ApplyStatusUpdate(statusUpdate)
		}
		apply(o)
	})
	if h.isPerSlot {
		h.oracle.updateFirstSlot()
	}
	h.oracle.processes = slices.DeleteFunc(h.oracle.processes, func(p *volumeProcess) bool {
		return (p.killAtMs != 0 && p.killAtMs <= h.timeMs) || (p.isOmitted && !p.isRunning() && h.fleet.store.FindTask(p.id) == nil)
	})
	if h.checked && h.height%16 == 0 && !h.fleet.store.IsBelowLevel4() {
		restored, err := reloadFleet(h.fleet)
		h.requireNoError(err)
		h.requireEqualFleets(restored)
		h.fleet = restored
	}
	if h.trace != nil {
		h.logf("=> %v", h.oracle.processes)
	}
}

func (h *volumeHistory) advanceProcess(p *volumeProcess) {
	switch {
	case h.random.IntN(3) == 0:
	case strings.HasPrefix(p.image, "db:missing") && !p.hasExited:
		p.hasExited, p.exitCode = true, -1
	case h.oracle.mayStartProcess(p):
		h.oracle.startProcess(p)
	case p.isRunning() && p.image == "job":
		p.hasExited = true
	case p.isRunning() && (strings.HasPrefix(p.image, "db:crash") || (p.isOmitted && h.random.IntN(2) == 0)):
		p.hasExited, p.exitCode = true, 1
	}
}

// collectStatusUpdates returns what the managers report of w. For a stopping task that is only its exit.
func (h *volumeHistory) collectStatusUpdates(w *store.Worker) (statusUpdates []*statepb.TaskStatusUpdate) {
	for t := range w.Tasks.All() {
		statusUpdate := &statepb.TaskStatusUpdate{TaskId: t.ID, Exited: true}
		if index := slices.IndexFunc(h.oracle.processes, func(p *volumeProcess) bool { return p.id == t.ID }); index >= 0 {
			if p := h.oracle.processes[index]; !t.IsStopping() || p.isRunning() || (p.hasExited && h.awaitsRaise(h.fleet)) {
				statusUpdate.Started, statusUpdate.Healthy, statusUpdate.Exited, statusUpdate.ExitCode = p.hasRun, p.hasRun, p.hasExited, p.exitCode
				statusUpdate.Prepared = p.isHeld && !strings.HasPrefix(p.image, "db:missing")
			}
		}
		statusUpdates = append(statusUpdates, statusUpdate)
	}
	return statusUpdates
}

func (h *volumeHistory) addWorker(o *Orchestrator) {
	worker := makeWorkerSpec(h.workerCount)
	worker.Runtime = api.Runtime_RUNTIME_CONTAINER
	h.workerCount++
	_, err := o.AddWorker(h.nextCommandID(), worker)
	h.requireNoError(err)
}

func (h *volumeHistory) pickWorker(o *Orchestrator) *store.Worker {
	return o.store.Workers.Get(h.random.Uint32N(uint32(o.store.Workers.Len())))
}

func (h *volumeHistory) repairWorkers(o *Orchestrator) {
	clear(h.isCutOff)
	for index := range uint32(o.store.Workers.Len()) {
		o.SetWorkerUp(index)
		h.submitAvailability(o, o.store.Workers.Get(index).Spec.GetName(), active)
	}
}

func (h *volumeHistory) changeWorker(o *Orchestrator) {
	w := h.pickWorker(o)
	name, change := w.Spec.GetName(), pickOne(h.random, "cut off", "down", "repair", "repair", "repair", "drain", "pause", "crash", "remove")
	h.logf("%s %s", change, name)
	switch change {
	case "cut off":
		h.isCutOff[name] = true
	case "down":
		h.isCutOff[name] = true
		o.SetWorkerDown(w.Index)
	case "repair":
		h.repairWorkers(o)
	case "drain":
		h.submitAvailability(o, name, drain)
	case "pause":
		h.submitAvailability(o, name, pause)
	case "crash":
		for _, p := range h.oracle.processes {
			if p.worker == name && p.isRunning() {
				p.hasExited, p.exitCode = true, 1
			}
		}
	case "remove":
		if !h.awaitsRaise(o) {
			h.replaceWorker(o, w)
		}
	}
}

// replaceWorker removes w. If it is down it is off, and otherwise its processes end within their grace period.
func (h *volumeHistory) replaceWorker(o *Orchestrator, w *store.Worker) {
	const stopMs = 12_000
	name := w.Spec.GetName()
	for _, p := range h.oracle.processes {
		if p.worker == name {
			p.killAtMs, p.isOmitted, p.hasExited = h.timeMs+stopMs, true, p.hasExited || w.Down
		}
	}
	_, err := o.RemoveWorker(h.nextCommandID(), &api.RemoveWorker{Name: name, Force: true})
	h.requireNoError(err)
	h.addWorker(o)
}

// setMounts gives the database its volume or none, after up to nine caches.
func (h *volumeHistory) setMounts(hasVolume bool) {
	var mounts []*api.Mount
	for index := range pickOne(h.random, 0, 0, 0, 9) * store.CountIf(!h.fleet.store.IsBelowLevel4() || !h.raisesLevel) {
		mounts = append(mounts, &api.Mount{Source: fmt.Sprint("cache-", h.imageCount, "-", index), Target: fmt.Sprint("/cache", index)})
	}
	if hasVolume {
		mounts = append(mounts, h.mount)
	}
	h.db.Task.Container.Mounts = mounts
}

func (h *volumeHistory) deployDatabase(o *Orchestrator, behavior string) {
	h.imageCount++
	h.db.Task.Image = fmt.Sprintf("db:%s-%d", behavior, h.imageCount)
	h.submitDeploy(o, h.db)
}

func (h *volumeHistory) scaleDatabase(o *Orchestrator, replicas uint32) {
	if h.db.Global {
		return
	}
	h.db.Replicas = &replicas
	h.submitScale(o, h.db.Name, replicas)
}

// renameDatabase replaces the database by a service with name, in either order. A global one is constrained to one worker.
func (h *volumeHistory) renameDatabase(o *Orchestrator, name string, isGlobal bool) {
	oldName := h.db.Name
	removesFirst := name == oldName || h.random.IntN(2) == 0
	if removesFirst {
		h.requireNoError(o.RemoveService(h.nextCommandID(), &api.RemoveService{Name: oldName}))
	}
	worker := h.oracle.getContent(h.mount.Source).newestWorker
	if h.db.Global || h.db.Replicas == nil {
		h.db.Replicas = new(uint32(1))
	}
	if h.changesProgram {
		h.db.Task.Command = []string{pickOne(h.random, "serve", "verbose")}
	}
	h.db.Name, h.db.Global, h.db.Placement = name, isGlobal && !h.isPerSlot && worker != "", nil
	if h.db.Global {
		h.db.Replicas, h.db.Placement = nil, &api.Placement{Constraints: []string{"node.hostname==" + worker}}
	}
	h.deployDatabase(o, "good")
	if !removesFirst {
		h.requireNoError(o.RemoveService(h.nextCommandID(), &api.RemoveService{Name: oldName}))
	}
}

// toggleHelper creates or removes a backup service, an initialization job, or a service that writes beside the database.
func (h *volumeHistory) toggleHelper(o *Orchestrator) {
	helper := makeDatabaseSpec("good", 1, h.mount.CloneVT())
	helper.Name = pickOne(h.random, "backup", "job", "sidecar")
	h.logf("%s", helper.Name)
	switch {
	case o.store.LookUpService(helper.Name) != nil:
		h.requireNoError(o.RemoveService(h.nextCommandID(), &api.RemoveService{Name: helper.Name}))
		return
	case helper.Name == "backup":
		helper.Task.Container.Mounts[0].ReadOnly = true
	case helper.Name == "job":
		helper.Job, helper.Task.Image = true, "job"
		helper.Restart = &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_ON_FAILURE}
	}
	h.submitDeploy(o, helper)
}

func (h *volumeHistory) moveDatabase(o *Orchestrator, slot uint32, worker string) {
	hasVolume := slices.Contains(h.db.Task.Container.Mounts, h.mount)
	if hasVolume && o.MoveTask(h.nextCommandID(), &api.MoveTask{Service: h.db.Name, Slot: slot, Worker: worker}) == nil {
		h.logf("moved %d to %s", slot, worker)
		h.oracle.copyVolume(expandDataVolume(h.mount, slot), worker, o.store.MakeTaskID(o.store.TaskSequence+1, 0))
	}
}

// restoreBackup continues as a restored cluster, whose predecessor has replaced the running writers of shared volumes. Their
// replacements run until their workers have moved.
func (h *volumeHistory) restoreBackup(o *Orchestrator) {
	const moveMs = 60_000
	for _, p := range h.oracle.processes {
		s := o.store.LookUpService(p.service)
		isOnlyTask := s != nil && s.Slots.Len() == 1 && s.PhaseCounts[store.PhaseSteady] == 1 && s.StoppingTasks.Len() == 0
		if p.isDatabase && p.isShared && p.isRunning() && isOnlyTask && o.store.FindTask(p.id).IsServing() {
			replacement := *p
			replacement.id, replacement.worker, replacement.killAtMs = 0, "unmoved", h.timeMs+moveMs
			p.hasExited, p.exitCode = true, -1
			h.oracle.processes = append(h.oracle.processes, &replacement)
		}
	}
	o.PrepareRestore()
}

func (h *volumeHistory) submitCommand(o *Orchestrator) {
	if h.submitTransferCommand(o) {
		return
	}
	command := pickOne(h.random, "update", "update", "scale", "scale", "helper", "helper", "rename", "rename", "mode", "mounts",
		"move", "resolve", "resolve", "rebalance", "restore")
	if h.awaitsRaise(o) && command != "helper" && command != "move" {
		command = "update"
	}
	h.logf("%s", command)
	switch command {
	case "update":
		h.deployDatabase(o, pickOne(h.random, "good", "good", "good", "crash", "missing"))
	case "scale":
		h.scaleDatabase(o, h.random.Uint32N(2+2*uint32(store.CountIf(h.isPerSlot))))
	case "helper":
		h.toggleHelper(o)
	case "rename", "mode":
		h.renameDatabase(o, pickOne(h.random, "db", "db2", "db3"), command == "mode")
	case "mounts":
		h.setMounts(h.isPerSlot || h.random.IntN(3) > 0)
		h.deployDatabase(o, "good")
	case "move":
		if !h.db.Global {
			h.moveDatabase(o, 1+h.random.Uint32N(3), h.pickWorker(o).Spec.GetName())
		}
	case "resolve":
		h.resolveWaits(o)
	case "rebalance":
		_ = o.RebalanceService(h.nextCommandID(), &api.RebalanceService{Name: h.db.Name})
	case "restore":
		if h.random.IntN(4) == 0 {
			h.restoreBackup(o)
		}
	}
	h.logf("%s %v global:%t replicas:%d mounts:%d", h.db.Name, h.db.Task.Command, h.db.Global, h.db.GetReplicas(), len(h.db.Task.Container.Mounts))
}

func TestRandomHistoriesOfSeveralServicesKeepEachVolume(t *testing.T) {
	checkVolumeHistories(t, func(*volumeHistory) {})
}

func TestRandomHistoriesWithTransfersKeepEachVolume(t *testing.T) {
	checkVolumeHistories(t, func(h *volumeHistory) { h.hasTransfers = true })
}

func TestRandomHistoriesWithNewArgumentsKeepEachVolume(t *testing.T) {
	checkVolumeHistories(t, func(h *volumeHistory) { h.changesProgram = true })
}

func checkVolumeHistories(t *testing.T, configure func(*volumeHistory)) {
	shardCount := uint64(runtime.GOMAXPROCS(0))
	for shard := range shardCount {
		t.Run(fmt.Sprint(shard), func(t *testing.T) {
			t.Parallel()
			var currentSeed uint64
			defer func() { t.Logf("last seed: %d", currentSeed) }()
			for currentSeed = *firstSeed + shard; currentSeed < *firstSeed+*historyCount; currentSeed += shardCount {
				h := newVolumeHistory(t, currentSeed)
				configure(h)
				if h.run(); len(h.oracle.violations) > 0 {
					recorded := newVolumeHistory(t, currentSeed)
					recorded.trace = new(strings.Builder)
					configure(recorded)
					recorded.run()
					t.Fatalf("%s\nseed %d with {%v} violates %v", recorded.trace, currentSeed, h.mount, h.oracle.violations)
				}
			}
		})
	}
}

// Feature level 3 shows that the oracle can fail.
func TestFeatureLevel3LosesVolumesAndRunsTwoWriters(t *testing.T) {
	violationCounts := map[invariant]int{}
	for seed := range min(*historyCount, 100) {
		h := newVolumeHistory(level3Reporter{t}, seed)
		h.checked = false
		h.run()
		for violated := range h.oracle.violations {
			violationCounts[violated]++
		}
	}
	t.Logf("violations: %v", violationCounts)
	for _, expected := range []invariant{singleWriter, currentContent} {
		if violationCounts[expected] == 0 {
			t.Errorf("no history violates %q", expected)
		}
	}
}

// In this seed, a database returns to a name with slot 3, and its previous name has an outdated claim in that slot and the data in slot 1.
func TestRecordedHistoryWithAnOutdatedSlotKeepsEachVolume(t *testing.T) {
	h := newVolumeHistory(t, 12648)
	if h.run(); len(h.oracle.violations) > 0 {
		t.Errorf("the history violates %v", h.oracle.violations)
	}
}
