package oracle

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

const (
	workerCPUMillis = 4000
	// maxMachines leaves a worker for each instance that the replicas of a history can need of one source. Steps other than
	// remedies add only a third of them.
	maxMachines = 18
	// maxQuietRounds bounds the wait for a cluster whose tasks keep failing.
	maxQuietRounds = 12
)

type revisionKey struct{ serviceID, revision uint64 }

// identity is a name and a key that the agent of a machine has or had.
type identity struct {
	name    string
	key     []byte
	machine *machine
}

// world is the state of one history.
type world struct {
	profile         profile
	cluster         *cluster
	machines        []*machine
	identities      []*identity
	sharedDirectory *directory
	ledger          *ledger
	moves           moveTracker

	// services is sorted by name, and revisions has every spec that a service has had.
	services  []*api.ServiceInfo
	revisions map[revisionKey]*api.ServiceSpec
	tasks     map[uint64]*task
	// omittedServices holds the services that the operator has deleted from their stack file, and has not pruned.
	omittedServices map[string]bool
	backup          *backup
	// awaitsRaise is set while a history that will raise the level runs at level 4. The ledger then judges nothing.
	awaitsRaise bool
	// level4Mounts has the local mounts of the replicas that have started before the raise, oldest first.
	level4Mounts []level4Mount
	// level4Machines has the machine that last had each worker name before the raise.
	level4Machines map[string]*machine
	// isRepaired is set once every program works.
	isRepaired bool
	// cancelAdvice holds the rejections of the current round of remedies that advise the cancellation of a move.
	cancelAdvice []string

	random     *rand.Rand
	statistics *Statistics
	// transcript is nil unless the history is recorded.
	transcript *bytes.Buffer
}

func newWorld(p profile, statistics *Statistics, transcript *bytes.Buffer) *world {
	w := &world{
		profile: p, cluster: newCluster(p.level), sharedDirectory: &directory{name: "the file server"}, ledger: newLedger(),
		revisions: map[revisionKey]*api.ServiceSpec{}, tasks: map[uint64]*task{}, omittedServices: map[string]bool{},
		level4Machines: map[string]*machine{},
		awaitsRaise:    p.raisesLevel, random: rand.New(rand.NewPCG(0, 0)), statistics: statistics,
	}
	var operations []*api.Operation
	for _, name := range serviceNames {
		operations = append(operations, &api.Operation{Kind: &api.Operation_UpdateGrant{UpdateGrant: &api.UpdateGrant{
			Service: name, AddPermissions: []string{"bind:" + hostPath, "external-volume:" + externalName, "volume-driver:local"},
		}}})
	}
	for range p.workerCount {
		m := w.addMachine()
		w.createIdentity(m, "w"+strconv.Itoa(m.storeID))
		operations = append(operations, buildAddWorker(m.workerName, m.workerKey))
	}
	if result := w.submitCommand(operations...); !isApplied(result) {
		reportViolation(BrokenContract, "the setup is rejected: %s", result.Message)
	}
	w.runRounds(2, fullPace)
	w.transcript = transcript
	return w
}

func buildAddWorker(name string, key []byte) *api.Operation {
	return &api.Operation{Kind: &api.Operation_AddWorker{AddWorker: &api.AddWorker{Spec: &api.WorkerSpec{
		Name: name, Key: key, Region: "east", Address: name, CpuMillis: workerCPUMillis, MemoryMib: 4096, Runtime: api.Runtime_RUNTIME_CONTAINER,
	}}}}
}

func (w *world) addMachine() *machine {
	w.machines = append(w.machines, newMachine(len(w.machines)+1))
	return w.machines[len(w.machines)-1]
}

// createIdentity gives the agent of m a new key.
func (w *world) createIdentity(m *machine, workerName string) {
	m.workerName, m.workerKey = workerName, deriveKey("worker "+strconv.Itoa(len(w.identities)))
	w.identities = append(w.identities, &identity{workerName, m.workerKey, m})
	if w.isAtLevel4() {
		w.level4Machines[workerName] = m
	}
}

func (w *world) isAtLevel4() bool { return w.cluster.state.IsBelowLevel5() }

