// Package supervisor runs all components of a trace as processes on this machine, and injects the trace's faults.
package supervisor

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/lab/clock"
	"github.com/quorate/quorate/internal/verify/lab/component"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/pin"
	"github.com/quorate/quorate/internal/verify/lab/plan"
	"github.com/quorate/quorate/internal/verify/lab/replay"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// Options configures a run.
type Options struct {
	replay.Load
	NetworkOptions
	// Executable is the quorate-lab program. OtherExecutable, if set, is that of another release, which runs the components.
	Executable, OtherExecutable string
	// Directory gets the managers' data, and WorkerDirectory the agents'.
	// OutputDirectory gets the plan, histories, logs and profiles.
	Directory, OutputDirectory, WorkerDirectory string
	Driver                                      string
	NoDelay, NoPin, Profile                     bool
	// ManagerCoreCount is the number of cores to which each manager is pinned. 0 selects the default.
	ManagerCoreCount int
	// LogLevel is that of the components. Logger gets the run's progress.
	LogLevel slog.Level
	Logger   *slog.Logger
}

type supervisor struct {
	Options
	workload *trace.Trace
	plan     *plan.Plan
	history  *history.Writer
	cores    [certificate.ManagerCount + 1]*unix.CPUSet
	// abort ends the run with a failure.
	abort    context.CancelCauseFunc
	stages   chan history.Stage
	statuses chan managerStatus
	// statusMutex serializes status requests, and replacementMutex manager replacements.
	statusMutex, replacementMutex sync.Mutex

	// mutex guards the remaining fields.
	mutex      sync.Mutex
	conditions component.Conditions
	// members holds the current manager of each index. managers adds the retired ones and the learners.
	members  [certificate.ManagerCount]*managerHost
	managers []*managerHost
	fleets   []fleetProcess
	replays  []*componentProcess
	// concentrators is indexed by number. No fault targets them.
	concentrators []*componentProcess
	// syntheticFleets stand for concentrators too, so they apply the pauses of their workers themselves.
	syntheticFleets []*componentProcess
	// replacement is the component of the latest manager replacement, or nil.
	replacement *componentProcess
	packets     packetNetwork
	// isPrimaryHeld keeps new conditions from the primary replay.
	isPrimaryHeld bool
}

type fleetProcess struct {
	*componentProcess
	region string
}

// Run runs workload and stops everything that it has started. It returns an error only if there is no history;
// a later failure is in the history, where the checker finds it.
func Run(ctx context.Context, workload *trace.Trace, options Options) (*plan.Plan, error) {
	if err := errors.Join(component.CheckDriver(options.Driver), options.Validate()); err != nil {
		return nil, err
	}
	if options.ManagerCoreCount < 0 {
		return nil, fmt.Errorf("--manager-cores is %d, expected at least 1", options.ManagerCoreCount)
	}
	s := &supervisor{
		Options: options, workload: workload, stages: make(chan history.Stage, 16), statuses: make(chan managerStatus, 64),
		conditions: component.Conditions{SpareIndexes: map[int]int{}},
	}
	if !options.NoPin {
		s.cores = pin.DivideCores(cmp.Or(options.ManagerCoreCount, pin.DefaultManagerCoreCount))
	}
	planOptions, err := s.openNetwork()
	if s.packets.Network != nil {
		defer s.packets.Close()
	}
	if err != nil {
		return nil, err
	}
	planOptions.RecordsPhases = options.RecordsPhases
	if planDirectory := filepath.Join(options.OutputDirectory, "plan"); options.OtherExecutable == "" {
		s.plan, err = plan.Prepare(planDirectory, workload, planOptions)
	} else {
		s.plan, err = plan.PrepareWithExecutable(options.OtherExecutable, planDirectory, workload, planOptions)
	}
	if err != nil {
		return nil, err
	}
	if s.history, err = history.Create(options.OutputDirectory, s.plan.Trust.ClusterID(), history.KindSupervisor, "supervisor", 0); err != nil {
		return nil, err
	}
	ctx, s.abort = context.WithCancelCause(ctx)
	defer s.abort(nil)
	s.recordFailure(s.run(ctx))
	s.stopComponents()
	return s.plan, s.history.Close()
}

func (s *supervisor) recordFailure(err error) {
	if err != nil {
		s.history.Append(history.Record{Failure: err.Error()})
	}
}

