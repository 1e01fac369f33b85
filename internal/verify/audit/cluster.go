package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/cluster/child"
	"github.com/quorate/quorate/internal/cluster/launcher"
)

const (
	workerCount = 4
	proxyCount  = len(managerNames)
	// faultyOutputDirectory receives the histories of the faulty manager.
	faultyOutputDirectory = "faulty"
)

// managerNames ends with the manager that replaces another.
var managerNames = [certificate.ManagerCount + 1]string{"manager1", "manager2", "manager3", "manager4", "learner"}

// binaries holds the paths of the programs under test.
type binaries struct{ quorate, lab string }

// manager is a manager and the proxy through which the other nodes reach it.
type manager struct {
	name  string
	proxy *proxy
}

// cluster runs honest managers and workers with the quorate binary, and a faulty manager with quorate-lab. The lab's prepare
// command makes the genesis, because a faulty manager needs its plan.
type cluster struct {
	binaries
	*launcher.Launcher
	watcher  *watcher
	managers [certificate.ManagerCount]*manager
	// proxies has one entry for each manager, and a last one for the manager that replaces another.
	proxies  []*proxy
	topology *topology
	// initial is the release that creates the cluster. A node runs it until upgradedNames holds the node's name.
	initial       binaries
	upgradedNames map[string]bool

	mutex    sync.Mutex
	failures []string
}

func newCluster(options runOptions, watcher *watcher) *cluster {
	c := &cluster{binaries: options.binaries, watcher: watcher, upgradedNames: map[string]bool{}}
	c.initial = cmp.Or(options.previousBinaries, options.binaries)
	c.Launcher = launcher.New(launcher.Config{
		Directory: options.directory, StopTimeout: recoveryTimeout,
		OnUnexpectedExit: func(process *child.Process) {
			c.addFailure(fmt.Sprintf("%s exited unexpectedly (%v): see %s", process.Name(), process.WaitForState(), process.LogPath()))
		},
	})
	c.topology = &topology{maxRoundTrip: options.maxRoundTrip, getProcess: c.GetProcess}
	return c
}

func getWorkerName(index int) string { return fmt.Sprintf("worker%d", index+1) }

func (c *cluster) getAdminPath(name string) string { return c.GetPath("plan", "cluster", name) }

func (c *cluster) runAsAdmin(ctx context.Context, arguments ...string) ([]byte, error) {
	return runProgram(ctx, c.quorate, append(arguments, "--config", c.getAdminPath("admin.yaml"))...)
}

func (c *cluster) getExecutable(nodeName string) string {
	if c.upgradedNames[nodeName] {
		return c.quorate
	}
	return c.initial.quorate
}

func (c *cluster) start(ctx context.Context) error {
	addresses, err := chooseAddresses(2*proxyCount + 1)
	if err != nil {
		return err
	}
	for index, name := range managerNames {
		started, err := startProxy(ctx, name, addresses[index], addresses[proxyCount+index], c.topology)
		if err != nil {
			return err
		}
		c.proxies = append(c.proxies, started)
	}
	trace := c.GetPath("trace.jsonl")
	if _, err := runProgram(ctx, c.initial.lab, "generate", trace, "--preset", "small", "--duration", "1s"); err != nil {
		return err
	}
	if _, err := runProgram(ctx, c.initial.lab, "prepare", trace, "--plan", c.GetPath("plan"),
		"--managers", strings.Join(addresses[:certificate.ManagerCount], ","), "--clock", addresses[len(addresses)-1]); err != nil {
		return err
	}
	for index := range c.managers {
		name := managerNames[index]
		c.managers[index] = &manager{name: name, proxy: c.proxies[index]}
		if err := os.CopyFS(c.GetPath(name), os.DirFS(c.getAdminPath(name))); err != nil {
			return err
		}
		if err := c.startManager(c.managers[index]); err != nil {
			return err
		}
	}
	token, err := c.runAsAdmin(ctx, "join-token", "create", "--uses", strconv.Itoa(workerCount))
	if err != nil {
		return err
	}
	if err := os.WriteFile(c.GetPath("token"), token, 0o600); err != nil {
		return err
	}
	for index := range workerCount {
		if err := c.startWorker(getWorkerName(index)); err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) addFailure(message string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.failures = append(c.failures, message)
}

func (c *cluster) listFailures() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.failures)
}

