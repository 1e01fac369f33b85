package worker

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// getMetric returns the sum of the samples of quorate_worker_<name>.
func (c *fakeCluster) getMetric(name string) (sum int) {
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(newCollector(func() *Agent { return c.agent }))
	for _, family := range lo.Must(registry.Gather()) {
		if family.GetName() == "quorate_worker_"+name {
			for _, metric := range family.Metric {
				sum += int(metric.GetCounter().GetValue() + metric.GetGauge().GetValue())
			}
			return sum
		}
	}
	c.t.Fatalf("there is no metric %s", name)
	return 0
}

func (c *fakeCluster) countReads(index int) (count int) {
	for _, request := range c.listRequests(index) {
		if request.GetHeartbeat().GetRead() {
			count++
		}
	}
	return count
}

func TestAssignmentUpdateTakesEffectWithoutTimerAndIsVerifiedOnce(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.startAgent()
		checkCount := c.getMetric("certificate_checks_total")
		c.commit(1, 2)
		c.expectRunning(1, 2)
		c.commit(2, 3)
		c.expectRunning(2, 3)
		if count := c.getMetric("certificate_checks_total") - checkCount; count != 2 {
			t.Errorf("eight copies of two assignment updates cost %d certificate checks, expected 2", count)
		}
		if count := c.getMetric("running_tasks"); count != 2 {
			t.Errorf("running_tasks is %d, expected 2", count)
		}
		for index := range certificate.ManagerCount {
			if !c.getStatusUpdate(index, 1).GetExited() || !c.getStatusUpdate(index, 3).GetHealthy() {
				t.Errorf("manager %d has status updates %v and %v", index, c.getStatusUpdate(index, 1), c.getStatusUpdate(index, 3))
			}
		}
	})
}

func TestFloodOfForgedAssignmentUpdatesCostsOneCheckPerSecond(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.startAgent()
		checkCount := c.getMetric("certificate_checks_total")
		forged := c.createAssignmentUpdate(100, 666)
		forged.Certificate.Signatures[2].Signature[0] ^= 1
		for range 1000 {
			c.pushFromFaulty(forged)
		}
		advanceClock(10 * time.Second)
		if count := c.getMetric("certificate_checks_total") - checkCount; count > 11 || c.getMetric("invalid_orders_total") != count {
			t.Errorf("the flood cost %d certificate checks in 10 s, expected at most 11, all invalid", count)
		}
		c.commit(1)
		c.expectStarts(1)
	})
}

func TestMissedPushIsNoticedThroughChangeCounter(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *fakeCluster) {
		c.startAgent()
		c.configure(func() { c.managers[1].update = c.createAssignmentUpdate(2, 1) })
		advanceClock(3 * streampb.HeartbeatInterval)
		c.expectRunning(1)
	})
}

// inflateChangeCounter makes a heartbeat reply claim an assignment that does not exist.
func inflateChangeCounter(response *workerpb.WorkerResponse) bool {
	if response.Heartbeat != nil {
		response.Heartbeat.ChangeCounter = 1 << 60
	}
	return true
}

func TestFalseChangeCounterCausesNoReadOfOtherManagers(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.managers[3].tamper = inflateChangeCounter
		c.startAgent()
		advanceClock(time.Minute)
		if honest, faulty := c.countReads(0), c.countReads(3); honest != 1 || faulty > 36 {
			t.Errorf("an honest manager got %d reads and the faulty manager %d, expected 1 and one per heartbeat", honest, faulty)
		}
		if count := c.getMetric("certificate_checks_total"); count != 1 {
			t.Errorf("the agent checked %d certificates, expected 1", count)
		}
	})
}

func TestSpecsComeFromAnyStreamAndFromSkippedAssignmentUpdates(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *fakeCluster) {
		c.startAgent()
		c.configure(func() {
			c.managers[3].tamper = func(response *workerpb.WorkerResponse) bool {
				if response.AssignmentUpdate != nil {
					response.AssignmentUpdate.Specs = [][]byte{api.Encode(&api.TaskSpec{Image: "forged"})}
				}
				return true
			}
		})
		first := c.commitTasks(createTasks(1), 3)
		c.expectStarts()
		// The agent drops this copy of the assignment update, and needs its spec.
		c.configure(func() { c.managers[0].send(&workerpb.WorkerResponse{AssignmentUpdate: first}) })
		c.expectStarts(1)

		// Manager 0 skips the assignment without the spec, so it does not send the spec again.
		c.commitTasks(nil, 3)
		c.expectRunning()
		c.commitTasks(createTasks(2), 0)
		c.expectRunning(2)
	})
}

func TestRestartedAgentAdoptsTasksAndRunsNoneTwice(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.commit(1, 2, 3)
		c.startAgent()
		c.stopAgent()
		c.driver.ExitTask(2, 7, "bad \xff"+strings.Repeat("é", 300))
		c.commit(1, 2, 4)
		c.startAgent()
		c.expectRunning(1, 4)
		c.expectStarts(1, 2, 3, 4)
		statusUpdate := c.getStatusUpdate(0, 2)
		if statusUpdate.GetExitCode() != 7 || len(statusUpdate.Message) > statepb.MaxStatusUpdateMessageBytes || !utf8.ValidString(statusUpdate.Message) {
			t.Errorf("the status update of the task that exited meanwhile is %v", statusUpdate)
		}

		c.commit()
		c.stopAgent()
		if records := lo.Must(c.driver.Attach(nil)); len(records) != 0 {
			t.Errorf("the driver still holds %v", records)
		}
	})
}

