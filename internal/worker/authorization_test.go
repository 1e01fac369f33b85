package worker

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/guard"
)

// listForgedAssignments returns assignment updates for task 666 that a worker of a must refuse, if it has verified
// height 5.
func listForgedAssignments(a authority) map[string]*workerpb.AssignmentUpdate {
	const height = 100
	change := func(mutate func(*workerpb.AssignmentUpdate, []*api.Signature)) *workerpb.AssignmentUpdate {
		update := a.createAssignmentUpdate(height, 666)
		mutate(update, update.Certificate.Signatures)
		return update
	}
	_, otherWorkers := a.createAssignmentUpdates(a.createCheckpoint(height), height, createTasks(666))
	olderHeight, _ := a.createAssignmentUpdates(a.createCheckpoint(4), height, createTasks(666))
	// The same keys sign for a cluster with another genesis.
	genesis := a.trust.Genesis().CloneVT()
	genesis.Nonce = []byte("another")
	twin := authority{name: a.name, trust: lo.Must(certificate.NewTrust(api.Encode(genesis)))}
	for twin.trust.Current().Epoch() < a.trust.Current().Epoch() {
		twin = twin.reconfigure(1)
	}
	return map[string]*workerpb.AssignmentUpdate{
		"no certificate": change(func(update *workerpb.AssignmentUpdate, _ []*api.Signature) { update.Certificate = nil }),
		"two signatures": change(func(update *workerpb.AssignmentUpdate, votes []*api.Signature) {
			update.Certificate.Signatures = votes[:2]
		}),
		"repeated signer": change(func(_ *workerpb.AssignmentUpdate, votes []*api.Signature) { votes[2] = votes[0] }),
		"one signature under two indexes": change(func(_ *workerpb.AssignmentUpdate, votes []*api.Signature) {
			votes[2].Signature = votes[0].Signature
		}),
		"lock certificate": change(func(update *workerpb.AssignmentUpdate, votes []*api.Signature) {
			votes[2] = a.sign(certificate.DomainSkipVote, 2, update.Certificate.Checkpoint)
			proposal := a.sign(certificate.DomainProposal, 3, update.Certificate.Checkpoint)
			update.Certificate.Signatures = append(update.Certificate.Signatures, proposal)
		}),
		"another cluster":                    twin.createAssignmentUpdate(height, 666),
		"next epoch":                         a.reconfigure(50).createAssignmentUpdate(height, 666),
		"previous epoch":                     newAuthority(a.name).createAssignmentUpdate(height, 666),
		"another worker's assignment update": otherWorkers,
		"another worker's proof":             change(func(update *workerpb.AssignmentUpdate, _ []*api.Signature) { update.Path = otherWorkers.Path }),
		"another certificate": change(func(update *workerpb.AssignmentUpdate, _ []*api.Signature) {
			update.Certificate = a.createAssignmentUpdate(height, 1).Certificate
		}),
		"older height": olderHeight,
	}
}

func TestWorkerRefusesForgedAssignmentUpdates(t *testing.T) {
	for name, forged := range listForgedAssignments(newAuthority("main").reconfigure(1)) {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(_ *testing.T, c *fakeCluster) {
				c.installManagers(c.reconfigure(1))
				c.height = 4
				c.commit(1)
				c.startAgent()
				c.pushFromFaulty(forged)
				advanceClock(2 * invalidUpdatePenalty)
				c.expectRunning(1)

				// The same forgery as the response to a read.
				c.configure(func() {
					c.managers[3].tamper = func(response *workerpb.WorkerResponse) bool { response.AssignmentUpdate = forged; return true }
				})
				c.startAgent()
				advanceClock(streampb.LeaseDuration)
				c.expectRunning(1)

				c.commit(1, 2)
				c.expectStarts(1, 2)
			})
		})
	}
}

func TestAssignmentUpdateWaitsForLease(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.setReachable(false, 2, 3)
		c.startAgent()
		c.commitTasks(createTasks(1), 0)
		advanceClock(time.Minute)
		c.expectStarts()
		if err := c.agent.CheckReady(); !errors.Is(err, guard.ErrNoLease) {
			t.Fatalf("CheckReady returned %v, expected no lease", err)
		}

		// Only the agent still has the assignment update: no manager will send it again.
		c.configure(func() { c.managers[0].update = c.managers[1].update })
		c.setReachable(true, 2)
		advanceClock(2 * streampb.HeartbeatInterval)
		c.expectRunning(1)
	})
}