func (w *world) isEnrolled(m *machine) bool {
	if m.workerKey == nil {
		return false
	}
	_, found := w.cluster.state.Fleet().FindWorkerByKey([32]byte(m.workerKey))
	return found
}

// findFirst returns the first of values that isSelected accepts, or nil.
func findFirst[T any](values []*T, isSelected func(*T) bool) *T {
	if index := slices.IndexFunc(values, isSelected); index >= 0 {
		return values[index]
	}
	return nil
}

func filterValues[T any](values []T, isSelected func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(values), func(value T) bool { return !isSelected(value) })
}

// chooseValue returns a random element of values, or the zero value if there is none.
func chooseValue[T any](random *rand.Rand, values ...T) (value T) {
	if len(values) > 0 {
		value = values[random.IntN(len(values))]
	}
	return value
}

func (w *world) findMachineByKey(workerKey []byte) *machine {
	return findFirst(w.machines, func(m *machine) bool { return bytes.Equal(m.workerKey, workerKey) })
}

func (w *world) findService(name string) *api.ServiceInfo {
	return findFirst(w.services, func(service *api.ServiceInfo) bool { return service.Spec.Name == name })
}

// submitCommand executes operations as one command. Its caller tells the ledger what an applied command means before the next round.
func (w *world) submitCommand(operations ...*api.Operation) *api.Result {
	w.registerTasks()
	w.recordExistingInstances()
	result := w.cluster.executeCommand(operations)
	w.statistics.countEvent(commandsEvent)
	w.logCommand(operations, result)
	w.refreshServices()
	return result
}

// recordExistingInstances tells the ledger what the operator can see before a command.
func (w *world) recordExistingInstances() {
	instances := w.cluster.listInstances()
	for _, instance := range instances {
		name := w.getInstanceName(instance)
		if current, _ := instance.SplitCopies(); instance.Number != 0 {
			w.ledger.recordExistingInstance(name, w.findDirectory(current))
		}
		if statepb.IsMigratedCopy(instance.CopyId) &&
			slices.ContainsFunc(instances, func(other *api.VolumeInstanceInfo) bool { return other != instance && other.CopyId == instance.CopyId }) {
			w.ledger.level4Sharers[name] = true
		}
	}
}

// refreshServices reads the services, which commands and automatic rollbacks change.
func (w *world) refreshServices() {
	w.services = w.cluster.listServices()
	for _, service := range w.services {
		key := revisionKey{service.Id, service.Revision}
		if w.revisions[key].EqualVT(service.Spec) {
			continue
		}
		w.revisions[key] = service.Spec
		for _, t := range w.tasks {
			if t.serviceID == service.Id {
				t.laterSpecs = append(t.laterSpecs, service.Spec)
			}
		}
	}
}

// registerTasks records each task when its worker may first start it.
func (w *world) registerTasks() {
	for _, m := range w.machines {
		if !w.isEnrolled(m) {
			continue
		}
		for _, assigned := range w.cluster.assignments[string(m.workerKey)].GetTasks() {
			if t := w.tasks[assigned.Id]; t == nil && !assigned.Held {
				w.registerTask(m, assigned)
			} else if t != nil && (t.assigned.Slot != assigned.Slot || !bytes.Equal(t.assigned.SpecHash, assigned.SpecHash)) {
				reportViolation(BrokenContract, "the slot or the spec hash of %v has changed, so its agent stops it", t)
			}
		}
	}
	if w.profile.judgesMoves {
		w.recordMoveStops()
	}
}

func (w *world) registerTask(m *machine, assigned *workerpb.AssignedTask) {
	w.refreshServices()
	t := &task{id: assigned.Id, assigned: assigned, workerKey: m.workerKey, assignedAt: w.ledger.advanceClock(), isFromLevel4: w.isAtLevel4()}
	w.describeTask(t, m, assigned)
	for _, other := range w.listProcesses() {
		service := findFirst(w.services, func(service *api.ServiceInfo) bool { return service.Id == other.serviceID })
		// An automatic rollback to 0 replicas can follow the assignment within one block.
		isRollback := service.GetRolloutState() >= api.RolloutState_ROLLOUT_STATE_ROLLING_BACK
		if !t.isFromLevel4 && (service == nil || !hasReplicas(service.Spec) && !isRollback && !w.mayJoinRun(t, other, service)) {
			t.predecessors = append(t.predecessors, other)
		}
	}
	w.tasks[t.id] = t
}

