package orchestrator

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/query"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/snapshot"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// reporter is the part of testing.TB that rapid.T has too.
type reporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// simulation runs blocks on a fleet, and simulates its workers.
type simulation struct {
	t      reporter
	fleet  *Orchestrator
	budget *budget
	height uint64
	timeMs int64
	hash   certificate.Hash
	// checked runs the invariant checks after every block.
	checked      bool
	commandCount uint64
	// secretVersions holds the newest version of each secret.
	secretVersions map[string]uint64
	events         []Event
	// awaitedTaskIDs maps a task to those for whose exits its worker waits.
	awaitedTaskIDs map[uint64][]uint64
	// creationOutcomes holds, by worker name, the outcome of creations other than DONE.
	creationOutcomes map[string]statepb.CopyOutcome
}

var regions = []string{"north", "east", "south", "west"}

const newestFeatureLevel = 6

// level1Reporter makes the simulations that it is passed to start at feature level 1.
type level1Reporter struct{ reporter }

// level2Reporter does the same for feature level 2.
type level2Reporter struct{ reporter }

// level3Reporter does the same for feature level 3.
type level3Reporter struct{ reporter }

// level4Reporter does the same for feature level 4.
type level4Reporter struct{ reporter }

// level5Reporter does the same for feature level 5.
type level5Reporter struct{ reporter }

func getFeatureLevel(t reporter) uint32 {
	switch t.(type) {
	case level1Reporter:
		return 1
	case level2Reporter:
		return 2
	case level3Reporter:
		return 3
	case level4Reporter:
		return 4
	case level5Reporter:
		return 5
	}
	return newestFeatureLevel
}

func newSimulation(t reporter) *simulation {
	return &simulation{t: t, fleet: New(store.New(getFeatureLevel(t))), budget: &blockBudget, timeMs: 1_800_000_000_000, checked: true, secretVersions: map[string]uint64{},
		awaitedTaskIDs: map[uint64][]uint64{}}
}

// newRegionalSimulation has workerCount workers, worker-0 and so on, that take turns among the four regions.
func newRegionalSimulation(t reporter, workerCount int) *simulation {
	s := newSimulation(t)
	s.addWorkers(0, workerCount, nil)
	return s
}

func makeWorkerSpec(number int) *api.WorkerSpec {
	seed := sha256.Sum256(binary.AppendUvarint(nil, uint64(number)))
	return &api.WorkerSpec{
		Name: fmt.Sprintf("worker-%d", number), Key: ed25519.NewKeyFromSeed(seed[:]).Public().(ed25519.PublicKey),
		Region: regions[number%len(regions)], Address: fmt.Sprintf("host-%d.test", number), CpuMillis: 32000, MemoryMib: 131072,
	}
}

func makeServiceSpec(name, image string, replicas uint32) *api.ServiceSpec {
	return &api.ServiceSpec{Name: name, Replicas: &replicas, Task: &api.TaskSpec{Image: image, CpuMillis: 100, MemoryMib: 128}}
}

func (s *simulation) require(condition bool, format string, arguments ...any) {
	if !condition {
		s.t.Helper()
		s.t.Fatalf(format, arguments...)
	}
}

func (s *simulation) requireNoError(err error) {
	if err != nil {
		s.t.Helper()
		s.t.Fatalf("unexpected error: %v", err)
	}
}

func (s *simulation) requireContains(text, expected string) {
	s.t.Helper()
	s.require(strings.Contains(text, expected), "%q does not contain %q", text, expected)
}

func (s *simulation) requireRejection(err error, code api.ResultCode, expected string) {
	s.t.Helper()
	rejected, isRejected := errors.AsType[*rejection.Error](err)
	s.require(isRejected && rejected.Code == code, "got error %v, expected a rejection with code %s", err, code)
	s.requireContains(rejected.Message, expected)
}

func (s *simulation) nextCommandID() (id certificate.Hash) {
	s.commandCount++
	binary.BigEndian.PutUint64(id[:], s.commandCount)
	return id
}

func (s *simulation) resolveSecret(name string) (version uint64, digest []byte, found bool) {
	version, found = s.secretVersions[name]
	return version, []byte{byte(version)}, found
}