func TestCutOffWorkerKeepsItsTasksAndRefusesAssignmentUpdates(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *fakeCluster) {
		c.commit(1)
		c.startAgent()
		c.setReachable(false, 0, 1)
		advanceClock(streampb.LeaseDuration)
		c.commit(2)
		advanceClock(time.Hour)
		c.expectRunning(1)
		c.setReachable(true, 0)
		advanceClock(2 * streampb.HeartbeatInterval)
		c.expectRunning(2)
	})
}

func TestInvalidHeartbeatRepliesGiveNoLease(t *testing.T) {
	for name, tamper := range map[string]func(*fakeManager, *workerpb.WorkerResponse) bool{
		"another epoch": func(_ *fakeManager, response *workerpb.WorkerResponse) bool { response.Heartbeat.Epoch++; return true },
		"unsent heartbeat": func(_ *fakeManager, response *workerpb.WorkerResponse) bool {
			response.Heartbeat.Number += 8
			return true
		},
		"late reply": func(manager *fakeManager, response *workerpb.WorkerResponse) bool {
			time.AfterFunc(streampb.LeaseDuration, func() { manager.stream.Send(response) })
			return false
		},
		"no response to the read": func(_ *fakeManager, response *workerpb.WorkerResponse) bool {
			response.AssignmentUpdate = nil
			return true
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(_ *testing.T, c *fakeCluster) {
				c.commit(1)
				c.setReachable(false, 3)
				c.managers[2].tamper = func(response *workerpb.WorkerResponse) bool {
					return response.Heartbeat == nil || tamper(c.managers[2], response)
				}
				c.startAgent()
				advanceClock(time.Minute)
				c.expectStarts()
			})
		})
	}
}

func TestLeaseRunsFromTheSendingOfTheHeartbeat(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *fakeCluster) {
		// Each manager delays its first reply by almost a lease, and sends no other.
		for _, manager := range c.managers {
			manager.tamper = func(response *workerpb.WorkerResponse) bool {
				if response.GetHeartbeat().GetNumber() == 1 {
					time.AfterFunc(streampb.LeaseDuration-time.Millisecond, func() { manager.stream.Send(response) })
				}
				return false
			}
		}
		c.startAgent()
		advanceClock(streampb.LeaseDuration - time.Millisecond)
		c.pushFromFaulty(c.createAssignmentUpdate(2, 1))
		advanceClock(time.Millisecond)
		c.pushFromFaulty(c.createAssignmentUpdate(3, 2))
		c.expectRunning(1)
	})
}

func TestLeaseDoesNotCarryIntoTheNextEpoch(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *fakeCluster) {
		c.startAgent()
		// The new managers respond to no heartbeat before their first commit.
		replaceManagers(c, 1)
		advanceClock(time.Second)
		c.pushFromFaulty(c.createAssignmentUpdate(5, 1))
		c.expectStarts()
	})
}

func TestAuthorityIsCheckedBeforeEachStart(t *testing.T) {
	for name, revoke := range map[string]func(*fakeCluster){
		"a newer assignment update omits the task": func(c *fakeCluster) { c.commit(1) },
		"the lease lapses":                         func(c *fakeCluster) { c.setReachable(false, 0, 1); advanceClock(streampb.LeaseDuration) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(_ *testing.T, c *fakeCluster) {
				release := make(chan struct{})
				c.driver.beforeStart = func(uint64) { <-release }
				c.startAgent()
				c.commit(1, 2)
				revoke(c)
				close(release)
				advanceClock(0)
				c.expectStarts(1)
			})
		})
	}
}

