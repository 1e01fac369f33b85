package worker

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/driver/memory"
	"github.com/quorate/quorate/internal/worker/guard"
)

// fakeCluster is four scripted managers and one real agent, inside a synctest bubble.
type fakeCluster struct {
	t *testing.T
	authority
	height    uint64
	driver    *recordingDriver
	directory string
	agent     *Agent
	stopAgent func()
	// expectedRunError is set before the agent starts.
	expectedRunError error
	hasRunReturned   atomic.Bool

	// mutex guards the managers.
	mutex     sync.Mutex
	managers  [certificate.ManagerCount]*fakeManager
	byAddress map[string]*fakeManager
}

// fakeManager behaves as an honest manager that has committed assignment update, unless a test sets its other fields.
type fakeManager struct {
	// lastDialedStream keeps the late greeting of an abandoned stream from replacing its successor.
	lastDialedStream transport.Stream

	cluster *fakeCluster
	key     *certificate.PrivateKey
	trust   *certificate.Trust
	update  *workerpb.AssignmentUpdate

	isUnreachable bool
	clockSkew     time.Duration
	// refusal, unless nil, is the response to each greeting.
	refusal error
	// tamper may change or, by returning false, drop each response.
	tamper                 func(*workerpb.WorkerResponse) bool
	respondToSecretRequest func(*workerpb.SecretRequest) *workerpb.SecretReply
	// pushedShares travel with each assignment update of commitTasks.
	pushedShares []*workerpb.PushedShare

	stream    transport.Stream
	sentSpecs [][]byte
	requests  []*workerpb.WorkerRequest
}

// runWithCluster runs test with managers that have committed an empty assignment. The agent has not started.
func runWithCluster(t *testing.T, test func(*testing.T, *fakeCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &fakeCluster{
			t: t, directory: t.TempDir(), driver: &recordingDriver{Driver: memory.New()},
			byAddress: map[string]*fakeManager{}, stopAgent: func() {},
		}
		c.installManagers(newAuthority("main"))
		c.commit()
		if err := SaveIdentity(c.directory, Identity{Name: "worker", Key: workerKey, Trust: c.trust}); err != nil {
			t.Fatal(err)
		}
		defer func() { c.stopAgent() }()
		test(t, c)
	})
}

// installManagers starts the managers of next. One that is replaced at another address keeps running in its old epoch.
func (c *fakeCluster) installManagers(next authority) {
	c.configure(func() {
		c.authority = next
		for index, identity := range next.trust.Current().Set().Managers {
			if previous := c.byAddress[identity.Address]; previous != nil && previous.stream != nil {
				previous.stream.Close()
			}
			key := getManagerKey(next.name, next.trust.Current().Epoch(), index)
			c.managers[index] = &fakeManager{cluster: c, key: key, trust: next.trust}
			c.byAddress[identity.Address] = c.managers[index]
		}
	})
}

// configure runs change under the managers' mutex, then lets the agent react without advancing the clock.
func (c *fakeCluster) configure(change func()) {
	c.mutex.Lock()
	change()
	c.mutex.Unlock()
	synctest.Wait()
}

func (c *fakeCluster) startAgent() {
	c.stopAgent()
	identity := lo.Must(LoadIdentity(c.directory))
	agent := lo.Must(New(Config{Key: identity.Key, Trust: identity.Trust, DataDirectory: c.directory, Driver: c.driver, Network: c}))
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	c.hasRunReturned.Store(false)
	group.Go(func() {
		defer c.hasRunReturned.Store(true)
		if err := agent.Run(ctx); !errors.Is(err, c.expectedRunError) {
			c.t.Errorf("Run returned %v, expected %v", err, c.expectedRunError)
		}
	})
	c.agent, c.stopAgent = agent, func() { cancel(); group.Wait() }
	synctest.Wait()
}

// commit makes every manager commit and push an assignment.
func (c *fakeCluster) commit(taskIDs ...uint64) *workerpb.AssignmentUpdate {
	return c.commitTasks(createTasks(taskIDs...), 0, 1, 2, 3)
}

// commitTasks makes only the managers with indexes commit and push an assignment.
func (c *fakeCluster) commitTasks(tasks []testTask, indexes ...int) *workerpb.AssignmentUpdate {
	c.height++
	update, _ := c.createAssignmentUpdates(c.createCheckpoint(c.height), c.height, tasks)
	c.configure(func() {
		for _, index := range indexes {
			c.managers[index].update = update
			c.managers[index].send(&workerpb.WorkerResponse{AssignmentUpdate: update, Shares: c.managers[index].pushedShares})
		}
	})
	return update
}

// pushFromFaulty sends update from manager 3, whatever that manager has committed.
func (c *fakeCluster) pushFromFaulty(update *workerpb.AssignmentUpdate) {
	c.configure(func() { c.managers[3].stream.Send(&workerpb.WorkerResponse{AssignmentUpdate: update}) })
}

func (c *fakeCluster) setReachable(isReachable bool, indexes ...int) {
	c.configure(func() {
		for _, index := range indexes {
			manager := c.managers[index]
			if manager.isUnreachable = !isReachable; !isReachable && manager.stream != nil {
				manager.stream.Close()
			}
		}
	})
}

