package main

import (
	"context"
	"slices"
)

// newestFeatureLevel is the argument of the last step of the upgrade in docs/operations.md.
const newestFeatureLevel = "3"

// upgradeManager kills the first manager of order that runs the previous release, and starts the one under test.
func (i *injector) upgradeManager(order []int) error {
	c := i.cluster
	index := order[slices.IndexFunc(order, func(index int) bool { return !c.upgradedNames[c.managers[index].name] })]
	c.upgradedNames[c.managers[index].name] = true
	return i.killManagers([]int{index}, func() error { return nil })
}

// upgradeWorker does the same for a random worker.
func (i *injector) upgradeWorker() error {
	c, order := i.cluster, i.random.Perm(workerCount)
	index := order[slices.IndexFunc(order, func(index int) bool { return !c.upgradedNames[getWorkerName(index)] })]
	c.upgradedNames[getWorkerName(index)] = true
	return i.killWorkers([]int{index}, func() error { return nil })
}

// raiseFeatureLevel repeats the command, which is rejected until a report of each upgraded manager has committed.
func (i *injector) raiseFeatureLevel(ctx context.Context) error {
	defer i.endFault(fault{Action: actionRaiseLevel, StartAt: i.recorder.getTime()})
	return waitUntil(ctx, func() error {
		_, err := i.cluster.runAsAdmin(ctx, "feature-level", newestFeatureLevel)
		return err
	})
}
