package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/cluster/child"
)

func (i *injector) injectFault(ctx context.Context) error {
	// During a behavior, the faults of one or two managers affect honest ones.
	order := i.random.Perm(certificate.ManagerCount)
	if i.step.behavior != "" {
		order = append(slices.DeleteFunc(order, func(index int) bool { return index == i.faultyIndex }), i.faultyIndex)
	}
	sleepThroughOutage := func() error { sleepFor(ctx, outageDuration); return ctx.Err() }
	switch i.step.fault {
	case "kill-one":
		return i.killManagers(order[:1], sleepThroughOutage)
	case "kill-two":
		return i.killManagers(order[:2], sleepThroughOutage)
	case "kill-all":
		return i.killManagers(order, sleepThroughOutage)
	case "kill-repeatedly":
		return i.killRepeatedly(ctx, order, 8)
	case "pause-one":
		return i.pauseManagers(order[:1], sleepThroughOutage)
	case "pause-two":
		return i.pauseManagers(order[:2], sleepThroughOutage)
	case "wipe":
		return i.wipeData(order[0])
	case "wipe-then-kill":
		if err := i.wipeData(order[0]); err != nil {
			return err
		}
		if i.step.behavior != "" {
			// A faulty manager signs outside its log, so its restart can make it rejoin too. Two rejoins at once need a restore.
			order = order[:len(order)-1]
		}
		return i.killRepeatedly(ctx, order, 3)
	case "reset-connections":
		return i.resetConnections(ctx)
	case faultLongOutage:
		return i.pauseManagers(order[:2], func() error {
			err := i.watcher.crashTask(fixedService)
			sleepFor(ctx, longOutageDuration)
			return errors.Join(err, ctx.Err())
		})
	case "rollback":
		return i.rollBack(ctx, order[0], "data")
	case "rollback-keys":
		// A manager whose two directories are both rolled back counts as the faulty manager.
		return i.rollBack(ctx, i.faultyIndex, ".")
	case "restart-worker":
		return i.killWorkers(i.random.Perm(workerCount)[:2], sleepThroughOutage)
	case "restart-everything":
		return i.killWorkers(i.random.Perm(workerCount), func() error { return i.killManagers(order, sleepThroughOutage) })
	case faultReplace:
		return i.replaceFaulty(ctx)
	}
	return fmt.Errorf("unknown fault %q", i.step.fault)
}

// killManagers sends SIGKILL to the managers, calls whileDown, and starts them again.
func (i *injector) killManagers(indexes []int, whileDown func() error) error {
	child.Kill(i.cluster.listManagerProcesses(indexes)...)
	startAt := i.recorder.getTime()
	err := whileDown()
	for _, index := range indexes {
		i.endFault(fault{Action: actionStop, Manager: index, StartAt: startAt})
		err = errors.Join(err, i.startManager(index))
	}
	return err
}

// killRepeatedly kills random subsets of candidates at short intervals, so that some die while they start.
func (i *injector) killRepeatedly(ctx context.Context, candidates []int, count int) error {
	for range count {
		i.random.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
		if err := i.killManagers(candidates[:1+i.random.IntN(len(candidates))], func() error { return nil }); err != nil {
			return err
		}
		sleepFor(ctx, time.Duration(i.random.Int64N(int64(400*time.Millisecond))))
	}
	return nil
}

func (i *injector) wipeData(index int) error {
	return i.killManagers([]int{index}, func() error { return os.RemoveAll(i.cluster.GetPath(i.cluster.managers[index].name, "data")) })
}

// resetConnections records no fault: the 10 s of P5 run on.
func (i *injector) resetConnections(ctx context.Context) error {
	for range 10 {
		for _, member := range i.cluster.managers {
			member.proxy.closeConnections(0.3)
		}
		sleepFor(ctx, outageDuration/10)
	}
	return ctx.Err()
}

func (i *injector) pauseManagers(indexes []int, whilePaused func() error) error {
	if err := child.Pause(i.cluster.listManagerProcesses(indexes)...); err != nil {
		return err
	}
	startAt := i.recorder.getTime()
	err := whilePaused()
	for _, index := range indexes {
		i.endFault(fault{Action: actionStop, Manager: index, StartAt: startAt})
		i.cluster.GetProcess(i.cluster.managers[index].name).Signal(syscall.SIGCONT)
	}
	return err
}

// rollBack copies a subdirectory of a paused manager, lets the manager run, and restarts it on the copy.
func (i *injector) rollBack(ctx context.Context, index int, subdirectory string) error {
	directory, backup := i.cluster.GetPath(i.cluster.managers[index].name, subdirectory), i.cluster.GetPath("rollback")
	if err := i.pauseManagers([]int{index}, func() error { return os.CopyFS(backup, os.DirFS(directory)) }); err != nil {
		return err
	}
	sleepFor(ctx, outageDuration/2)
	return i.killManagers([]int{index}, func() error {
		return errors.Join(os.RemoveAll(directory), os.Rename(backup, directory))
	})
}

func (i *injector) killWorkers(indexes []int, whileDown func() error) error {
	startAt := i.recorder.getTime()
	for _, index := range indexes {
		child.Kill(i.cluster.GetProcess(getWorkerName(index)))
	}
	err := whileDown()
	for _, index := range indexes {
		err = errors.Join(err, i.cluster.startWorker(getWorkerName(index)))
		i.endFault(fault{Action: actionStop, Worker: getWorkerName(index), StartAt: startAt})
	}
	return err
}

// replaceFaulty starts a new epoch, in which a survivor is the faulty manager. It kills managers during the replacement.
func (i *injector) replaceFaulty(ctx context.Context) error {
	c := i.cluster
	old, learner := c.managers[i.faultyIndex], &manager{name: "learner", proxy: c.proxies[proxyCount-1]}
	if err := c.startLearner(ctx, learner); err != nil {
		return err
	}
	c.managers[i.faultyIndex] = learner
	defer c.stopManager(old)
	replacement := fault{Action: actionReplace, Manager: i.faultyIndex, StartAt: i.recorder.getTime()}
	replaced := make(chan error)
	go func() { replaced <- c.replaceManager(ctx, old, learner) }()
	sleepFor(ctx, time.Duration(i.random.Int64N(int64(outageDuration))))
	err := errors.Join(i.killRepeatedly(ctx, i.random.Perm(certificate.ManagerCount), 3), <-replaced)
	i.endFault(replacement)
	i.faultyIndex = (i.faultyIndex + 1 + i.random.IntN(certificate.ManagerCount-1)) % certificate.ManagerCount
	return err
}
