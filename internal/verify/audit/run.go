package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
)

const (
	readerCount = 3
	// censoredSession is the index of the session that the behavior censor targets.
	censoredSession = 1
)

// sessionOptions lists the options of each client that sends commands throughout the load.
var sessionOptions = [][]client.Option{
	{},
	{client.WithWaitForCredits()},
	// This client changes its session every 45 s.
	{client.WithSessionLifetime(time.Minute)},
	// Some of this client's commands expire.
	{client.WithCommandLifetime(300 * time.Millisecond)},
}

type runOptions struct {
	binaries
	directory string
	seed      uint64
	// duration is the time after which no step starts. If it is 0, one round runs.
	duration time.Duration
	// maxRoundTrip bounds the delay that is added to each connection.
	maxRoundTrip time.Duration
	filter       *regexp.Regexp
	progress     io.Writer
	// requiresActions extends each behavior until it has taken its action of requiredActions.
	requiresActions bool
}

// run is one recording.
type run struct {
	runOptions
	cluster  *cluster
	recorder *recorder
	config   client.Config
	admin    *client.Client
	clients  []*client.Client
	// censoredKey is the key of the session that the behavior censor targets.
	censoredKey certificate.PublicKey
}

// recordRun starts a cluster, loads it while it injects faults, and returns the record.
func recordRun(ctx context.Context, options runOptions) (*record, error) {
	result := &record{Version: recordVersion, Seed: options.seed, Start: time.Now()}
	watcher, err := newWatcher(result.Start)
	if err != nil {
		return nil, err
	}
	r := &run{
		runOptions: options,
		cluster:    newCluster(options, watcher),
		recorder:   &recorder{record: result, versions: map[string]uint64{}, lastAcknowledged: map[string]time.Duration{}},
	}
	watchContext, stopWatching := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() { watcher.run(watchContext, 10*time.Millisecond) })
	err = r.setUp(ctx)
	if err == nil {
		err = r.runLoad(ctx)
	}
	if err == nil {
		r.readFinalState(ctx)
		result.Trust = r.admin.Trust()
	}
	stopWatching()
	watching.Wait()
	for _, opened := range r.clients {
		_ = opened.Close()
	}
	r.cluster.stop()
	if err := errors.Join(err, ctx.Err()); err != nil {
		return nil, err
	}
	result.Failures = r.cluster.listFailures()
	result.SecretFiles, err = r.cluster.findSecretFiles(deriveSecret(r.seed))
	return result, err
}

func (r *run) dialClient(ctx context.Context, config client.Config, options ...client.Option) (*client.Client, error) {
	opened, err := client.Dial(ctx, config, options...)
	if err == nil {
		r.clients = append(r.clients, opened)
	}
	return opened, err
}

func (r *run) setUp(ctx context.Context) (err error) {
	if err := r.cluster.start(ctx); err != nil {
		return err
	}
	if r.config, err = client.LoadConfig(r.cluster.getAdminPath("admin.yaml")); err != nil {
		return err
	}
	// Each new client then starts from the genesis, and follows the reconfiguration by itself.
	r.config.Path = ""
	if r.admin, err = r.dialClient(ctx, r.config); err != nil {
		return err
	}
	if err := waitUntil(ctx, func() error {
		workers, err := r.admin.ListWorkers(ctx)
		if err == nil && len(workers) != workerCount {
			return fmt.Errorf("%d workers have joined, expected %d", len(workers), workerCount)
		}
		return err
	}); err != nil {
		return err
	}
	return r.admin.PutSecret(ctx, secretName, deriveSecret(r.seed), api.WriteMode_WRITE_MODE_CREATE, nil).Err
}

// dialSessions gives the first session the administrator's key, and each other one an operator of its own.
func (r *run) dialSessions(ctx context.Context) ([]*client.Client, error) {
	var sessions []*client.Client
	for index, options := range sessionOptions {
		config, name := r.config, fmt.Sprintf("session-%d", index)
		if index > 0 {
			config.Name, config.Key = name, certificate.GenerateKey()
			key := config.Key.Public()
			operator := &api.Operator{Name: name, Key: key[:], Role: api.Role_ROLE_DEPLOYER}
			if err := r.admin.Execute(ctx, &api.Operation{Kind: &api.Operation_AddOperator{AddOperator: operator}}).Err; err != nil {
				return nil, err
			}
		}
		if index == censoredSession {
			r.censoredKey = config.Key.Public()
		}
		session, err := r.dialClient(ctx, config, append([]client.Option{client.WithReadyTimeout(clientTimeout)}, options...)...)
		if err != nil {
			return nil, err
		}
		sessions = append(sessions, session)
		r.recorder.record.Sessions = append(r.recorder.record.Sessions, name)
	}
	return sessions, nil
}