func (s *supervisor) run(ctx context.Context) error {
	faults := newInjector(ctx, s)
	defer faults.close()
	if err := s.update(s.startManagersAndReplay); err != nil {
		return err
	}
	for {
		var err error
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case stage := <-s.stages:
			if stage == "" {
				return nil
			}
			s.Logger.Info("reached", "stage", stage)
			switch stage {
			case history.StageEnrolled:
				err = s.update(s.startFleets)
			case history.StageSetup:
				err = faults.startPhase(trace.PhaseSetup)
			case history.StageReady:
				s.logPacketStatistics(trace.PhaseSetup)
				err = faults.startPhase(trace.PhaseRun)
			case history.StageSent:
				s.logPacketStatistics(trace.PhaseRun)
				err = faults.finish()
			}
		}
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
	}
}

// update calls change, which may modify the fields under s.mutex, and then brings every process in line with them.
func (s *supervisor) update(change func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := change()
	for index, host := range s.members {
		s.conditions.Members[index] = host.number
	}
	if s.packets.Network != nil {
		s.packets.UpdatePaths()
	}
	for _, host := range s.managers {
		err = errors.Join(err, s.reconcileManager(host))
	}
	line, encodeError := json.Marshal(s.conditions)
	line = append(line, '\n')
	for _, fleet := range s.fleets {
		fleet.setPaused(s.conditions.HasFault(trace.ActionPause, trace.Endpoint{Region: fleet.region}))
	}
	for _, running := range s.listComponents() {
		if !s.isPrimaryHeld || running != s.replays[0] {
			running.sendConditions(line)
		}
	}
	return errors.Join(err, encodeError)
}

func (s *supervisor) listComponents() []*componentProcess {
	var components []*componentProcess
	for _, host := range s.managers {
		if host.process != nil {
			components = append(components, host.process)
		}
	}
	for _, fleet := range s.fleets {
		components = append(components, fleet.componentProcess)
	}
	if s.replacement != nil {
		components = append(components, s.replacement)
	}
	return slices.Concat(components, s.syntheticFleets, s.concentrators, s.replays)
}

func (s *supervisor) startManagersAndReplay() error {
	for index := range s.members {
		s.members[index] = s.addManager(index)
	}
	for number := range s.plan.ConcentratorAddresses {
		started, err := s.startComponent(componentConfig{
			name: component.GetConcentratorName(number), arguments: []string{"concentrator", "--number", strconv.Itoa(number)},
			cores: s.cores[certificate.ManagerCount], onNotification: func(component.Notification) {},
		})
		if err != nil {
			return err
		}
		s.concentrators = append(s.concentrators, started)
	}
	return s.startReplays()
}

// startFleets gives each region its own processes, so that a pause of a region is a real SIGSTOP.
func (s *supervisor) startFleets() error {
	counts := map[string]int{}
	for _, agent := range s.plan.ListAgents() {
		counts[agent.Region]++
	}
	for region, count := range counts {
		options := component.FleetOptions{Region: region, SliceCount: (count + agentsPerProcess - 1) / agentsPerProcess}
		for options.Slice = range options.SliceCount {
			host, err := s.packets.addRegionalHost(region)
			if err != nil {
				return err
			}
			started, err := s.startComponent(componentConfig{
				name: options.Name(), host: host, cores: s.cores[certificate.ManagerCount], onNotification: func(component.Notification) {},
				arguments: []string{
					"fleet", "--region=" + region, "--slice", strconv.Itoa(options.Slice), "--slice-count", strconv.Itoa(options.SliceCount),
					"--driver", s.Driver, "--data-directory", s.WorkerDirectory,
				},
			})
			if err != nil {
				return err
			}
			s.fleets = append(s.fleets, fleetProcess{componentProcess: started, region: region})
		}
	}
	for number := range s.plan.ListSyntheticFleets() {
		started, err := s.startComponent(componentConfig{
			name: component.GetSyntheticName(number), arguments: []string{"synthetic", "--number", strconv.Itoa(number)},
			cores: s.cores[certificate.ManagerCount], onNotification: func(component.Notification) {},
		})
		if err != nil {
			return err
		}
		s.syntheticFleets = append(s.syntheticFleets, started)
	}
	return nil
}

func (s *supervisor) stopComponents() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var stopping sync.WaitGroup
	for _, running := range s.listComponents() {
		stopping.Go(func() { s.recordFailure(running.Stop()) })
	}
	stopping.Wait()
}

// setRunStart announces the start of the run phase, and returns it.
func (s *supervisor) setRunStart() (start clock.Time, err error) {
	start = clock.Now().Add(startDelay)
	return start, s.update(func() error {
		s.conditions.RunStart = start
		return nil
	})
}