func (c *cluster) startManager(target *manager) error {
	arguments := append([]string{"manager", "--listen", target.proxy.backend}, c.ListDirectoryFlags(target.name)...)
	return c.StartProgram(target.name, c.getExecutable(target.name), arguments...)
}

// stopManager ignores how the process ends: the checks evaluate only what clients and workers observe.
func (c *cluster) stopManager(target *manager) { _ = c.GetProcess(target.name).Stop() }

func (c *cluster) listManagerProcesses(indexes []int) (processes []*child.Process) {
	for _, index := range indexes {
		processes = append(processes, c.GetProcess(c.managers[index].name))
	}
	return processes
}

// startFaulty runs the lab's manager on the directories of manager index.
func (c *cluster) startFaulty(index int, behavior string) error {
	return c.StartProgram(c.managers[index].name, c.lab, "manager", "--plan", c.GetPath("plan"), "--number", strconv.Itoa(index),
		"--data-directory", c.GetPath(c.managers[index].name), "--output-directory", c.GetPath(faultyOutputDirectory), "--log-level", "info",
		"--listen", c.managers[index].proxy.backend, "--fault", fmt.Sprintf("byzantine:manager:%d:%s", index, behavior))
}

var actionCounterPattern = regexp.MustCompile(`lie,action=([a-z -]+)`)

// listByzantineActions returns the names of the action counters in the faulty manager's histories.
func (c *cluster) listByzantineActions() ([]string, error) {
	var actions []string
	err := visitFiles(c.GetPath(faultyOutputDirectory), func(_ string, content []byte) {
		for _, match := range actionCounterPattern.FindAllSubmatch(content, -1) {
			actions = append(actions, string(match[1]))
		}
	})
	slices.Sort(actions)
	return slices.Compact(actions), err
}

func (c *cluster) startWorker(name string) error {
	err := c.StartProgram(name, c.getExecutable(name), "worker", "--data-dir", c.GetPath(name), "--name", name,
		"--address", "127.0.0.1", "--join-file", c.GetPath("token"), "--allow-commands", "--stop-tasks-on-exit")
	if err == nil {
		c.watcher.addWorker(c.GetProcess(name).PID(), name)
	}
	return err
}

// startLearner follows docs/operations.md up to the administrator's command.
func (c *cluster) startLearner(ctx context.Context, learner *manager) error {
	identityPath, trustPath := c.GetPath(learner.name+".identity"), c.GetPath("cluster.trust")
	identity, err := runProgram(ctx, c.quorate, "manager", "keygen", "--name", learner.name, "--address", learner.proxy.listener.Addr().String(),
		"--key-dir", c.GetPath(learner.name, "keys"))
	if err != nil {
		return err
	}
	trust, err := c.runAsAdmin(ctx, "trust", "export")
	if err != nil {
		return err
	}
	if err := errors.Join(os.WriteFile(identityPath, identity, 0o600), os.WriteFile(trustPath, trust, 0o600)); err != nil {
		return err
	}
	if _, err := runProgram(ctx, c.quorate, append([]string{"manager", "join", trustPath}, c.ListDirectoryFlags(learner.name)...)...); err != nil {
		return err
	}
	c.upgradedNames[learner.name] = true
	return c.startManager(learner)
}

// replaceManager repeats the administrator's command, which resumes after an error.
func (c *cluster) replaceManager(ctx context.Context, old, learner *manager) error {
	return waitUntil(ctx, func() error {
		_, err := c.runAsAdmin(ctx, "manager", "replace", old.name, c.GetPath(learner.name+".identity"),
			"--recovery-key", c.getAdminPath("recovery.key"), "--wait-timeout", recoveryTimeout.String())
		return err
	})
}

// findSecretFiles lists the files that hold value, in the cluster's whole directory.
func (c *cluster) findSecretFiles(value []byte) ([]string, error) {
	var paths []string
	err := visitFiles(c.GetPath(), func(path string, content []byte) {
		if bytes.Contains(content, value) {
			paths = append(paths, path)
		}
	})
	return paths, err
}

func visitFiles(directory string, visit func(path string, content []byte)) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		visit(path, content)
		return err
	})
}

func (c *cluster) stop() {
	_ = c.StopAll() // See stopManager.
	c.watcher.killTasks()
	for _, started := range c.proxies {
		_ = started.listener.Close()
	}
}
