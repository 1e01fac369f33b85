package dockertest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/moby/moby/client"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/cluster/child"
)

// engineTimeout bounds the start and the stop of an engine.
const engineTimeout = time.Minute

// EngineOptions configures an Engine.
type EngineOptions struct {
	// NetworkNamespace is the path of the engine's network namespace, such as /run/netns/worker1. Default: the caller's.
	// Two engines cannot share one, because each manages docker0 and the packet filter.
	NetworkNamespace string
	// Arguments are further arguments of dockerd, such as --live-restore.
	Arguments []string
	// IsOnDisk keeps the engine's storage on the disk, as a benchmark needs. Default: a tmpfs, because each unmount of an
	// overlay syncs the whole file system below it, which takes minutes while other tests write.
	IsOnDisk bool
}

// Engine is a dockerd with its own containerd, socket and storage.
type Engine struct {
	*client.Client
	// Host is the value of $DOCKER_HOST for this engine.
	Host    string
	Options EngineOptions

	directory string
	process   *child.Process
}

// StartEngine returns an engine that lasts until the end of the test. See RequireIsolation.
func StartEngine(t testing.TB, options EngineOptions) *Engine {
	t.Helper()
	RequireIsolation(t)
	if _, isBenchmark := t.(*testing.B); isBenchmark {
		options.IsOnDisk = true
	}
	engine, err := NewEngine(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	return engine
}

// NewEngine starts an engine without images. The process must be isolated.
func NewEngine(options EngineOptions) (*Engine, error) {
	if !IsIsolated() {
		return nil, errors.Join(errors.New("a private engine needs the namespaces of dockertest.RunIsolated"), CheckRequirements())
	}
	// The path of a socket is limited to 108 bytes, which a test's temporary directory may exceed.
	directory, err := os.MkdirTemp("", "engine")
	if err != nil {
		return nil, err
	}
	e := &Engine{Host: "unix://" + filepath.Join(directory, "socket"), Options: options, directory: directory}
	if e.Client, err = client.New(client.WithHost(e.Host)); err != nil {
		return nil, errors.Join(err, os.Remove(directory))
	}
	// With --userns-remap, the root of the containers must be able to search the directory.
	if err := os.Chmod(directory, 0o711); err != nil {
		return nil, errors.Join(err, os.Remove(directory))
	}
	// As a mount point, the directory can be detached together with all that the engine has mounted in it.
	if options.IsOnDisk {
		err = syscall.Mount(directory, directory, "", syscall.MS_BIND, "")
	} else {
		err = syscall.Mount("tmpfs", directory, "tmpfs", 0, "mode=0711")
	}
	err = errors.Join(err, os.WriteFile(filepath.Join(directory, "daemon.json"), []byte("{}"), 0o600))
	if err == nil {
		err = e.Start()
	}
	if err != nil {
		return nil, errors.Join(err, e.removeDirectory())
	}
	return e, nil
}

// Start starts a stopped engine with its current Options, and waits until it responds.
func (e *Engine) Start() error {
	getPath := func(name string) string { return filepath.Join(e.directory, name) }
	arguments := append([]string{
		"dockerd", "--host", e.Host, "--config-file", getPath("daemon.json"), "--data-root", getPath("data"),
		"--exec-root", getPath("exec"), "--pidfile", getPath("pid"), "--shutdown-timeout", "1",
	}, e.Options.Arguments...)
	if e.Options.NetworkNamespace != "" {
		arguments = append([]string{"nsenter", "--net=" + e.Options.NetworkNamespace}, arguments...)
	}
	process, err := child.Start(exec.Command(arguments[0], arguments[1:]...), child.Config{Name: "dockerd", LogPath: getPath("log"), StopTimeout: engineTimeout})
	if err != nil {
		return err
	}
	e.process = process
	ctx, cancel := context.WithTimeout(context.Background(), engineTimeout)
	defer cancel()
	if err := wait.Until(ctx, 20*time.Millisecond, func() bool {
		_, err := e.ContainerList(ctx, client.ContainerListOptions{})
		return err == nil || !process.IsRunning()
	}); err != nil || !process.IsRunning() {
		return errors.Join(fmt.Errorf("dockerd did not start; its log ends with:\n%s", process.ReadLogTail()), err, e.Stop())
	}
	return nil
}

// Stop shuts the engine down, and accepts any exit status. Its containers keep running only with --live-restore.
func (e *Engine) Stop() error {
	if err := e.process.Stop(); errors.Is(err, child.ErrStopTimeout) {
		return err
	}
	return nil
}

// Signal sends a signal to dockerd. After SIGSTOP, it waits until every thread has stopped.
func (e *Engine) Signal(signal syscall.Signal) error {
	if !e.process.IsRunning() {
		return os.ErrProcessDone
	}
	if signal == syscall.SIGSTOP {
		return child.Pause(e.process)
	}
	e.process.Signal(signal)
	return nil
}

// Close removes the engine with its containers and images.
func (e *Engine) Close() (err error) {
	if !e.process.IsRunning() {
		err = e.Start()
	}
	ctx, cancel := context.WithTimeout(context.Background(), engineTimeout)
	defer cancel()
	listed, listErr := e.ContainerList(ctx, client.ContainerListOptions{})
	for _, running := range listed.Items {
		// This fails only for a container that has exited meanwhile.
		_, _ = e.ContainerKill(ctx, running.ID, client.ContainerKillOptions{})
	}
	return errors.Join(err, listErr, e.Stop(), e.Client.Close(), e.removeDirectory())
}

func (e *Engine) removeDirectory() error {
	return errors.Join(syscall.Unmount(e.directory, syscall.MNT_DETACH), os.RemoveAll(e.directory))
}
