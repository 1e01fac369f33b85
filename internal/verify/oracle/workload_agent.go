package oracle

import (
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// signalExitCode is that of a process that a stop signal has ended.
const signalExitCode = 143

// workloadAgent is the simulated agent of one worker. It starts a task only after the exit of an earlier one in the same slot.
type workloadAgent struct {
	name  string
	key   []byte
	index uint32
	// unreachableRounds is 0 while the agent reaches the managers.
	unreachableRounds int
}

// willChange reports whether the process of t, if it has one, becomes healthy or completes by itself.
func (t *workloadTask) willChange() bool {
	return t.hasProcess() && (!t.status.Healthy || t.hasUnreadyRun || t.work != nil)
}

func (w *workloadWorld) endProcess(t *workloadTask, exitCode int32) {
	w.logLine("  %v exits with %d", t, exitCode)
	t.status.Exited, t.status.ExitCode, t.status.Completed, t.hasUnreadyRun = true, exitCode, exitCode == 0, false
	if exitCode == 0 {
		w.works[*t.work].completedTask = t
	}
}

// advanceProcesses lets one round pass for every process, whether or not its agent reaches the managers.
func (w *workloadWorld) advanceProcesses() {
	for _, t := range w.listTasks((*workloadTask).hasProcess) {
		switch t.age++; {
		case !w.isRepaired && t.release.crashRounds != 0 && t.age >= t.release.crashRounds:
			w.endProcess(t, 1)
		case t.work != nil && t.age >= t.release.workRounds:
			w.endProcess(t, 0)
		case t.age >= t.release.startRounds && (!t.status.Healthy || t.hasUnreadyRun):
			w.logLine("  %v is healthy", t)
			t.status.Healthy, t.hasUnreadyRun = true, false
		}
	}
}

func (w *workloadWorld) runAgent(a *workloadAgent, p pace) {
	if a.unreachableRounds > 0 {
		return
	}
	tasks := w.listTasks(func(t *workloadTask) bool { return t.agent == a && !t.status.Exited })
	for _, t := range tasks {
		isAwaited := func(other *workloadTask) bool {
			return other.service == t.service && other.slot == t.slot && other.hasProcess() && !other.info.GetAssigned()
		}
		switch {
		case !t.info.GetAssigned() && t.hasProcess():
			if w.drawEvent(p.stop) {
				w.endProcess(t, signalExitCode)
			}
		case !t.info.GetAssigned():
			t.status.Exited = true
		case t.status.Started || !w.drawEvent(p.action):
		case t.isHeld:
			t.status.Prepared = true
		case t.isFromBackup && slices.Contains(w.cluster.state.Fleet().ListStartedTasks(a.index, 0), t.id):
			t.status.Exited, t.status.ExitCode = true, -1
		case !slices.ContainsFunc(tasks, isAwaited):
			if t.status.Started = true; t.work != nil {
				w.checkJobStart(t)
			}
		}
	}
}

// addLiveness adds to report whether a has sent heartbeats.
func (w *workloadWorld) addLiveness(report *statepb.Report, a *workloadAgent) {
	isDown := w.workers[a.index].Down
	if a.unreachableRounds > 0 {
		if a.unreachableRounds++; a.unreachableRounds > unresponsiveRounds && !isDown {
			report.UnresponsiveWorkers = append(report.UnresponsiveWorkers, a.index)
		}
	} else if isDown && w.incompleteRounds == 0 {
		report.ResponsiveWorkers = append(report.ResponsiveWorkers, a.index)
	}
}

// addStatus adds to report what the state lacks of the tasks of a.
func (w *workloadWorld) addStatus(report *statepb.Report, a *workloadAgent) {
	s, condition := w.cluster.state, &statepb.WorkerCondition{WorkerKey: a.key}
	for _, t := range w.listTasks(func(t *workloadTask) bool { return t.agent == a && t.info != nil }) {
		if t.isReportedUnready = t.hasUnreadyRun || t.isReportedUnready && t.status.Exited; t.isReportedUnready && !s.IsBelowLevel6() {
			condition.UnreadyTaskIds = append(condition.UnreadyTaskIds, t.id)
		}
		if s.IsOrchestrationPaused() {
			continue
		}
		update := t.status.CloneVT()
		// The process handles the stop signal. After a restore, its task can be assigned again.
		if update.ExitCode == signalExitCode {
			update.ExitCode = 0
		}
		if t.reported = update; s.NeedsStatusUpdate(0, a.index, update) {
			report.StatusUpdates = append(report.StatusUpdates, update)
			if update.Exited && t.work != nil {
				w.recordJobExit(t)
			}
		}
	}
	if s.Fleet().NeedsCondition(a.index, condition) {
		report.WorkerConditions = append(report.WorkerConditions, condition)
	}
}

// crashProcess ends the process of t. An agent without a lease restarts it in place if the service asks for that.
func (w *workloadWorld) crashProcess(t *workloadTask) {
	if t.agent.unreachableRounds <= unresponsiveRounds || !t.status.Healthy || !w.workers[t.agent.index].Down ||
		w.findService(t.service).GetSpec().GetOfflineRestart() != api.OfflineRestart_OFFLINE_RESTART_PROCESS {
		w.endProcess(t, 1)
		return
	}
	w.logLine("  %v restarts offline", t)
	t.age, t.hasUnreadyRun, w.features[featureOfflineRestart] = -offlineRestartRounds, true, true
}

// offlineRestartRounds is the backoff of an offline restart.
const offlineRestartRounds = 8

// endInterruption follows an outage or a pause. The managers get the workers' status some rounds later.
func (w *workloadWorld) endInterruption() {
	w.incompleteRounds = 1 + w.random.IntN(3)
	for _, t := range w.tasks {
		t.hasExitedInInterruption = t.status.Exited && t.agent.unreachableRounds == 0 && !t.reported.GetExited()
	}
}
