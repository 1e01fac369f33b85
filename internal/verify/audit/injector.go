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

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
)

const (
	behaviorDuration   = 2500 * time.Millisecond
	longOutageDuration = 11 * time.Second
	outageDuration     = 1500 * time.Millisecond
	partitionDuration  = 3 * time.Second
	// actionTimeout covers the term of another leader, and the interval at which the faulty manager writes its counters.
	actionTimeout = 13 * time.Second
	// maxActionAttempts bounds the faults with which one step provokes the main action.
	maxActionAttempts = 6
	// maxBehaviorExtension is how much longer a behavior may last so that an honest manager can finish its rejoin.
	maxBehaviorExtension = 3 * time.Second
)

// injector runs the steps of the schedule, one at a time, and records their faults.
type injector struct {
	cluster  *cluster
	recorder *recorder
	admin    *client.Client
	random   *rand.Rand
	// censoredKey is the key whose commands the behavior censor drops.
	censoredKey certificate.PublicKey
	// faultyIndex is the only manager that may misbehave in the current epoch, as the threat model requires.
	faultyIndex int
	// faulty is the manager that misbehaves in the current step, if it has a behavior.
	faulty *manager
	step   step
	// isBarred is set if the step needs the faulty manager to lead, and evidence from an earlier step prevents that.
	isBarred bool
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
	i.isBarred = next.fault == "" && slices.Contains(leaderBehaviors, next.behavior) && i.hasEvidenceAgainstFaulty(ctx)
	index := i.faultyIndex
	faulty := i.cluster.managers[index]
	i.faulty = faulty
	byzantine := fault{Action: actionByzantine, Manager: index, StartAt: i.recorder.getTime()}
	i.cluster.stopManager(faulty)
	err := i.runFaulty(ctx)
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
		if err := i.waitForMainAction(ctx); err != nil {
			return err
		}
		return i.recorder.waitForReceipts(ctx)
	}
	if slices.Contains(resourceSteps, i.step) {
		return i.repeatFaultUntilMainAction(ctx)
	}
	return i.injectFaultDuringBehavior(ctx)
}

// repeatFaultUntilMainAction covers a manager that catches up without asking the faulty one.
func (i *injector) repeatFaultUntilMainAction(ctx context.Context) (err error) {
	startAt := i.recorder.getTime()
	for range maxActionAttempts {
		if err := i.injectFaultDuringBehavior(ctx); err != nil {
			return err
		}
		sleepFor(ctx, behaviorDuration)
		if err = i.checkMainAction(startAt); err == nil {
			return nil
		}
		// No promise covers two rejoins at once.
		if err := waitForManagers(ctx, i.admin); err != nil {
			return err
		}
	}
	return err
}

func (i *injector) injectFaultDuringBehavior(ctx context.Context) error {
	sleepFor(ctx, behaviorDuration/4)
	if strings.HasPrefix(i.step.fault, "wipe") || i.step.fault == "rollback" {
		return i.injectRejoin(ctx)
	}
	if err := i.injectFault(ctx); err != nil {
		return err
	}
	return i.recorder.waitForReceipts(ctx)
}

// waitForMainAction lets the behavior run until the faulty manager has taken its main action. An exclusion or a suspicion
// from an earlier step keeps that manager from leading, and a restart of the honest managers clears both.
func (i *injector) waitForMainAction(ctx context.Context) error {
	startAt := i.recorder.getTime()
	sleepFor(ctx, behaviorDuration)
	if i.isBarred {
		return ctx.Err()
	}
	err := i.checkMainAction(startAt)
	for attempt := 0; err != nil && attempt < maxActionAttempts; attempt++ {
		honestIndexes := slices.DeleteFunc(i.random.Perm(certificate.ManagerCount), func(index int) bool { return index == i.faultyIndex })
		if err := i.killManagers(honestIndexes, func() error { return nil }); err != nil {
			return err
		}
		attemptContext, cancel := context.WithTimeout(ctx, actionTimeout)
		err = waitUntil(attemptContext, func() error { return i.checkMainAction(startAt) })
		cancel()
	}
	return err
}

func (i *injector) hasEvidenceAgainstFaulty(ctx context.Context) bool {
	for _, report := range i.admin.GetManagerStatuses(ctx) {
		for _, encoded := range report.Status.GetEvidence() {
			evidence := &api.Evidence{}
			if evidence.UnmarshalVT(encoded) == nil && evidence.Epoch == report.Status.Epoch && int(evidence.Signer) == i.faultyIndex {
				return true
			}
		}
	}
	return false
}

func (i *injector) checkMainAction(startAt time.Duration) error {
	actions, err := i.cluster.listByzantineActions()
	if err != nil {
		return err
	}
	expected := mainActions[i.step.behavior]
	if !slices.ContainsFunc(actions, func(action string) bool { return strings.HasPrefix(action, expected) }) {
		return fmt.Errorf("the faulty manager has counted %q, expected %q", actions, expected)
	}
	if slices.Contains(omittingBehaviors, i.step.behavior) && !i.recorder.hasReceiptOfLeader(i.faultyIndex, startAt) {
		return fmt.Errorf("no block of the faulty manager has committed since %v", startAt)
	}
	return nil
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
