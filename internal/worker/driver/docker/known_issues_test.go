package docker

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/internal/verify/knownissue"
)

func TestCompletionWithoutAnAgentOrWatcherOutlastsARestartOfTheEngine(t *testing.T) {
	e := newFakeEngine(t)
	c := e.launchTask(createTask(1))
	e.closeDriver()
	e.configure(func() { e.exitContainer(c, 0) })
	e.setStartTime(2)
	e.restartAgent()
	status := e.waitForExit(1)
	knownissue.ExpectFailure(t, "TASK-15", lo.Validate(status.ExitCode == 0, "the completed job has the status %+v", status))
}

func TestInterruptedStartOnTheHostNetworkIsNoFailure(t *testing.T) {
	e, request := newFakeEngine(t), createTask(1)
	request.Spec.Container.HostNetwork = true
	e.interceptRequests("/start", func(*http.Request) {
		e.setStartTime(2)
		panic(http.ErrAbortHandler)
	})
	e.launchTask(request)
	status := e.getStatus(1)
	if status.Started {
		status = e.waitForExit(1)
	}
	knownissue.ExpectFailure(t, "TASK-23", lo.Validate(!status.Exited, "the task never ran, and has the status %+v", status))
}

func TestJobStoppedWithoutAnAgentOrWatcherHasNotCompleted(t *testing.T) {
	e := newFakeEngine(t)
	c := e.launchTask(createTask(1))
	e.closeDriver()
	e.exitAfterSignal(c, "15", time.Second)
	e.configure(func() { clear(e.exitEvents) })
	e.restartAgent()
	status := e.waitForExit(1)
	knownissue.ExpectFailure(t, "TASK-58", lo.Validate(status.ExitCode != 0, "the interrupted job has the status %+v", status))
}

func TestUnstartedContainerWhoseRemovalEndsDuringAdoptionIsNoFailure(t *testing.T) {
	e := newFakeEngine(t)
	c := e.prepareTask(createTask(1))
	e.interceptRequests(c.id+"/json", func(*http.Request) { e.configure(func() { clear(e.containers) }) })
	records := e.restartAgent()
	knownissue.ExpectFailure(t, "TASK-64", lo.Validate(len(records) == 0, "the task never ran, and has the records %+v", records))
}

func TestJobThatRemovesItsHandlerBeforeAnAgentRestartHasNotCompleted(t *testing.T) {
	e := newFakeEngine(t)
	c := e.prepareTask(createTask(1))
	pid := e.startProcess(c).Pid
	hasCheckedMasks := func() bool { return e.tasks[1].ignoredSignalMask.Load() != 0 }
	e.writeProcFile(fmt.Sprint(pid, "/status"), "Name:\tjob\nSigBlk:\t0\nSigCgt:\t4000\n")
	e.configure(func() { c.state.Pid = pid })
	e.Start(createTask(1))
	e.waitUntil("the check of the signal masks", hasCheckedMasks)
	e.tasks[1].recordStopSignal(createStopEvent(c.id))
	e.writeProcFile(fmt.Sprint(pid, "/status"), "Name:\tjob\nSigBlk:\t0\nSigCgt:\t0\n")
	e.restartAgent()
	e.waitUntil("the next agent's check of the signal masks", hasCheckedMasks)
	e.exitAfterSignal(c, "15", time.Second)
	status := e.waitForExit(1)
	knownissue.ExpectFailure(t, "TASK-58", lo.Validate(status.ExitCode != 0, "the interrupted job has the status %+v", status))
}

func TestRuntimeCheckFailsIfContainerdStoppedBeforeTheAgentStarted(t *testing.T) {
	e := newFakeEngine(t)
	e.setVersionResponse(http.StatusOK, "Engine", "runc")
	e.restartAgent()
	knownissue.ExpectFailure(t, "TASK-66", lo.Validate(e.checkRuntime(t.Context()) != nil, "checkRuntime succeeds without containerd"))
}

func TestMissedExitCodeOutlastsARestartOfTheAgent(t *testing.T) {
	e := newFakeEngine(t)
	e.exitAtSignal(e.launchTaskWithPID(unusedPID), 0, pastExitTime)
	e.closeDriver()
	e.removeProcEntry(unusedPID)
	e.config.EngineTimeout = 3 * time.Millisecond
	e.restartAgent()
	status := e.waitForExit(1)
	knownissue.ExpectFailure(t, "TASK-67", lo.Validate(status.ExitCode == 0, "the job's exit code is lost: %+v", status))
}

func TestMissedExitIsDetectedWithoutARecordOfTheProcess(t *testing.T) {
	e := newFakeEngine(t)
	c := e.launchTaskWithPID(unusedPID)
	e.removeProcEntry(unusedPID)
	e.interceptRequests("/kill", func(*http.Request) { panic(http.ErrAbortHandler) })
	// The record of an agent of 0.3.0 has no MainProcess.
	adopted := &task{containerID: c.id}
	lo.Must(e.observeContainer(t.Context(), adopted))
	knownissue.ExpectFailure(t, "TASK-68", lo.Validate(e.disconnectIfExited(adopted), "a container without a process counts as running"))
}

func TestPullIsRepeatedAfterARestartOfContainerd(t *testing.T) {
	e := newFakeEngine(t)
	e.configure(func() {
		pulledImage, requestCount := e.images[localImageName], 0
		clear(e.images)
		e.routes["POST /images/create"] = func(*http.Request) (int, any) {
			if requestCount++; requestCount == 1 {
				return http.StatusInternalServerError, "error creating temporary lease: transport is closing: unavailable"
			}
			e.images[localImageName] = pulledImage
			return http.StatusOK, nil
		}
	})
	knownissue.ExpectFailure(t, "TASK-23", e.Prepare(t.Context(), createTask(1)))
}

func TestStartIsRepeatedInASecondOutageOfContainerd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, startErr := &Driver{config: Config{EngineTimeout: time.Minute}}, errors.New("transport is closing: unavailable")
		d.trackRuntimeOutage(startErr)
		time.Sleep(time.Hour)
		knownissue.ExpectFailure(t, "TASK-23", lo.Validate(d.trackRuntimeOutage(startErr), "the second outage has the start time of the first"))
	})
}

func TestLostExitCodeIsDetectedAfterTwoRestartsOfTheEngine(t *testing.T) {
	e := exitAroundEngineRestart(t, "20.10.24", 200*time.Millisecond, false)
	e.setStartTime(9000)
	e.restartAgent()
	status := e.waitForExit(1)
	knownissue.ExpectFailure(t, "TASK-75", lo.Validate(status.ExitCode != 0, "the job with a lost exit code has the status %+v", status))
}
