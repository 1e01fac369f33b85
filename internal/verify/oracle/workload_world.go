package oracle

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// A workload history has services without volumes. Its checks judge outcomes: what the agents have run, which tasks the cluster has
// stopped, and what the queries claim.

const (
	teamPrefix = "team"
	secretName = teamPrefix + "-key"
	// unresponsiveRounds is the managers' heartbeat timeout.
	unresponsiveRounds = 3
)

var teamKey = certificate.PublicKey(deriveKey(teamPrefix))

// release is one image of a service. Each deploy of another task spec has its own.
type release struct {
	image     string
	cpuMillis uint32
	// A process becomes healthy after startRounds. It exits with 1 after crashRounds, or as a job with 0 after workRounds, unless that is 0.
	startRounds, crashRounds, workRounds int
}

// workloadTask is a task that the cluster has assigned.
type workloadTask struct {
	id      uint64
	service string
	slot    uint32
	release *release
	agent   *workloadAgent
	// work is nil unless the task belongs to a job.
	work *workID
	// status is the truth, and reported is what the managers have applied of it.
	status, reported *statepb.TaskStatusUpdate
	// age counts the rounds of the current process.
	age int
	// info is from the newest block, or nil once the cluster has deleted the task.
	info   *api.TaskInfo
	isHeld bool
	// hasUnreadyRun is set while the process of an offline restart is not healthy. isReportedUnready is what the managers have heard of that.
	hasUnreadyRun, isReportedUnready bool
	// hasExitedInInterruption is set if the task exited before the end of an outage or a pause, on a worker that was reachable then.
	hasExitedInInterruption bool
	// isDisplaced is set once an administrator or a fault has given the cluster a reason to replace the task.
	isDisplaced bool
	// isFromBackup is set if the cluster has been restored since the assignment.
	isFromBackup bool
}

func (t *workloadTask) String() string {
	return fmt.Sprintf("task %d (%s.%d, %s, on %s)", t.id, t.service, t.slot, t.release.image, t.agent.name)
}

func (t *workloadTask) hasProcess() bool { return t.status.Started && !t.status.Exited }

// workloadWorld is the state of one workload history.
type workloadWorld struct {
	profile  workloadProfile
	cluster  *cluster
	agents   []*workloadAgent
	releases map[string]*release
	tasks    map[uint64]*workloadTask
	// services and workers are from the newest block.
	services []*api.ServiceInfo
	workers  []*api.WorkerInfo
	intents  map[string]*serviceIntent
	works    map[workID]*workRecord
	// endedRuns holds the runs that checkRunOutcome has judged.
	endedRuns map[string]bool
	// stepsByCommand maps the ID of each applied command to the name of its step, of which stepName is the current one.
	stepsByCommand map[string]string
	stepName       string
	backup         *workloadBackup
	// incompleteRounds is the number of rounds for which the managers will still lack the workers' status.
	incompleteRounds int
	epochCount       int
	isRepaired       bool
	features         map[feature]bool

	random     *rand.Rand
	transcript *bytes.Buffer
}

func newWorkloadWorld(p workloadProfile, transcript *bytes.Buffer) *workloadWorld {
	w := &workloadWorld{
		profile: p, cluster: newCluster(p.level), releases: map[string]*release{}, tasks: map[uint64]*workloadTask{},
		intents: map[string]*serviceIntent{}, works: map[workID]*workRecord{}, endedRuns: map[string]bool{}, stepsByCommand: map[string]string{},
		features: map[feature]bool{}, random: rand.New(rand.NewPCG(0, 0)),
	}
	operations := []*api.Operation{w.buildPutSecret(), {Kind: &api.Operation_AddOperator{AddOperator: &api.Operator{
		Name: teamPrefix, Key: teamKey[:], Role: api.Role_ROLE_DEPLOYER, ServicePrefix: teamPrefix, Bounds: &api.OperatorBounds{CpuMillisQuota: uint64(p.quotaMillis)},
	}}}}
	for index := range p.workerCount {
		a := &workloadAgent{name: fmt.Sprint("w", index), index: uint32(index)}
		a.key, w.agents = deriveKey(a.name), append(w.agents, a)
		add := buildAddWorker(a.name, a.key)
		spec := add.GetAddWorker().Spec
		spec.Region, spec.CpuMillis, spec.Runtime = []string{"east", "west"}[index%2], p.capacityMillis, p.runtime
		if index%3 != 2 {
			spec.Labels = []*api.Label{diskLabel}
		}
		operations = append(operations, add)
	}
	if result := w.cluster.sendCommand(administratorKey, operations); !isApplied(result) {
		reportViolation(BrokenContract, "the setup is rejected: %s", result.Message)
	}
	w.readServices()
	w.runRounds(2)
	w.transcript = transcript
	return w
}