// executeBlock runs the next block on a fork of parent. apply may return a fork of its argument.
func (s *simulation) executeBlock(parent *Orchestrator, apply func(*Orchestrator) *Orchestrator) (*Orchestrator, Effects, certificate.Hash) {
	next, hasher := parent.Fork(), sha256.New()
	next.BeginBlock(s.height+1, s.timeMs)
	next = apply(next)
	var writeLog bytes.Buffer
	available := s.budget
	if available == &blockBudget {
		available = getBlockBudget(next.store)
	}
	effects := next.endBlock(nil, io.MultiWriter(hasher, &writeLog), available)
	if s.checked {
		s.checkTransitions(parent.store, writeLog.Bytes())
	}
	return next, effects, certificate.Hash(hasher.Sum(nil))
}

func (s *simulation) commitBlock(apply func(*Orchestrator) *Orchestrator) Effects {
	s.t.Helper()
	parent := s.fleet
	var effects Effects
	s.fleet, effects, s.hash = s.executeBlock(parent, apply)
	s.height++
	s.events = append(s.events, effects.Events...)
	if s.checked {
		s.checkInvariants(parent, effects)
	}
	return effects
}

func (s *simulation) runBlock(apply func(*Orchestrator)) Effects {
	s.t.Helper()
	return s.commitBlock(func(o *Orchestrator) *Orchestrator {
		if apply != nil {
			apply(o)
		}
		return o
	})
}

func (s *simulation) addWorkers(first, count int, configure func(number int, worker *api.WorkerSpec)) Effects {
	return s.runBlock(func(o *Orchestrator) {
		for number := first; number < first+count; number++ {
			worker := makeWorkerSpec(number)
			if configure != nil {
				configure(number, worker)
			}
			_, err := o.AddWorker(s.nextCommandID(), worker)
			s.requireNoError(err)
			reportStore(o, worker, worker.Name)
		}
	})
}

func (s *simulation) submitDeploy(o *Orchestrator, service *api.ServiceSpec) certificate.Hash {
	id := s.nextCommandID()
	if len(service.GetTask().GetContainer().GetMounts()) > 0 {
		s.requireNoError(s.runDeploy(o, id, service))
		return id
	}
	_, err := o.DeployService(id, &api.DeployService{Spec: service}, s.resolveSecret)
	s.requireNoError(err)
	return id
}

// runDeploy deploys services in one command.
func (s *simulation) runDeploy(o *Orchestrator, id certificate.Hash, services ...*api.ServiceSpec) error {
	var changes []ServiceChange
	for _, service := range services {
		changes = append(changes, ServiceChange{Name: service.GetName(), IsDeploy: true})
	}
	return runCommand(o, changes, func(o *Orchestrator) error {
		for _, service := range services {
			if _, err := o.DeployService(id, &api.DeployService{Spec: service}, s.resolveSecret); err != nil {
				return err
			}
		}
		return nil
	})
}

func runScale(o *Orchestrator, id certificate.Hash, name string, replicas uint32) error {
	return runCommand(o, []ServiceChange{{Name: name}}, func(o *Orchestrator) error {
		_, err := o.ScaleService(id, &api.ScaleService{Name: name, Replicas: replicas})
		return err
	})
}

func (s *simulation) runRollback(o *Orchestrator, id certificate.Hash, name string) error {
	return runCommand(o, []ServiceChange{{Name: name}}, func(o *Orchestrator) error {
		_, err := o.RollbackService(id, &api.RollbackService{Name: name}, s.resolveSecret)
		return err
	})
}

func (s *simulation) submitScale(o *Orchestrator, name string, replicas uint32) certificate.Hash {
	id := s.nextCommandID()
	if current := o.store.LookUpService(name); current != nil && len(current.Config.Bindings) > 0 {
		s.requireNoError(runScale(o, id, name, replicas))
		return id
	}
	_, err := o.ScaleService(id, &api.ScaleService{Name: name, Replicas: replicas})
	s.requireNoError(err)
	return id
}

func (s *simulation) submitAvailability(o *Orchestrator, name string, availability api.Availability) certificate.Hash {
	id := s.nextCommandID()
	s.requireNoError(o.UpdateWorker(id, &api.UpdateWorker{Name: name, Availability: &availability}))
	return id
}

func (s *simulation) deployService(service *api.ServiceSpec) Effects {
	return s.runBlock(func(o *Orchestrator) { s.submitDeploy(o, service) })
}