func TestReturningWorkerNeverStartsTaskThatWasAddedAndRemoved(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *fakeCluster) {
		c.commit(1)
		c.startAgent()
		c.setReachable(false, 0, 1, 2, 3)
		added := c.commit(1, 2)
		// Managers 0 and 1 signed the removal, and only they will wait for its certificate before they respond to a read.
		c.commitTasks(createTasks(1), 0, 1)
		advanceClock(2 * streampb.LeaseDuration)

		// The faulty manager and the manager that lags come first, and both present the assignment update that adds the
		// task.
		c.setReachable(true, 2, 3)
		advanceClock(2 * streampb.HeartbeatInterval)
		// The lease is complete before the read is. Without the read wait, the reply does not show the removal yet.
		c.configure(func() {
			c.managers[0].tamper = func(response *workerpb.WorkerResponse) bool {
				if response.AssignmentUpdate = nil; response.Heartbeat != nil {
					response.Heartbeat.ChangeCounter--
				}
				return true
			}
		})
		c.setReachable(true, 0)
		advanceClock(2 * streampb.HeartbeatInterval)
		c.expectStarts(1)

		c.configure(func() { c.managers[0].tamper = nil })
		advanceClock(2 * streampb.HeartbeatInterval)
		if err := c.agent.CheckReady(); err != nil {
			c.t.Fatal(err)
		}
		c.pushFromFaulty(added)
		advanceClock(streampb.LeaseDuration)
		c.expectStarts(1)
	})
}

func TestReadThatChangesNothingRaisesTheMark(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *fakeCluster) {
		c.startAgent()
		unchanged, _ := c.createAssignmentUpdates(c.createCheckpoint(9), 1, nil)
		c.setReachable(false, 0)
		c.configure(func() { c.managers[0].update = unchanged })
		c.setReachable(true, 0)
		advanceClock(streampb.HeartbeatInterval)
		c.pushFromFaulty(c.createAssignmentUpdate(8, 666))
		c.expectStarts()
		c.pushFromFaulty(c.createAssignmentUpdate(10, 1))
		c.expectStarts(1)
	})
}

func TestRestartedAgentNeverActsOnOlderState(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *fakeCluster) {
		older := c.commit(1)
		c.startAgent()
		newer := c.commit(2)
		c.stopAgent()

		// Even with all four managers rolled back, the stored mark holds.
		setAssignment := func(update *workerpb.AssignmentUpdate) {
			c.configure(func() {
				for _, manager := range c.managers {
					manager.update = update
				}
			})
		}
		setAssignment(older)
		c.startAgent()
		advanceClock(time.Minute)
		c.expectRunning(2)

		setAssignment(newer)
		advanceClock(2 * streampb.HeartbeatInterval)
		c.commit(2, 3)
		c.expectStarts(1, 2, 3)
	})
}

func TestCheckpointThatNamesNextManagersServesNoRead(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *fakeCluster) {
		checkpoint := c.createCheckpoint(7)
		checkpoint.NextManagersHash = certificate.HashManagerSet(createManagerSet(c.name, 2))
		c.commit(1)
		c.managers[0].update, _ = c.createAssignmentUpdates(checkpoint, 7, createTasks(1))
		c.setReachable(false, 3)
		c.startAgent()
		advanceClock(time.Minute)
		c.expectStarts()

		// The new epoch starts from the reconfiguration block, so its heights may repeat those of that block's
		// descendants.
		c.installManagers(c.reconfigure(5))
		update, _ := c.createAssignmentUpdates(c.createCheckpoint(6), 8, createTasks(2))
		c.configure(func() {
			for _, manager := range c.managers {
				manager.update = update
			}
		})
		advanceClock(2 * streampb.HeartbeatInterval)
		c.expectStarts(2)
	})
}

func replaceManagers(c *fakeCluster, count int) {
	for range count {
		c.height++
		c.installManagers(c.reconfigure(c.height))
	}
}

func TestWorkerCatchesUpThroughThreeReplacements(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.commit(1)
		c.startAgent()
		c.stopAgent()
		replaceManagers(c, 3)
		c.commit(1, 2)
		c.startAgent()
		advanceClock(streampb.HeartbeatInterval)
		c.expectStarts(1, 2)
		if epoch := lo.Must(LoadIdentity(c.directory)).Trust.Current().Epoch(); epoch != 4 {
			t.Fatalf("the stored epoch is %d, expected 4", epoch)
		}
	})
}