func (w *workloadWorld) drawEvent(probability float64) bool { return w.random.Float64() < probability }

func (w *workloadWorld) logLine(format string, arguments ...any) {
	if w.transcript != nil {
		fmt.Fprintf(w.transcript, "%4d s  %s\n", (w.cluster.clockMs-startTimeMs)/1000, fmt.Sprintf(format, arguments...))
	}
}

func (w *workloadWorld) formatOperation(operation *api.Operation) string {
	spec := operation.GetDeployService().GetSpec().CloneVT()
	if spec == nil {
		return operation.String()[:min(len(operation.String()), 100)]
	}
	r, usesSecret := w.releases[spec.Task.Image], len(spec.Task.Secrets) > 0
	spec.Task, spec.Rollback, spec.Update.MonitorMs, spec.Update.ProgressDeadlineMs = nil, nil, nil, 0
	return fmt.Sprintf("%+v, secret %t, %v", *r, usesSecret, spec)
}

func (w *workloadWorld) logState() {
	for _, service := range w.services {
		service = service.CloneVT()
		name := service.Spec.Name + " " + service.Spec.Task.Image
		service.Spec, service.CreatedAtMs, service.UpdatedAtMs = nil, 0, 0
		w.logLine("%s: %v", name, service)
	}
	for _, info := range w.cluster.listTasks() {
		w.logLine("%s.%d: task %d, %s, on %s: %v %s", info.Service, info.Slot, info.Id, info.Image, info.Worker, info.State, info.Message)
	}
}

func (w *workloadWorld) findService(name string) *api.ServiceInfo {
	return findFirst(w.services, func(service *api.ServiceInfo) bool { return service.Spec.Name == name })
}

// listTasks returns the tasks that isSelected accepts, by ID.
func (w *workloadWorld) listTasks(isSelected func(*workloadTask) bool) (tasks []*workloadTask) {
	for _, id := range slices.Sorted(maps.Keys(w.tasks)) {
		if isSelected(w.tasks[id]) {
			tasks = append(tasks, w.tasks[id])
		}
	}
	return tasks
}

func (w *workloadWorld) listAssignedTasks(service string) []*workloadTask {
	return w.listTasks(func(t *workloadTask) bool { return t.service == service && t.info.GetAssigned() })
}

// submitCommand executes operations as one command of signer. If that applies, recordIntent runs before the checks, unless it is nil.
func (w *workloadWorld) submitCommand(signer certificate.PublicKey, recordIntent func(), operations ...*api.Operation) outcome {
	result := w.cluster.sendCommand(signer, operations)
	if w.transcript != nil {
		w.logLine("%s: %s: %s", w.stepName, w.formatOperation(operations[len(operations)-1]), cmp.Or(result.Message, "applied"))
	}
	previous := w.readServices()
	if isApplied(result) {
		if w.stepsByCommand[string(result.CommandId)] = w.stepName; recordIntent != nil {
			recordIntent()
		}
	}
	w.judgeBlock(previous)
	return classifyResult(result)
}

// readServices reads the services and the workers of the newest block, and returns the previous services.
func (w *workloadWorld) readServices() (previous []*api.ServiceInfo) {
	previous, w.services, w.workers = w.services, w.cluster.listServices(), w.cluster.listWorkers()
	return previous
}

// judgeBlock follows readServices.
func (w *workloadWorld) judgeBlock(previous []*api.ServiceInfo) {
	for _, service := range w.services {
		w.recordRevision(service)
	}
	stopped := w.readTasks()
	for _, service := range w.services {
		before := findFirst(previous, func(other *api.ServiceInfo) bool { return other.Id == service.Id })
		w.checkStops(service, before, filterValues(stopped, func(t *workloadTask) bool { return t.service == service.Spec.Name }))
		w.checkCanaries(service, before)
		w.checkJob(service)
	}
	w.checkReservations()
}