func (s *simulation) scaleService(name string, replicas uint32) Effects {
	return s.runBlock(func(o *Orchestrator) { s.submitScale(o, name, replicas) })
}

func (s *simulation) setAvailability(name string, availability api.Availability) Effects {
	return s.runBlock(func(o *Orchestrator) { s.submitAvailability(o, name, availability) })
}

func (s *simulation) updateWorker(operation *api.UpdateWorker) Effects {
	return s.runBlock(func(o *Orchestrator) { s.requireNoError(o.UpdateWorker(s.nextCommandID(), operation)) })
}

func (s *simulation) applyStatusUpdates(statusUpdates ...*statepb.TaskStatusUpdate) Effects {
	return s.runBlock(func(o *Orchestrator) {
		for _, statusUpdate := range statusUpdates {
			o.ApplyStatusUpdate(statusUpdate)
		}
	})
}

// listStatusUpdates returns what the workers that are up have to report. A task of image "crash" exits at once, and one of
// image "hang" starts but never passes its health check. The image "missing" cannot be pulled.
func (s *simulation) listStatusUpdates() (statusUpdates []*statepb.TaskStatusUpdate) {
	for _, w := range s.fleet.store.Workers.Ascend(0) {
		for t := range w.Tasks.All() {
			switch image := t.Template.Spec.GetImage(); {
			case w.Down:
			case t.IsStopping():
				statusUpdates = append(statusUpdates, &statepb.TaskStatusUpdate{TaskId: t.ID, Exited: true})
			case !t.Held && s.awaitsCopy(t), t.Standby == store.StandbyPrepared:
			case image == "crash":
				statusUpdates = append(statusUpdates, &statepb.TaskStatusUpdate{TaskId: t.ID, Exited: true, ExitCode: 1, Message: "no such file"})
			case image == "missing":
				statusUpdates = append(statusUpdates, &statepb.TaskStatusUpdate{TaskId: t.ID, Exited: true, ExitCode: -1, Message: "manifest unknown"})
			case t.Held:
				statusUpdates = append(statusUpdates, &statepb.TaskStatusUpdate{TaskId: t.ID, Prepared: true})
			case !t.Started || !t.Healthy && image != "hang":
				statusUpdates = append(statusUpdates, &statepb.TaskStatusUpdate{TaskId: t.ID, Started: true, Healthy: image != "hang"})
			}
		}
	}
	return statusUpdates
}

// runStep advances the time and runs one block with the workers' status updates.
func (s *simulation) runStep(elapsedMs int64) Effects {
	s.timeMs += elapsedMs
	statusUpdates, volumeUpdates := s.listStatusUpdates(), s.listVolumeUpdates()
	return s.runBlock(func(o *Orchestrator) {
		for _, statusUpdate := range statusUpdates {
			o.ApplyStatusUpdate(statusUpdate)
		}
		for _, update := range volumeUpdates {
			o.ApplyVolumeUpdate(update)
		}
	})
}

// runUntil runs steps until done, and returns their task changes.
func (s *simulation) runUntil(stepMs int64, done func() bool) (changes []TaskChange) {
	s.t.Helper()
	for steps := 0; !done(); steps++ {
		s.require(steps < 5000, "not done after %d steps: %v", steps, newReader(s.fleet).Summarize())
		changes = append(changes, s.runStep(stepMs).TaskChanges...)
	}
	return changes
}

func (s *simulation) isSettled() bool {
	return newReader(s.fleet).Summarize().GetUnfinishedWork() == 0 && len(s.listStatusUpdates())+len(s.listVolumeUpdates()) == 0
}

func (s *simulation) runUntilSettled() []TaskChange {
	s.t.Helper()
	return s.runUntil(maxClockStepMs, s.isSettled)
}

// readAllPages merges the pages of a query.
func (s *simulation) readAllPages(query *api.Query) *api.QueryResult {
	s.t.Helper()
	query, merged := query.CloneVT(), &api.QueryResult{}
	for {
		page := newReader(s.fleet).Query(query, "")
		s.require(page.GetCode() == api.ResultCode_RESULT_CODE_APPLIED, "query %v failed: %s", query, page.GetMessage())
		merged.Services, merged.Tasks = append(merged.Services, page.GetServices()...), append(merged.Tasks, page.GetTasks()...)
		merged.Workers, merged.Endpoints = append(merged.Workers, page.GetWorkers()...), append(merged.Endpoints, page.GetEndpoints()...)
		if query.PageToken = page.GetNextPageToken(); query.PageToken == nil {
			return merged
		}
	}
}