// mayJoinRun reports whether t may start beside other because that belongs to a run of the scheduled job service, which a change of
// the replica count does not stop. At feature level 5, the tasks of other services wait for such a run.
func (w *world) mayJoinRun(t, other *task, service *api.ServiceInfo) bool {
	return (t.serviceID == service.Id || !w.cluster.state.IsBelowLevel6()) && other.spec.Job && service.Spec.Schedule != nil &&
		service.JobStatus.GetLastRun().GetState() == api.JobRunState_JOB_RUN_STATE_RUNNING
}

// describeTask sets the service, the spec and the slot of t.
func (w *world) describeTask(t *task, m *machine, assigned *workerpb.AssignedTask) {
	result := w.cluster.runQuery(&api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: assigned.Service})
	info := findFirst(result.Tasks, func(info *api.TaskInfo) bool { return info.Id == assigned.Id })
	if info == nil {
		reportViolation(BrokenContract, "task %d is assigned, and service %s does not list it", assigned.Id, assigned.Service)
	}
	service := result.Services[0]
	for _, revision := range service.Revisions {
		if revision.Revision != service.Revision {
			w.revisions[revisionKey{service.Id, revision.Revision}] = revision.Spec
		}
	}
	t.serviceID, t.spec, t.slot = service.Id, w.revisions[revisionKey{service.Id, info.Revision}], int(info.Slot)
	t.laterSpecs = append(t.laterSpecs, service.Spec)
	if service.Spec.Global {
		t.slot = -m.storeID
	} else if w.isAtLevel4() && !w.awaitsRaise && service.Spec.GetReplicas() == 1 {
		// At level 4, an only replica can have any slot number.
		t.slot = 1
	}
}

func (w *world) listProcesses() (processes []*task) {
	for _, m := range w.machines {
		processes = append(processes, m.processes...)
	}
	return processes
}

// recordStart has the ledger judge the start of t, and lets t write its directories.
func (w *world) recordStart(t *task) {
	for index, mount := range listMounts(t.spec) {
		d := t.directories[index]
		d.isFromLevel4 = d.isFromLevel4 || t.isFromLevel4
		if w.awaitsRaise {
			if mount.Target != sharedTarget && t.slot > 0 {
				w.level4Mounts = append(w.level4Mounts, level4Mount{t, mount, d})
			}
		} else if !t.isExempt {
			w.statistics.countEvent("mounts judged")
			if d.hasData {
				w.statistics.countEvent("mounts judged with earlier data")
			}
			w.ledger.checkData(t, mount, d)
			for _, other := range w.listProcesses() {
				// Level 4 has decided beside which writers its own tasks may start.
				if !t.isFromLevel4 || w.isAtLevel4() {
					w.ledger.checkWriters(t, mount, d, other)
				}
			}
		}
		if !mount.ReadOnly {
			d.hasData = true
			d.writerCount++
		}
	}
}

// runRounds lets each agent act, and then executes a block with the managers' reports, roundCount times.
func (w *world) runRounds(roundCount int, p pace) {
	for range roundCount {
		w.runRound(p)
	}
}

// runRound reports whether the managers had anything to report.
func (w *world) runRound(p pace) (hasObservations bool) {
	w.registerTasks()
	for _, m := range w.machines {
		w.runAgent(m, p)
	}
	report, signers := w.buildReport(), allManagers[:certificate.Quorum]
	if !w.drawEvent(p.action) {
		signers = []int{w.random.IntN(len(signers))}
	}
	hasObservations = report.SizeVT() > 0
	w.cluster.executeReports(report, signers)
	w.recordMoves()
	w.registerTasks()
	return hasObservations
}

// waitUntilQuiet runs at most maxRounds, and reports whether the cluster and the agents then have nothing left to do.
func (w *world) waitUntilQuiet(maxRounds int) bool {
	quietCount := 0
	for range maxRounds {
		if w.runRound(fullPace) || w.cluster.state.HasWork() || w.cluster.state.Fleet().Summarize().UnfinishedWork > 0 {
			quietCount = 0
		} else if quietCount++; quietCount == 2 {
			return true
		}
	}
	return false
}