// readTasks updates the tasks from the newest block, and returns those that it has stopped.
func (w *workloadWorld) readTasks() (stopped []*workloadTask) {
	infos := map[uint64]*api.TaskInfo{}
	for _, info := range w.cluster.listTasks() {
		if info.Id == 0 || info.State == api.TaskState_TASK_STATE_COMPLETE || info.State == api.TaskState_TASK_STATE_FAILED {
			continue
		}
		if infos[info.Id] = info; w.tasks[info.Id] == nil {
			w.registerTask(info)
		}
	}
	for _, t := range w.listTasks(func(*workloadTask) bool { return true }) {
		info := infos[t.id]
		if info == nil && w.cluster.state.Fleet().HasTask(t.id) {
			// The query omits the tasks of a removed service.
			info = &api.TaskInfo{Assigned: isAssigned(w.cluster.assignments[string(t.agent.key)], t.id)}
		}
		if t.info.GetAssigned() && info != nil && !info.Assigned {
			w.logLine("  %v is stopped: %v of %q", t, info.Cause.GetKind(), w.stepsByCommand[string(info.Cause.GetCommandId())])
			stopped = append(stopped, t)
		}
		worker := w.workers[t.agent.index]
		t.info, t.isDisplaced = info, t.isDisplaced || worker.Down || worker.Availability == api.Availability_AVAILABILITY_DRAIN
		if info == nil && !t.hasProcess() && (w.backup == nil || w.backup.tasks[t.id] == nil) {
			delete(w.tasks, t.id)
		}
	}
	for _, t := range stopped {
		// If a block stops both tasks of a move, the later one is the second task that the quota does not cover.
		t.isDisplaced = t.isDisplaced || slices.ContainsFunc(stopped, func(other *workloadTask) bool {
			return other.service == t.service && other.slot == t.slot && other.id < t.id && other.isDisplaced
		})
	}
	for _, a := range w.agents {
		for _, assigned := range w.cluster.assignments[string(a.key)].GetTasks() {
			if t := w.tasks[assigned.Id]; t != nil {
				t.isHeld = assigned.Held
			}
		}
	}
	return stopped
}

func (w *workloadWorld) registerTask(info *api.TaskInfo) {
	t := &workloadTask{
		id: info.Id, service: info.Service, slot: info.Slot, release: w.releases[info.Image], info: info,
		agent:  findFirst(w.agents, func(a *workloadAgent) bool { return a.name == info.Worker }),
		status: &statepb.TaskStatusUpdate{TaskId: info.Id}, isDisplaced: info.Cause.GetKind() == api.CauseKind_CAUSE_KIND_REGION_RETURN,
	}
	w.tasks[t.id] = t
	w.logLine("  %v is assigned", t)
	service := w.findService(t.service)
	if service.GetSpec().GetGlobal() {
		t.slot = t.agent.index + 1
	}
	if service.GetSpec().GetJob() {
		w.registerJobTask(service, t)
	}
}

func (w *workloadWorld) runRounds(roundCount int) {
	for range roundCount {
		w.runRound(w.profile.pace)
	}
}

// runRound lets each agent act, and then executes a block with the managers' reports. It reports whether they had anything to report.
func (w *workloadWorld) runRound(p pace) (hasObservations bool) {
	w.advanceProcesses()
	report, isLevel6 := &statepb.Report{}, !w.cluster.state.IsBelowLevel6()
	isWaiting := w.cluster.state.GetStatusWaitHeight() != 0
	for _, a := range w.agents {
		w.runAgent(a, p)
		w.addLiveness(report, a)
		if a.unreachableRounds == 0 && w.incompleteRounds == 0 && (isWaiting || w.workers[a.index].Down || w.drawEvent(p.action)) {
			w.addStatus(report, a)
		} else if isLevel6 && isWaiting && !w.workers[a.index].Down {
			report.IsStatusIncomplete = true
		}
	}
	w.incompleteRounds, hasObservations = max(w.incompleteRounds-1, 0), report.SizeVT() > 0
	w.cluster.executeReports(report, allManagers)
	w.judgeBlock(w.readServices())
	return hasObservations
}

// waitUntilQuiet runs at most maxRounds, and ends early once the cluster and the agents have nothing left to do.
func (w *workloadWorld) waitUntilQuiet(maxRounds int) {
	for quietCount := 0; maxRounds > 0 && quietCount < 2; maxRounds-- {
		quietCount++
		if isIncomplete := w.incompleteRounds > 0; w.runRound(fullPace) || isIncomplete || w.cluster.state.Fleet().Summarize().UnfinishedWork > 0 || len(w.listTasks((*workloadTask).willChange)) > 0 {
			quietCount = 0
		}
	}
}