func (s *simulation) getService(name string) *api.ServiceInfo {
	s.t.Helper()
	return s.readAllPages(&api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: name, OmitTasks: true}).GetServices()[0]
}

func (s *simulation) getWorker(name string) *api.WorkerInfo {
	s.t.Helper()
	return s.readAllPages(&api.Query{Kind: api.QueryKind_QUERY_KIND_WORKERS, Worker: name}).GetWorkers()[0]
}

func (s *simulation) listTasks(service string) []*api.TaskInfo {
	s.t.Helper()
	return s.readAllPages(&api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS, Service: service}).GetTasks()
}

func (s *simulation) listAssignedTasks(service string) []*api.TaskInfo {
	s.t.Helper()
	return slices.DeleteFunc(s.listTasks(service), func(info *api.TaskInfo) bool { return !info.GetAssigned() })
}

// countTasksBy counts a service's assigned tasks by a property of their workers.
func (s *simulation) countTasksBy(service string, getProperty func(*api.WorkerSpec) string) map[string]int {
	counts := map[string]int{}
	for _, info := range s.listAssignedTasks(service) {
		index, _ := newReader(s.fleet).FindWorkerByName(info.GetWorker())
		counts[getProperty(newReader(s.fleet).GetWorkerSpec(index))]++
	}
	return counts
}

// requireChanges checks the numbers of starts and stops, and that all have a cause of the given kind.
func (s *simulation) requireChanges(changes []TaskChange, starts, stops int, kind api.CauseKind) {
	s.t.Helper()
	started := 0
	for _, change := range changes {
		started += store.CountIf(change.Start)
		s.require(change.Cause.GetKind() == kind, "change %+v, expected a cause of kind %s", change, kind)
	}
	s.require(started == starts && len(changes) == starts+stops, "%d starts and %d stops, expected %d and %d", started, len(changes)-started, starts, stops)
}

func countDirectChanges(changes []TaskChange, commandID certificate.Hash) (count int) {
	for _, change := range changes {
		count += store.CountIf(store.IsDirect(change.Cause) && bytes.Equal(change.Cause.GetCommandId(), commandID[:]))
	}
	return count
}

func encodeSnapshot(o *Orchestrator) []byte {
	var buffer bytes.Buffer
	writer := table.NewWriter(&buffer)
	snapshot.Write(o.store, writer)
	_ = writer.Flush()
	return buffer.Bytes()
}

func decodeSnapshot(encoded []byte) (*Orchestrator, error) {
	return decodeSnapshotAtLevel(encoded, newestFeatureLevel)
}

// reloadFleet returns the fleet that the snapshot of o describes.
func reloadFleet(o *Orchestrator) (*Orchestrator, error) {
	return decodeSnapshotAtLevel(encodeSnapshot(o), o.store.FeatureLevel)
}

func decodeSnapshotAtLevel(encoded []byte, level uint32) (*Orchestrator, error) {
	restored, err := snapshot.Read(table.NewReader(bytes.NewReader(encoded)), level)
	if err != nil {
		return nil, err
	}
	return New(restored), nil
}

func newReader(o *Orchestrator) *query.Reader { return query.NewReader(o.store) }

// Short names of the enumeration values that most tests use.
const (
	active       = api.Availability_AVAILABILITY_ACTIVE
	pause        = api.Availability_AVAILABILITY_PAUSE
	drain        = api.Availability_AVAILABILITY_DRAIN
	byCommand    = api.CauseKind_CAUSE_KIND_COMMAND
	continuation = api.CauseKind_CAUSE_KIND_CONTINUATION
)

// pinLevel4 returns level4Reporter{t}, unless t already selects an earlier feature level.
func pinLevel4(t reporter) reporter {
	if getFeatureLevel(t) < newestFeatureLevel {
		return t
	}
	return level4Reporter{t}
}

// newLevel4Simulation is newContainerSimulation for the tests of the volume rules of feature levels 1 to 4.
func newLevel4Simulation(t reporter, workerCount int) *simulation {
	return newContainerSimulation(pinLevel4(t), workerCount)
}
