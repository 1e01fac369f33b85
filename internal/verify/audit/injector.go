package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
)

const (
	behaviorDuration   = 2500 * time.Millisecond
	longOutageDuration = 11 * time.Second
	outageDuration     = 1500 * time.Millisecond
	// maxBehaviorExtension is how much longer a behavior may last so that an honest manager can finish its rejoin.
	maxBehaviorExtension = 3 * time.Second
	// maxActionAttempts is how often the honest managers restart for a behavior that has not acted.
	maxActionAttempts = 3
)

// injector runs the steps of the schedule, one at a time, and records their faults.
type injector struct {
	cluster  *cluster
	recorder *recorder
	watcher  *watcher
	admin    *client.Client
	random   *rand.Rand
	// censoredKey is the key whose commands the behavior censor drops.
	censoredKey certificate.PublicKey
	// faultyIndex is the only manager that may misbehave in the current epoch, as the threat model requires.
	faultyIndex int
	// faulty is the manager that misbehaves in the current step, if it has a behavior.
	faulty *manager
	step   step
	// requiresActions is that of runOptions.
	requiresActions bool
}

// runStep returns when all four managers vote again and each session has a new result.
func (i *injector) runStep(ctx context.Context, next step) error {
	i.step = next
	if next.behavior == "" {
		if err := i.injectFault(ctx); err != nil {
			return err
		}
		return i.waitForRecovery(ctx)
	}
	index := i.faultyIndex
	faulty := i.cluster.managers[index]
	i.faulty = faulty
	byzantine := fault{Action: actionByzantine, Manager: index, StartAt: i.recorder.getTime()}
	i.cluster.stopManager(faulty)
	i.recorder.sendsLargeCommands.Store(next.behavior == behaviorCensorLarge)
	err := i.runFaulty(ctx)
	if err == nil && i.requiresActions {
		err = i.waitForAction(ctx)
	}
	i.recorder.sendsLargeCommands.Store(false)
	i.cluster.stopManager(faulty)
	if err == nil && faulty == i.cluster.managers[index] {
		err = i.cluster.startManager(faulty)
	}
	var readErr error
	byzantine.ByzantineActions, readErr = i.cluster.listByzantineActions()
	i.endFault(byzantine)
	if err := errors.Join(err, readErr, os.RemoveAll(i.cluster.GetPath(faultyOutputDirectory))); err != nil {
		return err
	}
	return i.waitForRecovery(ctx)
}

func (i *injector) runFaulty(ctx context.Context) error {
	if err := i.startManager(i.faultyIndex); err != nil {
		return err
	}
	if i.step.fault == "" {
		sleepFor(ctx, behaviorDuration)
		if i.step.behavior == behaviorCensor {
			if err := waitUntil(ctx, i.checkAction); err != nil {
				return err
			}
		}
		return i.recorder.waitForReceipts(ctx)
	}
	sleepFor(ctx, behaviorDuration/4)
	if strings.HasPrefix(i.step.fault, "wipe") || i.step.fault == "rollback" {
		return i.injectRejoin(ctx)
	}
	if err := i.injectFault(ctx); err != nil {
		return err
	}
	return i.recorder.waitForReceipts(ctx)
}

// checkAction fails until the faulty manager has counted the required action, so that later results are evidence.
func (i *injector) checkAction() error {
	actions, err := i.cluster.listByzantineActions()
	if expected := requiredActions[i.step.behavior]; err == nil && !slices.Contains(actions, expected) {
		return fmt.Errorf("the faulty manager has counted %q, expected %q", actions, expected)
	}
	return err
}

// waitForAction returns when the behavior has acted, has continued for behaviorDuration, and each session has a new result.
func (i *injector) waitForAction(ctx context.Context) error {
	err := i.checkAction()
	for attempt := 0; err != nil && ctx.Err() == nil && attempt < maxActionAttempts; attempt++ {
		// The faulty manager's own restart can exclude it from leading for a minute. The others forget that in theirs.
		honest := slices.DeleteFunc(i.random.Perm(certificate.ManagerCount), func(index int) bool { return index == i.faultyIndex })
		if err := i.killManagers(honest, func() error { return nil }); err != nil {
			return err
		}
		err = waitUntil(ctx, i.checkAction)
	}
	if err != nil {
		return err
	}
	sleepFor(ctx, behaviorDuration)
	return i.recorder.waitForReceipts(ctx)
}

// injectRejoin makes an honest manager rejoin during a behavior. A faulty manager that signs outside its log can
// rejoin after each of its own starts. No promise covers two rejoins at once, so the honest one must not overlap either.
func (i *injector) injectRejoin(ctx context.Context) error {
	if i.step.behavior == "view-change-flood" {
		// This faulty manager signs before its start-up check has ended.
		if err := waitForManagers(ctx, i.admin); err != nil {
			return err
		}
	}
	if err := i.injectFault(ctx); err != nil {
		return err
	}
	sleepFor(ctx, behaviorDuration/2)
	if slices.Contains(unloggedBehaviors, i.step.behavior) {
		ctx, cancel := context.WithTimeout(ctx, maxBehaviorExtension)
		defer cancel()
		// A manager that rejoins counts as failed, so it and the faulty manager may stop commits until the behavior ends.
		_ = waitForManagers(ctx, i.admin)
	}
	return nil
}

func (i *injector) waitForRecovery(ctx context.Context) error {
	if err := waitForManagers(ctx, i.admin); err != nil {
		return err
	}
	return i.recorder.waitForReceipts(ctx)
}

func waitForManagers(ctx context.Context, admin *client.Client) error {
	return waitUntil(ctx, func() error {
		for _, report := range admin.GetManagerStatuses(ctx) {
			if report.Err != nil {
				return fmt.Errorf("%s: %w", report.Manager.Name, report.Err)
			}
			if report.Status.Phase != "voting" {
				return fmt.Errorf("%s is in phase %q, expected voting", report.Manager.Name, report.Status.Phase)
			}
		}
		return nil
	})
}

func (i *injector) endFault(ended fault) {
	ended.Step, ended.EndAt = i.step.String(), i.recorder.getTime()
	i.recorder.updateRecord(func(record *record) { record.Faults = append(record.Faults, ended) })
}

// startManager starts manager index, as a faulty manager if the step says so.
func (i *injector) startManager(index int) error {
	if i.step.behavior == "" || i.cluster.managers[index] != i.faulty {
		return i.cluster.startManager(i.cluster.managers[index])
	}
	if i.step.behavior == behaviorCensor {
		return i.cluster.startFaulty(index, behaviorCensor+":"+i.censoredKey.String())
	}
	return i.cluster.startFaulty(index, i.step.behavior)
}