func TestStatusNeverClaimsAssignmentThatOmitsStartInProgress(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		release := make(chan struct{})
		c.driver.beforeStart, c.driver.ignoresStop = func(uint64) { <-release }, true
		c.startAgent()
		c.commit(1, 2)
		c.commit()
		// A stream that opens now gets a complete status while task 1 is starting.
		c.setReachable(false, 0)
		c.setReachable(true, 0)
		advanceClock(2 * streampb.LeaseDuration)
		if err := c.agent.CheckReady(); err != nil {
			t.Errorf("a blocked start cost the lease: %v", err)
		}
		close(release)
		advanceClock(0)
		c.expectStarts(1)

		for index := range certificate.ManagerCount {
			var hasStarted, hasCounter bool
			for _, request := range c.listRequests(index) {
				hasStarted = hasStarted && !request.GetStatus().GetComplete()
				for _, statusUpdate := range request.GetStatus().GetStatusUpdates() {
					hasStarted = hasStarted || statusUpdate.TaskId == 1 && statusUpdate.Started
				}
				if request.GetStatus().GetChangeCounter() == c.height {
					if hasCounter = true; !hasStarted {
						t.Errorf("manager %d got the final change counter before the start of task 1", index)
					}
				}
			}
			if !hasCounter {
				t.Errorf("manager %d never got the final change counter", index)
			}
		}
	})
}

func TestReplacementWaitsForItsSlotAndOtherTasksDoNot(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *fakeCluster) {
		c.driver.ignoresStop = true
		c.commit(1)
		c.startAgent()
		c.commitTasks([]testTask{{id: 2, slot: 1, spec: testSpec}, {id: 3, slot: 3, spec: testSpec}}, 0, 1, 2, 3)
		c.expectRunning(1, 3)
		c.driver.ExitTask(1, 0, "")
		advanceClock(0)
		c.expectRunning(2, 3)
	})
}

func TestExitIsReportedWithoutLease(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.commit(1)
		c.startAgent()
		c.setReachable(false, 2, 3)
		advanceClock(2 * streampb.LeaseDuration)
		c.driver.CrashTasks()
		advanceClock(0)
		if statusUpdate := c.getStatusUpdate(0, 1); !statusUpdate.GetExited() || statusUpdate.ExitCode == 0 {
			t.Errorf("the status update is %v, expected a failure", statusUpdate)
		}
	})
}

// A forward step of the wall clock ends a lease between two heartbeats, which this test imitates by forgetting it.
func TestAssignmentUpdateWithoutLeaseAdvancesHeartbeat(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *fakeCluster) {
		c.startAgent()
		advanceClock(2 * minRetryInterval)
		c.agent.mutex.Lock()
		c.agent.guard.SetManagers(c.agent.guard.GetManagers())
		c.agent.mutex.Unlock()
		c.commit(1)
		c.expectRunning()
		advanceClock(2 * minRetryInterval)
		c.expectRunning(1)
	})
}

func TestHeartbeatsAreJittered(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.startAgent()
		advanceClock(time.Second)
		var sentAt []time.Time
		c.configure(func() {
			c.managers[0].tamper = func(*workerpb.WorkerResponse) bool { sentAt = append(sentAt, time.Now()); return true }
		})
		advanceClock(time.Minute)
		intervals := map[time.Duration]bool{}
		for index := 1; index < len(sentAt); index++ {
			interval := sentAt[index].Sub(sentAt[index-1])
			if intervals[interval] = true; (interval - streampb.HeartbeatInterval).Abs() > streampb.HeartbeatInterval/10 {
				t.Errorf("a heartbeat interval is %v", interval)
			}
		}
		if len(intervals) < 20 {
			t.Errorf("there are %d distinct intervals in a minute", len(intervals))
		}
	})
}

func TestAgentRunsWithDamagedMark(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		if err := os.WriteFile(filepath.Join(c.directory, markFileName), []byte("damaged"), 0o600); err != nil {
			t.Fatal(err)
		}
		c.commit(1)
		c.startAgent()
		c.expectRunning(1)
	})
}

func TestLoadIdentityTellsMissingFromDamaged(t *testing.T) {
	if _, err := LoadIdentity(t.TempDir()); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("an empty directory gives %v, expected fs.ErrNotExist", err)
	}
	for _, damage := range []struct{ file, content, expected string }{
		{identityFileName, "{", identityFileName},
		{identityFileName, `{"format_version":2}`, "format version 2"},
		{identityFileName, `{"format_version":1,"key_seed":"AAAA"}`, "3 bytes"},
		{trustFileName, "junk", "trust chain"},
		{trustFileName, "", "no file named"},
	} {
		directory := t.TempDir()
		path := filepath.Join(directory, damage.file)
		err := errors.Join(SaveIdentity(directory, Identity{Name: "worker", Key: workerKey, Trust: newAuthority("main").trust}), os.Remove(path))
		if err == nil && damage.content != "" {
			err = os.WriteFile(path, []byte(damage.content), 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
		if _, err := LoadIdentity(directory); err == nil || errors.Is(err, fs.ErrNotExist) || !strings.Contains(err.Error(), damage.expected) {
			t.Errorf("%s with %q gives %v, expected %q", damage.file, damage.content, err, damage.expected)
		}
	}
}
