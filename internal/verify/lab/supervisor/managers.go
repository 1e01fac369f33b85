package supervisor

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/cluster/child"
	"github.com/quorate/quorate/internal/verify/lab/component"
	"github.com/quorate/quorate/internal/verify/lab/packetnet"
	"github.com/quorate/quorate/internal/verify/lab/plan"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// managerHost stands for the machine of one manager.
type managerHost struct {
	number, index int
	directory     string
	// packetHost is nil without a packet network.
	packetHost *packetnet.Host
	// process is nil while the manager is down.
	process   *componentProcess
	isRetired bool
}

type managerStatus struct {
	host *managerHost
	component.Notification
}

func (h *managerHost) getCopyDirectory() string { return filepath.Join(h.directory, "data-copy") }

func (h *managerHost) kill() {
	if h.process != nil {
		child.Kill(h.process.Process)
		h.process = nil
	}
}

// addManager takes the next manager of the plan for index. reconcileManager starts it.
func (s *supervisor) addManager(index int) *managerHost {
	number := len(s.managers)
	host := &managerHost{number: number, index: index, directory: filepath.Join(s.Directory, plan.GetManagerName(number))}
	host.packetHost = s.packets.placeManager(&s.plan.Fleet, number, index)
	s.managers = append(s.managers, host)
	return host
}

// hasFault reports whether a fault with one of actions affects host. A learner does not inherit the faults of its index.
func (s *supervisor) hasFault(host *managerHost, actions ...string) bool {
	return s.members[host.index] == host && slices.ContainsFunc(actions, func(action string) bool {
		return s.conditions.HasFault(action, s.plan.Fleet.GetManagerEndpoint(host.index))
	})
}

// reconcileManager kills, starts, pauses or resumes the manager as the faults in force require.
func (s *supervisor) reconcileManager(host *managerHost) (err error) {
	if host.isRetired || s.hasFault(host, trace.ActionKill, trace.ActionWipe, trace.ActionRollback) {
		host.kill()
		return nil
	}
	if host.process == nil {
		host.process, err = s.startComponent(componentConfig{
			name: plan.GetManagerName(host.number), cores: s.cores[host.index], host: host.packetHost,
			arguments: []string{"manager", "--number", strconv.Itoa(host.number), "--index", strconv.Itoa(host.index), "--data-directory", host.directory},
			onNotification: func(notification component.Notification) {
				select {
				case s.statuses <- managerStatus{host: host, Notification: notification}:
				default:
				}
			},
			// A manager that has been replaced may exit cleanly.
			onExit: func(err error) {
				if err != nil {
					s.abort(err)
				}
			},
		})
		if err != nil {
			return err
		}
	}
	host.process.setPaused(s.hasFault(host, trace.ActionPause))
	return nil
}

// damageData kills host and applies a wipe or a rollback to its data directory.
func (h *managerHost) damageData(action string) error {
	h.kill()
	dataDirectory := component.GetDataDirectory(h.directory)
	// A learner had no data at the start of the phase.
	if _, err := os.Stat(h.getCopyDirectory()); action == trace.ActionWipe || err != nil {
		return os.RemoveAll(dataDirectory)
	}
	return component.ReplaceDirectory(dataDirectory, h.getCopyDirectory())
}

// copyData saves the data directory for a rollback. The manager is stopped meanwhile; update resumes it.
func (h *managerHost) copyData() error {
	if h.process != nil {
		if err := child.Pause(h.process.Process); err != nil {
			return err
		}
	}
	source := component.GetDataDirectory(h.directory)
	if err := os.MkdirAll(source, 0o700); err != nil {
		return err
	}
	return component.ReplaceDirectory(h.getCopyDirectory(), source)
}

// collectStatuses queries the members that run, are honest and are not cut off, and returns their number.
func (s *supervisor) collectStatuses() (statuses []managerStatus, queriedCount int, err error) {
	s.statusMutex.Lock()
	defer s.statusMutex.Unlock()
	var queried []*managerHost
	var request int
	err = s.update(func() error {
		s.conditions.StatusRequest++
		request = s.conditions.StatusRequest
		for _, host := range s.members {
			if host.process != nil && !s.hasFault(host, trace.ActionPause, trace.ActionPartition, trace.ActionByzantine) {
				queried = append(queried, host)
			}
		}
		return nil
	})
	for timeout := time.After(statusTimeout); len(statuses) < len(queried); {
		select {
		case status := <-s.statuses:
			if status.StatusRequest == request && slices.Contains(queried, status.host) {
				statuses = append(statuses, status)
			}
		case <-timeout:
			return statuses, len(queried), err
		}
	}
	return statuses, len(queried), err
}

// resolveTarget replaces leader and follower, using the highest view of an honest manager.
func (s *supervisor) resolveTarget(target trace.Target) (trace.Target, error) {
	if target.ResolveView(0) == target {
		return target, nil
	}
	statuses, _, err := s.collectStatuses()
	var view uint64
	for _, status := range statuses {
		view = max(view, status.View)
	}
	return target.ResolveView(view), err
}

// waitForManagers waits until every manager that no fault affects is ready.
func (s *supervisor) waitForManagers(ctx context.Context) error {
	for start := time.Now(); time.Since(start) < recoveryTimeout; {
		statuses, queriedCount, err := s.collectStatuses()
		if err != nil || len(statuses) == queriedCount && !slices.ContainsFunc(statuses, func(status managerStatus) bool { return !status.IsReady }) {
			return err
		}
		if err := wait.Sleep(ctx, statusTimeout); err != nil {
			return err
		}
	}
	s.recordFailure(fmt.Errorf("an honest manager is not ready %v after the end of the faults", recoveryTimeout))
	return nil
}

// replaceManager starts a spare, transfers index to it, and then calls onReplaced inside an update.
func (s *supervisor) replaceManager(ctx context.Context, index int, onReplaced func()) error {
	s.replacementMutex.Lock()
	defer s.replacementMutex.Unlock()
	var learner *managerHost
	err := s.update(func() error {
		learner = s.addManager(index)
		s.conditions.SpareIndexes[learner.number] = index
		return nil
	})
	if err == nil {
		err = s.runReplacement(ctx, index, learner.number)
	}
	return errors.Join(err, s.update(func() error {
		if err == nil {
			s.members[index].isRetired = true
			s.members[index] = learner
			onReplaced()
		}
		return nil
	}))
}