func advanceClock(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

func (c *fakeCluster) expectRunning(taskIDs ...uint64) {
	c.t.Helper()
	if running := c.driver.ListRunning(); !slices.Equal(running, taskIDs) {
		c.t.Fatalf("running tasks are %v, expected %v (readiness: %v)", running, taskIDs, c.agent.CheckReady())
	}
}

// expectStarts checks every call of Start so far.
func (c *fakeCluster) expectStarts(taskIDs ...uint64) {
	c.t.Helper()
	c.driver.mutex.Lock()
	defer c.driver.mutex.Unlock()
	if !slices.Equal(c.driver.starts, taskIDs) {
		c.t.Fatalf("the agent started tasks %v, expected %v (readiness: %v)", c.driver.starts, taskIDs, c.agent.CheckReady())
	}
}

func (c *fakeCluster) listRequests(index int) []*workerpb.WorkerRequest {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.managers[index].requests)
}

// getStatusUpdate returns the newest status update about taskID that manager index has received, or nil.
func (c *fakeCluster) getStatusUpdate(index int, taskID uint64) (newest *statepb.TaskStatusUpdate) {
	for _, request := range c.listRequests(index) {
		for _, statusUpdate := range request.GetStatus().GetStatusUpdates() {
			if statusUpdate.TaskId == taskID {
				newest = statusUpdate
			}
		}
	}
	return newest
}

func (m *fakeManager) serve(stream transport.Stream) {
	defer stream.Close()
	m.cluster.mutex.Lock()
	refusal := m.refusal
	m.cluster.mutex.Unlock()
	if link.Accept(stream, m.trust, func() error { return refusal }) != nil {
		return
	}
	m.cluster.mutex.Lock()
	if m.lastDialedStream == stream {
		m.stream, m.sentSpecs = stream, nil
		m.send(&workerpb.WorkerResponse{AssignmentUpdate: m.update})
	}
	m.cluster.mutex.Unlock()
	for {
		request := &workerpb.WorkerRequest{}
		if stream.Receive(request) != nil {
			return
		}
		m.cluster.mutex.Lock()
		m.handleRequest(request)
		m.cluster.mutex.Unlock()
	}
}

func (m *fakeManager) handleRequest(request *workerpb.WorkerRequest) {
	m.requests = append(m.requests, request)
	if heartbeat := request.Heartbeat; heartbeat != nil && m.update != nil {
		response := &workerpb.WorkerResponse{Heartbeat: &workerpb.HeartbeatReply{
			Number: heartbeat.Number, Epoch: m.trust.Current().Epoch(),
			ChangeCounter: new(lo.Must(guard.DecodeAssignmentUpdate(m.update))).GetClaimedAssignment().ChangeCounter, ClockMs: time.Now().Add(m.clockSkew).UnixMilli(),
		}}
		if heartbeat.Read {
			response.AssignmentUpdate, m.sentSpecs = m.update, nil
		}
		m.send(response)
	}
	if request.Agent.GetIsDisplaced() {
		m.send(&workerpb.WorkerResponse{IsDuplicateAgent: true, AssignmentUpdate: m.update})
	}
	if request.Secret != nil && m.respondToSecretRequest != nil {
		m.send(&workerpb.WorkerResponse{Secret: m.respondToSecretRequest(request.Secret)})
	}
}

// send omits the specs that the stream's previous assignment update referred to.
func (m *fakeManager) send(response *workerpb.WorkerResponse) {
	if m.stream == nil {
		return
	}
	response = response.CloneVT()
	specs := slices.Clone(response.GetAssignmentUpdate().GetSpecs())
	if update := response.AssignmentUpdate; update != nil {
		update.Specs = slices.DeleteFunc(update.Specs, func(spec []byte) bool {
			return slices.ContainsFunc(m.sentSpecs, func(sent []byte) bool { return slices.Equal(sent, spec) })
		})
	}
	if m.tamper == nil || m.tamper(response) {
		if response.AssignmentUpdate != nil {
			m.sentSpecs = specs
		}
		m.stream.Send(response)
	}
}

// recordingDriver is the memory driver with a record of the starts, and with hooks.
type recordingDriver struct {
	*memory.Driver
	// beforeCheck and beforeStart, if set, may block a start before and after Task.MayStart.
	beforeCheck, beforeStart func(taskID uint64)
	// With ignoresStop, a task runs until ExitTask.
	ignoresStop bool
	// blocksStart makes Start wait for its cancellation.
	blocksStart bool
	// traits and prepare, if set, replace those of the memory driver.
	traits  *driver.Traits
	prepare func(ctx context.Context, taskID uint64) error

	mutex   sync.Mutex
	starts  []uint64
	secrets map[uint64][]string
}

func (d *recordingDriver) GetTraits() driver.Traits {
	if d.traits != nil {
		return *d.traits
	}
	return d.Driver.GetTraits()
}

func (d *recordingDriver) Prepare(ctx context.Context, task driver.Task) error {
	return d.prepare(ctx, task.ID)
}

func (d *recordingDriver) Start(task driver.Task) driver.Status {
	if d.beforeCheck != nil {
		d.beforeCheck(task.ID)
	}
	if !task.MayStart() {
		return driver.Status{TaskID: task.ID}
	}
	task.IsAuthorized = nil
	if d.beforeStart != nil {
		d.beforeStart(task.ID)
	}
	if d.blocksStart {
		<-task.Cancelled
		return driver.Status{TaskID: task.ID}
	}
	d.mutex.Lock()
	d.starts = append(d.starts, task.ID)
	for _, value := range task.Secrets {
		if d.secrets == nil {
			d.secrets = map[uint64][]string{}
		}
		d.secrets[task.ID] = append(d.secrets[task.ID], string(value))
	}
	d.mutex.Unlock()
	return d.Driver.Start(task)
}

func (d *recordingDriver) Stop(taskID uint64) {
	if !d.ignoresStop {
		d.Driver.Stop(taskID)
	}
}