// deployServices starts the recorded part of the audit trail.
func (r *run) deployServices(ctx context.Context) error {
	if err := r.recorder.readEvents(ctx, r.admin); err != nil {
		return err
	}
	r.recorder.record.Events = nil
	sent, pending := r.recorder.submitCommand("setup", r.admin, listInitialOperations())
	outcome := waitForOutcome(pending, recoveryTimeout)
	r.recorder.storeOutcome(sent, outcome)
	if outcome.Err != nil {
		return outcome.Err
	}
	return errors.Join(waitForManagers(ctx, r.admin), r.waitForConvergence(ctx))
}

func (r *run) runLoad(ctx context.Context) error {
	sessions, err := r.dialSessions(ctx)
	if err != nil {
		return err
	}
	if err := r.deployServices(ctx); err != nil {
		return err
	}
	readers := make([]*client.Client, readerCount)
	for index := range readers {
		if readers[index], err = r.dialClient(ctx, r.config, client.WithReadyTimeout(clientTimeout)); err != nil {
			return err
		}
	}
	streamCount := uint64(0)
	newRandom := func() *rand.Rand { streamCount++; return rand.New(rand.NewPCG(r.seed, streamCount)) }
	loadContext, stopLoad := context.WithCancel(ctx)
	var load sync.WaitGroup
	r.recorder.record.LoadStart = r.recorder.getTime()
	for index, session := range sessions {
		random := newRandom()
		load.Go(func() { r.recorder.runSession(loadContext, r.recorder.record.Sessions[index], session, random) })
	}
	for index, reader := range readers {
		random := newRandom()
		load.Go(func() { r.recorder.runReader(loadContext, fmt.Sprintf("reader-%d", index), reader, random) })
	}
	oneShotRandom := newRandom()
	load.Go(func() { err = r.recorder.runOneShotClients(loadContext, r.config, oneShotRandom) })
	load.Go(func() { r.recorder.runMonitor(loadContext, r.admin) })
	load.Go(func() {
		for sleepFor(loadContext, 100*time.Millisecond) {
			r.recorder.lookUpAbandoned(loadContext, r.admin)
		}
	})
	r.runSchedule(ctx, newRandom())
	r.recorder.record.LoadEnd = r.recorder.getTime()
	stopLoad()
	load.Wait()
	if ctx.Err() == nil {
		r.recorder.waits.Wait()
	}
	return errors.Join(err, ctx.Err())
}

// runSchedule stops at the first step from which the cluster does not recover, and records that as a failure.
func (r *run) runSchedule(ctx context.Context, random *rand.Rand) {
	faults := &injector{
		cluster: r.cluster, recorder: r.recorder, admin: r.admin, random: random, censoredKey: r.censoredKey, faultyIndex: random.IntN(certificate.ManagerCount),
		requiresActions: r.requiresActions, watcher: r.cluster.watcher,
	}
	deadline := time.Now().Add(r.duration)
	for isFirst := true; isFirst || time.Now().Before(deadline); isFirst = false {
		for _, next := range drawRound(random, isFirst, r.filter) {
			if r.duration > 0 && time.Now().After(deadline) {
				return
			}
			fmt.Fprintf(r.progress, "%7.1fs %s\n", r.recorder.getTime().Seconds(), next)
			if err := faults.runStep(ctx, next); err != nil {
				r.cluster.addFailure(fmt.Sprintf("step %s: %v", next, err))
				return
			}
		}
	}
}

// waitForConvergence stores the certified tasks and the processes when the cluster says that it has no work left.
func (r *run) waitForConvergence(ctx context.Context) error {
	err := waitUntil(ctx, func() error {
		info, err := r.admin.GetCluster(ctx)
		if err != nil {
			return err
		}
		if fleet := info.Fleet; fleet.UnfinishedWork+fleet.StartingTasks+fleet.StoppingTasks+fleet.PendingTasks > 0 {
			return fmt.Errorf("the fleet has not converged: %v", fleet)
		}
		return nil
	})
	tasks, readErr := r.recorder.readTasks(ctx, r.admin)
	result := r.recorder.record
	result.FinalTasks, result.FinalAt, result.Processes = tasks, r.recorder.getTime(), r.cluster.watcher.listProcesses()
	return errors.Join(err, readErr)
}

func (r *run) readFinalState(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	// An abandoned command that only one manager has received needs time to reach a block.
	sleepFor(ctx, time.Second)
	r.recorder.lookUpAbandoned(ctx, r.admin)
	r.recorder.readServices(ctx, finalReader, r.admin, "")
	if err := errors.Join(r.waitForConvergence(ctx), r.recorder.readEvents(ctx, r.admin)); err != nil {
		r.cluster.addFailure(fmt.Sprintf("final state: %v", err))
	}
}