func TestWorkerThatReachesOnlyRetiredManagersDoesNothing(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.commit(1)
		c.startAgent()
		c.stopAgent()
		missed, retired := c.commit(1, 666), c.managers
		replaceManagers(c, 4)
		c.commit(1, 2)

		// Two retired managers still serve their old epoch and hide the reconfigurations. The other two are gone.
		c.configure(func() {
			for index, identity := range createManagerSet(c.name, 1).Managers {
				c.byAddress[identity.Address], retired[index].isUnreachable = retired[index], index >= 2
			}
		})
		c.startAgent()
		advanceClock(time.Minute)
		if c.agent.CheckReady() == nil || !strings.Contains(c.agent.CheckReady().Error(), "new join token") {
			t.Fatalf("CheckReady returned %v, expected advice on how to rejoin", c.agent.CheckReady())
		}
		c.configure(func() { retired[0].stream.Send(&workerpb.WorkerResponse{AssignmentUpdate: missed}) })
		c.expectStarts(1)

		c.stopAgent()
		if err := SaveTrust(c.directory, c.trust); err != nil {
			t.Fatal(err)
		}
		c.startAgent()
		c.expectStarts(1, 2)
	})
}

func TestWorkerMovesToRestoredClusterWithItsTasks(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.height = 100
		c.commit(1, 2, 3)
		c.startAgent()
		oldAssignment := c.createAssignmentUpdate(200, 666)
		c.stopAgent()

		// The backup has task 1. The restored cluster has lower heights, and gives ID 2 to another task.
		c.installManagers(newAuthority("restored"))
		c.height = 0
		c.commitTasks(append(createTasks(1), testTask{id: 2, slot: 9, spec: testSpec}), 0, 1, 2, 3)
		if err := SaveTrust(c.directory, c.trust); err != nil {
			t.Fatal(err)
		}
		c.startAgent()
		c.pushFromFaulty(oldAssignment)
		c.expectRunning(1)
		c.expectStarts(1, 2, 3)
		if statusUpdate := c.getStatusUpdate(0, 2); !statusUpdate.GetExited() {
			t.Fatalf("the status update of the reused task ID is %v, expected an exit", statusUpdate)
		}
	})
}

// FuzzAcceptAssignmentUpdate checks that a guard accepts no assignment other than the one that the managers certified.
func FuzzAcceptAssignmentUpdate(f *testing.F) {
	a := newAuthority("main").reconfigure(1)
	current, valid, forged := a.createAssignmentUpdate(5, 1), a.createAssignmentUpdate(100, 666), listForgedAssignments(a)
	f.Add(api.Encode(valid), false)
	for _, name := range slices.Sorted(maps.Keys(forged)) {
		// This seed has a second valid certificate, which the fuzzer could complete to a second valid assignment update.
		if name != "another certificate" {
			f.Add(api.Encode(forged[name]), len(name)%2 == 0)
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte, isReadResponse bool) {
		g := guard.New(workerKey.Public(), a.trust.Current())
		first := lo.Must(guard.DecodeAssignmentUpdate(current))
		if err := g.AcceptAssignmentUpdate(&first, false); err != nil {
			t.Fatal(err)
		}
		update := &workerpb.AssignmentUpdate{}
		if update.UnmarshalVT(encoded) != nil {
			return
		}
		decoded, err := guard.DecodeAssignmentUpdate(update)
		if err != nil {
			return
		}
		_, _ = collectSpecs(nil, &decoded)
		err = g.AcceptAssignmentUpdate(&decoded, isReadResponse)
		if g.GetAssignment() == first.GetClaimedAssignment() && g.GetMark() == (guard.Position{Epoch: 2, Height: 5}) {
			return
		}
		if err != nil || !bytes.Equal(update.Assignment, valid.Assignment) || g.GetMark() != (guard.Position{Epoch: 2, Height: 100}) {
			t.Fatalf("the guard moved to %v at %v, with error %v", g.GetAssignment(), g.GetMark(), err)
		}
	})
}

func BenchmarkAcceptAssignmentUpdate(b *testing.B) {
	a := newAuthority("main")
	update := a.createAssignmentUpdate(5, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15)
	for name, isFirst := range map[string]bool{"first copy": true, "later copy": false} {
		b.Run(name, func(b *testing.B) {
			var g *guard.Guard
			for b.Loop() {
				if isFirst || g == nil {
					g = guard.New(workerKey.Public(), a.trust.Current())
				}
				decoded := lo.Must(guard.DecodeAssignmentUpdate(update))
				lo.Must(collectSpecs(nil, &decoded))
				if err := g.AcceptAssignmentUpdate(&decoded, false); err != nil && !errors.Is(err, guard.ErrStaleUpdate) {
					b.Fatal(err)
				}
			}
		})
	}
}
