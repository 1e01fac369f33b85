package main

import (
	"bytes"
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
	"syscall"
	"time"

	"github.com/quorate/quorate/certificate"
)

const (
	workerCount = 4
	proxyCount  = certificate.ManagerCount + 1
)

// binaries holds the paths of the programs under test.
type binaries struct{ quorate, lab string }

// node is a manager or a worker. process is nil while it is down.
type node struct {
	name      string
	directory string
	process   *child
	// proxy is nil for a worker.
	proxy *proxy
}

func (n *node) stop(signal syscall.Signal) {
	if n.process != nil {
		n.process.stop(signal)
		n.process = nil
	}
}

// cluster runs honest managers and workers with the quorate binary, and a faulty manager with quorate-lab. The lab's prepare
// command makes the genesis, because a faulty manager needs its plan.
type cluster struct {
	binaries
	directory string
	watcher   *watcher
	managers  [certificate.ManagerCount]*node
	workers   [workerCount]*node
	// proxies has one entry for each manager, and a last one for the manager that replaces another.
	proxies      []*proxy
	maxRoundTrip time.Duration

	mutex    sync.Mutex
	failures []string
}

func (c *cluster) getPath(elements ...string) string {
	return filepath.Join(append([]string{c.directory}, elements...)...)
}

func (c *cluster) getAdminPath(name string) string { return c.getPath("plan", "cluster", name) }

func (c *cluster) runAsAdmin(ctx context.Context, arguments ...string) ([]byte, error) {
	return runProgram(ctx, c.quorate, append(arguments, "--config", c.getAdminPath("admin.yaml"))...)
}

func (c *cluster) start(ctx context.Context) error {
	addresses, err := chooseAddresses(2*proxyCount + 1)
	if err != nil {
		return err
	}
	for index := range proxyCount {
		started, err := startProxy(ctx, addresses[index], addresses[proxyCount+index], c.maxRoundTrip)
		if err != nil {
			return err
		}
		c.proxies = append(c.proxies, started)
	}
	trace := c.getPath("trace.jsonl")
	if _, err := runProgram(ctx, c.lab, "generate", trace, "--preset", "small", "--duration", "1s"); err != nil {
		return err
	}
	if _, err := runProgram(ctx, c.lab, "prepare", trace, "--plan", c.getPath("plan"),
		"--managers", strings.Join(addresses[:certificate.ManagerCount], ","), "--clock", addresses[len(addresses)-1]); err != nil {
		return err
	}
	for index := range c.managers {
		name := fmt.Sprintf("manager%d", index+1)
		c.managers[index] = &node{name: name, directory: c.getPath(name), proxy: c.proxies[index]}
		if err := os.CopyFS(c.getPath(name), os.DirFS(c.getAdminPath(name))); err != nil {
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
	if err := os.WriteFile(c.getPath("token"), token, 0o600); err != nil {
		return err
	}
	for index := range c.workers {
		name := fmt.Sprintf("worker%d", index+1)
		c.workers[index] = &node{name: name, directory: c.getPath(name)}
		if err := c.startWorker(c.workers[index]); err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) startNode(n *node, program string, arguments ...string) (err error) {
	logPath := c.getPath(n.name + ".log")
	n.process, err = startChild(logPath, func(err error) {
		c.addFailure(fmt.Sprintf("%s exited by itself (%v): see %s", n.name, err, logPath))
	}, program, arguments...)
	return err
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

func listDirectoryFlags(manager *node) []string {
	return []string{"--key-dir", filepath.Join(manager.directory, "keys"), "--data-dir", filepath.Join(manager.directory, "data")}
}

func (c *cluster) startManager(manager *node) error {
	return c.startNode(manager, c.quorate, append([]string{"manager", "--listen", manager.proxy.backend}, listDirectoryFlags(manager)...)...)
}

// startFaulty runs the lab's manager on the directories of manager index.
func (c *cluster) startFaulty(index int, behavior string) error {
	return c.startNode(c.managers[index], c.lab, "manager", "--plan", c.getPath("plan"), "--number", strconv.Itoa(index),
		"--data-directory", c.managers[index].directory, "--output-directory", c.getPath("liar"), "--log-level", "info",
		"--listen", c.managers[index].proxy.backend, "--fault", fmt.Sprintf("byzantine:manager:%d:%s", index, behavior))
}

var liePattern = regexp.MustCompile(`lie,action=([a-z -]+)`)

// listLies returns the names of the lie counters in the faulty manager's histories.
func (c *cluster) listLies() ([]string, error) {
	var lies []string
	err := visitFiles(c.getPath("liar"), func(_ string, content []byte) {
		for _, match := range liePattern.FindAllSubmatch(content, -1) {
			lies = append(lies, string(match[1]))
		}
	})
	slices.Sort(lies)
	return slices.Compact(lies), err
}

func (c *cluster) startWorker(worker *node) error {
	err := c.startNode(worker, c.quorate, "worker", "--name", worker.name, "--address", "127.0.0.1", "--data-dir", worker.directory,
		"--join-file", c.getPath("token"), "--allow-commands", "--stop-tasks-on-exit")
	if err == nil {
		c.watcher.addWorker(worker.process.command.Process.Pid, worker.name)
	}
	return err
}

// startLearner follows docs/cli.md up to the administrator's command.
func (c *cluster) startLearner(ctx context.Context, learner *node) error {
	identityPath, trustPath := c.getPath(learner.name+".identity"), c.getPath("cluster.trust")
	identity, err := runProgram(ctx, c.quorate, "manager", "keygen", "--name", learner.name, "--address", learner.proxy.listener.Addr().String(),
		"--key-dir", filepath.Join(learner.directory, "keys"))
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
	if _, err := runProgram(ctx, c.quorate, append([]string{"manager", "join", trustPath}, listDirectoryFlags(learner)...)...); err != nil {
		return err
	}
	return c.startManager(learner)
}

// replaceManager repeats the administrator's command, which resumes after an error.
func (c *cluster) replaceManager(ctx context.Context, old, learner *node) error {
	return waitUntil(ctx, func() error {
		_, err := c.runAsAdmin(ctx, "manager", "replace", old.name, c.getPath(learner.name+".identity"),
			"--recovery-key", c.getAdminPath("recovery.key"), "--wait-timeout", recoveryTimeout.String())
		return err
	})
}

// findSecretFiles lists the files that hold value, in the cluster's whole directory.
func (c *cluster) findSecretFiles(value []byte) ([]string, error) {
	var paths []string
	err := visitFiles(c.directory, func(path string, content []byte) {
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
	var group sync.WaitGroup
	for _, n := range slices.Concat(c.workers[:], c.managers[:]) {
		if n != nil && n.process != nil {
			n.process.sendSignal(syscall.SIGCONT)
			group.Go(func() { n.stop(syscall.SIGTERM) })
		}
	}
	group.Wait()
	c.watcher.killTasks()
	for _, started := range c.proxies {
		_ = started.listener.Close()
	}
}
