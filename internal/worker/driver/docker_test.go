package driver_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/google/go-containerregistry/pkg/authn"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/client"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/wire/tasklog"
	"github.com/quorate/quorate/internal/worker/driver/docker"
)

// The tests of this file cover what only the docker driver does.

func newParallelDockerFixture(t *testing.T) *fixture {
	t.Parallel()
	return newDockerFixture(t)
}

func (f *fixture) launchContainer(taskID uint64, settings *api.ContainerSpec, steps ...string) {
	spec := f.createSpec(steps...)
	spec.Container = settings
	f.launchTask(taskID, spec)
}

// launchLabelledContainer returns the engine's view of a new, running task.
func (f *fixture) launchLabelledContainer(taskID uint64, settings *api.ContainerSpec) container.InspectResponse {
	label := fmt.Sprint(f.directory, taskID)
	settings.Labels = []*api.Label{{Key: "test", Value: label}}
	f.launchContainer(taskID, settings, "print=ready", "wait", "exit=9")
	f.waitForOutput(taskID, "ready")
	return f.inspectLabelledContainer(label)
}

func (f *fixture) inspectLabelledContainer(label string) container.InspectResponse {
	listed := lo.Must(shared.engine.ContainerList(f.t.Context(), client.ContainerListOptions{All: true, Filters: client.Filters{}.Add("label", "test="+label)}))
	return lo.Must(shared.engine.ContainerInspect(f.t.Context(), listed.Items[0].ID, client.ContainerInspectOptions{})).Container
}

func TestDockerEntrypointAndCommandCombineAsInDocker(t *testing.T) {
	f := newParallelDockerFixture(t)
	image := lo.Must(shared.registry.PushProgram("entrypoint:1", v1.Config{Entrypoint: []string{"/program", "print=entrypoint"}, Cmd: []string{"print=command"}}))
	f.launchTask(1, &api.TaskSpec{Image: image})
	f.launchTask(2, &api.TaskSpec{Image: image, Command: []string{"print=own"}})
	f.launchTask(3, &api.TaskSpec{Image: image, Command: []string{"/program", "print=own"}, EntrypointLength: new(uint32(2))})
	f.launchTask(4, &api.TaskSpec{Image: image, Command: []string{"/program", "print=own"}, EntrypointLength: new(uint32(0))})
	f.expectOutput(1, "entrypoint", "command")
	f.expectOutput(2, "entrypoint", "own")
	f.expectOutput(3, "own")
	f.expectOutput(4, "own")
}

func TestDockerSettingsTakeEffect(t *testing.T) {
	f := newParallelDockerFixture(t)
	hostDirectory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(hostDirectory, "file"), []byte("of the host"), 0o600))
	bind := &api.Mount{Type: api.MountType_MOUNT_TYPE_BIND, Source: hostDirectory, Target: "/host", ReadOnly: true}
	tmpfs := &api.Mount{Type: api.MountType_MOUNT_TYPE_TMPFS, Target: "/scratch", TmpfsSizeBytes: 1 << 20, TmpfsMode: 0o1770}
	const readStatus = "read=/proc/self/status"
	for index, test := range []struct {
		settings       *api.ContainerSpec
		steps          string
		expectedOutput string
	}{
		{&api.ContainerSpec{User: "12:34"}, "print-ids", "12 34 1\n"},
		{&api.ContainerSpec{Groups: []string{"56"}}, readStatus, "56 \nNStgid"},
		{&api.ContainerSpec{Hostname: "db-1"}, "read=/proc/sys/kernel/hostname", "db-1\n"},
		{&api.ContainerSpec{CapDrop: []string{"all"}, CapAdd: []string{"net_admin"}}, readStatus, "CapEff:\t0000000000001000"},
		{&api.ContainerSpec{NoNewPrivileges: true}, readStatus, "NoNewPrivs:\t1"},
		{&api.ContainerSpec{}, readStatus, "NoNewPrivs:\t0\nSeccomp:\t2"},
		{&api.ContainerSpec{HostIpc: true}, "stat=" + f.secretsDirectory, "0:0 700"},
		{&api.ContainerSpec{}, "stat=" + f.secretsDirectory, "no such file"},
		{&api.ContainerSpec{Init: true}, "read=/proc/1/comm", "docker-init"},
		{&api.ContainerSpec{HostPid: true}, "read=/proc/1/comm", "bash"},
		{&api.ContainerSpec{HostNetwork: true}, "read=/proc/net/dev", "docker0"},
		{&api.ContainerSpec{Tty: true}, "print=a print-error=b", "a\r\nb\r\n"},
		{&api.ContainerSpec{Ulimits: []*api.Ulimit{{Name: "locks", Soft: 77, Hard: -1}}}, "read=/proc/self/limits", "77                   unlimited"},
		{&api.ContainerSpec{Sysctls: []*api.Label{{Key: "net.core.somaxconn", Value: "99"}}}, "read=/proc/sys/net/core/somaxconn", "99\n"},
		{&api.ContainerSpec{ExtraHosts: []string{"db:127.0.0.9"}}, "read=/etc/hosts", "127.0.0.9\tdb"},
		{&api.ContainerSpec{DnsServers: []string{"127.0.0.8"}, HostNetwork: true}, "read=/etc/resolv.conf", "nameserver 127.0.0.8"},
		{&api.ContainerSpec{ShmSizeBytes: 3 << 20}, "read=/proc/mounts", "size=3072k"},
		{&api.ContainerSpec{Mounts: []*api.Mount{tmpfs}}, "read=/proc/mounts", "size=1024k,mode=1770"},
		{&api.ContainerSpec{Mounts: []*api.Mount{tmpfs}, ReadOnly: true}, "write=/scratch/a write=/b", "open /b: read-only file system"},
		{&api.ContainerSpec{Mounts: []*api.Mount{bind}}, "read=/host/file write=/host/file", "of the host\nopen /host/file: read-only file system"},
	} {
		taskID := uint64(index + 1)
		f.launchContainer(taskID, test.settings, strings.Fields(test.steps)...)
		f.waitForExit(taskID)
		if output := f.readOutput(taskID); !strings.Contains(output, test.expectedOutput) {
			t.Errorf("%v gives the status %+v and the output %q, expected %q", test.settings, f.getStatus(taskID), output, test.expectedOutput)
		}
	}
}

func TestDockerLimitsAreEnforced(t *testing.T) {
	f := newParallelDockerFixture(t)
	f.launchContainer(1, &api.ContainerSpec{MemoryLimitBytes: 32 << 20}, "allocate=256")
	f.expectExit(1, 137, "137")
	host := f.launchLabelledContainer(2, &api.ContainerSpec{CpuLimitMillis: 1500, PidsLimit: 200}).HostConfig
	if host.CPUQuota != host.CPUPeriod*3/2 || *host.PidsLimit != 200 || host.Privileged {
		t.Errorf("the container has the configuration %+v", host)
	}
}

func TestDockerSecretsAndConfigsAreReadOnlyFiles(t *testing.T) {
	f := newParallelDockerFixture(t)
	spec := f.createSpec("read=/etc/app/key", "stat=/etc/app/key", "read=/settings", "stat=/settings", "read=/run/secrets/login")
	spec.Secrets = []*api.SecretReference{{Name: "login", RegistryCredentials: true}, {Name: "key", Directory: "/etc/app", Uid: 12, Gid: 34, Mode: 0o400}}
	spec.Container = &api.ContainerSpec{User: "12", ReadOnly: true, Configs: []*api.ConfigFile{{Name: "settings", Content: []byte("a: b")}}}
	f.launchTask(1, spec, "{}", "value")
	f.expectOutput(1, "value", "12:34 400", "a: b", "0:0 444", "open /run/secrets/login: no such file or directory")
	f.launchContainer(2, &api.ContainerSpec{Configs: spec.Container.Configs}, "write=/settings")
	f.expectOutput(2, "open /settings: read-only file system")
	if entries := lo.Must(os.ReadDir(f.secretsDirectory)); len(entries) > 0 {
		t.Errorf("%v outlast the exits", entries)
	}
}

func TestDockerVolumeOutlastsItsTaskAndForeignVolumeIsRefused(t *testing.T) {
	f, name := newParallelDockerFixture(t), fmt.Sprint("data", time.Now().UnixNano())
	withVolume := func(mount *api.Mount) *api.ContainerSpec {
		mount.Target = "/data"
		return &api.ContainerSpec{Mounts: []*api.Mount{mount}}
	}
	f.launchContainer(1, withVolume(&api.Mount{Source: name}), "write=/data/file")
	f.expectExit(1, 0, "")
	f.Remove(1)
	f.launchContainer(2, withVolume(&api.Mount{Source: name}), "read=/data/file")
	f.expectOutput(2, "written")

	lo.Must(shared.engine.VolumeCreate(t.Context(), client.VolumeCreateOptions{Name: name + "foreign"}))
	f.launchContainer(3, withVolume(&api.Mount{Source: name + "foreign"}))
	f.expectExit(3, anyFailure, "not created by a worker")
	f.launchContainer(4, withVolume(&api.Mount{Source: name + "foreign", External: true}))
	f.expectExit(4, 0, "")
	f.launchContainer(5, withVolume(&api.Mount{Source: name + "missing", External: true}))
	f.expectExit(5, anyFailure, "no such volume")

	// A service without a grant must not reach a host path through the volume of a service that has one.
	options := []*api.Label{{Key: "type", Value: "none"}, {Key: "o", Value: "bind"}, {Key: "device", Value: t.TempDir()}}
	f.launchContainer(6, withVolume(&api.Mount{Source: name + "host", VolumeOptions: options}))
	f.expectExit(6, 0, "")
	f.launchContainer(7, withVolume(&api.Mount{Source: name + "host"}))
	f.expectExit(7, anyFailure, "other options")
	f.launchContainer(8, withVolume(&api.Mount{Source: "shop_/../" + name}))
	f.expectExit(8, anyFailure, "the name must start with")
}

func TestDockerPublishedPortAndProbeReachOnlyTheirOwnContainer(t *testing.T) {
	f, port := newParallelDockerFixture(t), findFreePort()
	serving, broken := f.createSpec(fmt.Sprint("serve=", port), "wait"), f.createSpec("wait")
	serving.Ports, serving.HealthCheck = []*api.Port{{Target: port, Published: port}}, &api.HealthCheck{TcpPort: port}
	f.launchTask(1, serving)
	f.waitForHealth(1)
	response, err := http.Get(fmt.Sprint("http://127.0.0.1:", port))
	require.NoError(t, err)
	defer response.Body.Close()
	if body := lo.Must(io.ReadAll(response.Body)); string(body) != " 1" {
		t.Errorf("the published port responds with %q", body)
	}
	broken.HealthCheck = &api.HealthCheck{TcpPort: port, IntervalMs: 100}
	f.launchTask(2, broken)
	f.expectExit(2, anyFailure, "connection refused")
	f.launchTask(3, serving)
	f.expectExit(3, anyFailure, "port is already allocated")
}

func TestDockerImageSuppliesHealthCheckAndStopSignal(t *testing.T) {
	f := newParallelDockerFixture(t)
	image := lo.Must(shared.registry.PushProgram("unhealthy:1", v1.Config{
		Cmd: []string{"print=ready", "wait"}, StopSignal: "SIGUSR1",
		Healthcheck: &v1.HealthConfig{Test: []string{"CMD", "/program", "print=no database", "exit=3"}, Interval: 100 * time.Millisecond, Retries: 2},
	}))
	f.launchTask(1, &api.TaskSpec{Image: image})
	f.launchTask(2, &api.TaskSpec{Image: image, HealthCheck: &api.HealthCheck{ImageCommand: true, Retries: 1}})
	f.launchTask(3, &api.TaskSpec{Image: image, HealthCheck: &api.HealthCheck{Disabled: true}})
	f.expectExit(1, anyFailure, `2 consecutive health checks failed, the last with: exit status 3 and output "no database"`)
	f.expectExit(2, anyFailure, "1 consecutive")
	if f.getStatus(1).Healthy || !f.getStatus(3).Healthy || f.getStatus(3).Exited {
		t.Errorf("the statuses are %+v and %+v", f.getStatus(1), f.getStatus(3))
	}
	f.waitForOutput(3, "ready")
	f.Stop(3)
	f.expectOutput(3, "ready", "signal: user defined signal 1")
}

func TestDockerRunsTheDigestWhereverTheTagPoints(t *testing.T) {
	f, registry := newParallelDockerFixture(t), dockertest.StartRegistry(t)
	pinned := lo.Must(registry.PushProgram("web:1", v1.Config{Cmd: []string{"print=signed"}}))
	lo.Must(registry.PushProgram("web:1", v1.Config{Cmd: []string{"print=moved"}}))
	tag, _, _ := strings.Cut(pinned, "@")
	f.launchTask(1, &api.TaskSpec{Image: tag, UnresolvedImage: true})
	f.expectOutput(1, "moved")
	f.launchTask(2, &api.TaskSpec{Image: pinned})
	f.expectOutput(2, "signed")
	f.launchTask(3, &api.TaskSpec{Image: tag})
	f.expectExit(3, anyFailure, "has no digest")
	f.launchTask(4, &api.TaskSpec{Image: tag + "@sha256:" + strings.Repeat("0", 64)})
	f.expectExit(4, anyFailure, selectByImageStore("manifest unknown", ": not found"))

	registry.Close()
	f.launchTask(5, &api.TaskSpec{Image: pinned})
	f.expectOutput(5, "signed")
	f.launchTask(6, &api.TaskSpec{Image: tag, UnresolvedImage: true})
	f.expectOutput(6, "moved")
}

func TestDockerPullsWithCredentialsFromASecret(t *testing.T) {
	f, registry := newParallelDockerFixture(t), dockertest.StartRegistry(t)
	registry.Credentials.Store(&authn.Basic{Username: "user", Password: "password"})
	spec := &api.TaskSpec{Image: lo.Must(registry.PushProgram("private:1", v1.Config{Cmd: []string{"print=private"}}))}
	f.launchTask(1, spec)
	f.expectExit(1, anyFailure, "credentials")
	spec.Secrets = []*api.SecretReference{{Name: "login", RegistryCredentials: true}}
	const credentials = `{"auths": {%q: {"auth": "dXNlcjpwYXNzd29yZA=="}}}`
	f.launchTask(2, spec, fmt.Sprintf(credentials, "127.0.0.1:1"))
	f.expectExit(2, anyFailure, "no entry for "+registry.Address)
	f.launchTask(3, spec, "user:password")
	f.expectExit(3, anyFailure, "not a Docker config.json")
	f.launchTask(4, spec, fmt.Sprintf(credentials, "http://"+registry.Address+"/v2/"))
	f.expectOutput(4, "private")
}

func TestDockerPullsWithEitherVersionOfTheCredentials(t *testing.T) {
	f, registry := newParallelDockerFixture(t), dockertest.StartRegistry(t)
	registry.Credentials.Store(&authn.Basic{Username: "user", Password: "password"})
	formatConfig := func(password string) string {
		return fmt.Sprintf(`{"auths": {%q: {"username": "user", "password": %q}}}`, registry.Address, password)
	}
	valid, revoked := formatConfig("password"), formatConfig("revoked")
	for index, versions := range [][]string{{revoked, valid}, {valid, revoked}, {valid, ""}, {revoked, ""}} {
		taskID, output := uint64(1+index), fmt.Sprint("either", index)
		f.launchTask(taskID, &api.TaskSpec{
			Image:   lo.Must(registry.PushProgram(output+":1", v1.Config{Cmd: []string{"print=" + output}})),
			Secrets: []*api.SecretReference{{Name: "login", RegistryCredentials: true, Version: 1, AlternateVersion: 2}},
		}, versions...)
		if lo.Contains(versions, valid) {
			f.expectOutput(taskID, output)
		} else {
			f.expectExit(taskID, anyFailure, "pull ")
		}
	}
}

func TestDockerPullIsCancellableAndShared(t *testing.T) {
	f, registry := newParallelDockerFixture(t), dockertest.StartRegistry(t)
	spec := &api.TaskSpec{Image: lo.Must(registry.PushProgram("slow:1", v1.Config{Cmd: []string{"print=slow"}}))}
	var manifestRequestCount atomic.Int32
	release := make(chan struct{})
	registry.BeforeRequest.Store(new(func(request *http.Request) {
		if strings.Contains(request.URL.Path, "/manifests/") {
			manifestRequestCount.Add(1)
			select {
			case <-release:
			case <-request.Context().Done():
			}
		}
	}))
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- f.Prepare(ctx, createTask(1, spec)) }()
	f.waitUntil("the pull", func() bool { return manifestRequestCount.Load() > 0 })
	var group sync.WaitGroup
	for taskID := range uint64(5) {
		group.Go(func() { f.launchTask(10+taskID, spec) })
	}
	f.launchContainer(2, nil, "print=not delayed")
	f.expectOutput(2, "not delayed")
	cancel()
	if err := <-result; !errors.Is(err, context.Canceled) {
		t.Errorf("the cancelled Prepare returns %v", err)
	}
	close(release)
	group.Wait()
	for taskID := range uint64(5) {
		f.expectOutput(10+taskID, "slow")
	}
	if count := manifestRequestCount.Load(); count > 4 {
		t.Errorf("six tasks caused %d requests for the manifest, expected those of two pulls", count)
	}
}

func TestDockerTouchesNoOtherContainer(t *testing.T) {
	f := newParallelDockerFixture(t)
	otherWorker := newDockerFixture(t)
	otherWorker.launchContainer(1, nil, "wait")
	own := f.launchLabelledContainer(1, &api.ContainerSpec{})
	// A container of an image from `docker commit` has all the labels of the original.
	copied := lo.Must(shared.engine.ContainerCreate(t.Context(), client.ContainerCreateOptions{Config: own.Config}))
	f.closeDriver()
	require.NoError(t, os.RemoveAll(f.directory))
	if records := f.restartAgent(); len(records) != 1 || records[1].Status.Exited {
		t.Fatalf("after the loss of the data directory, the records are %+v", records)
	}
	f.Stop(1)
	f.expectExit(1, 9, "")
	f.Remove(1)
	f.waitUntil("the removal", func() bool {
		_, err := shared.engine.ContainerInspect(t.Context(), own.ID, client.ContainerInspectOptions{})
		return err != nil
	})
	if _, err := shared.engine.ContainerInspect(t.Context(), copied.ID, client.ContainerInspectOptions{}); err != nil || otherWorker.getStatus(1).Exited {
		t.Errorf("the copy gives %v, and the other worker's task has the status %+v", err, otherWorker.getStatus(1))
	}
}

func TestDockerReportsWhatOthersDoToItsContainers(t *testing.T) {
	f := newParallelDockerFixture(t)
	removed, signalled := f.launchLabelledContainer(1, &api.ContainerSpec{}), f.launchLabelledContainer(2, &api.ContainerSpec{})
	lo.Must(shared.engine.ContainerRemove(t.Context(), removed.ID, client.ContainerRemoveOptions{Force: true}))
	f.expectExit(1, anyFailure, "")
	f.closeDriver()
	lo.Must(shared.engine.ContainerStop(t.Context(), signalled.ID, client.ContainerStopOptions{}))
	f.restartAgent()
	f.expectExit(2, 9, "")
	f.expectOutput(2, "ready", "signal: terminated")
}

func TestDockerFollowsItsContainersAcrossEngineRestarts(t *testing.T) {
	f := newDockerFixture(t)
	engine, probed := shared.engine, f.createSpec("print=ready", "wait", "exit=4")
	probed.HealthCheck = &api.HealthCheck{Command: []string{f.programPath}, IntervalMs: 50}
	for taskID := range uint64(2) {
		f.launchTask(taskID+1, probed)
		f.waitForHealth(taskID + 1)
		f.waitForOutput(taskID+1, "ready")
	}

	// With live restore, the outage fails no health check, and only delays a stop and a start.
	require.NoError(t, engine.Stop())
	f.Stop(1)
	var group sync.WaitGroup
	group.Go(func() { f.launchContainer(3, nil, "print=delayed") })
	require.NoError(t, engine.Start())
	group.Wait()
	f.expectExit(1, 4, "exit status 4")
	f.expectOutput(3, "delayed")
	if status := f.getStatus(2); status.Exited {
		t.Errorf("the engine's restart ended a task: %+v", status)
	}

	// Without it, the engine stops the containers.
	for _, arguments := range [][]string{nil, {"--live-restore"}} {
		require.NoError(t, engine.Stop())
		engine.Options.Arguments = arguments
		require.NoError(t, engine.Start())
		f.expectExit(2, anyFailure, "exit status")
	}
}

func TestDockerReportsALostEngineAndTheExitsDuringItsAbsence(t *testing.T) {
	f := newDockerFixture(t)
	f.closeDriver()
	f.Driver = lo.Must(docker.Open(t.Context(), docker.Config{
		Directory: f.directory, Host: shared.engine.Host, SecretsDirectory: f.secretsDirectory, EngineTimeout: time.Second,
	}))
	lo.Must(f.Attach(f.recordStatus))
	killed := f.launchLabelledContainer(1, &api.ContainerSpec{})
	f.launchLabelledContainer(2, &api.ContainerSpec{})
	require.NoError(t, shared.engine.Stop())
	startEngine := sync.OnceFunc(func() { require.NoError(t, shared.engine.Start()) })
	defer startEngine()
	lacksEngine := f.GetTraits().LacksEngine
	f.waitUntil("the loss of the engine", lacksEngine.Load)
	require.NoError(t, syscall.Kill(killed.State.Pid, syscall.SIGKILL))
	f.expectExit(1, anyFailure, "engine was unavailable")
	startEngine()
	f.waitUntil("the return of the engine", func() bool { return !lacksEngine.Load() })
	f.Stop(2)
	f.expectExit(2, 9, "")
}

func TestDockerOutputIsPendingWhileTheEngineIsSlow(t *testing.T) {
	f := newDockerFixture(t)
	f.launchContainer(1, nil, "print=first", "print=last")
	f.waitForExit(1)
	require.NoError(t, shared.engine.Signal(syscall.SIGSTOP))
	for range 2 {
		if data, _, err := f.ReadLog("web", 1, 0, 1000); !errors.Is(err, tasklog.ErrPending) {
			t.Errorf("ReadLog returned %q and %v, expected ErrPending", data, err)
		}
	}
	require.NoError(t, shared.engine.Signal(syscall.SIGCONT))
	f.expectOutput(1, "first", "last")
}

func TestDockerKeepsLongAndUnterminatedLinesOfATerminal(t *testing.T) {
	f := newParallelDockerFixture(t)
	for _, length := range []int{1, 16382, 16383, 16384, 40000} {
		f.launchContainer(uint64(length), &api.ContainerSpec{Tty: true}, fmt.Sprint("print-long=", length), "print=next", "print-raw=last")
		f.waitForExit(uint64(length))
		if output := f.readOutput(uint64(length)); output != strings.Repeat("x", length)+"\r\nnext\r\nlast" {
			t.Errorf("the output has %d of %d x, and besides them %q", strings.Count(output, "x")-1, length, strings.ReplaceAll(output, "xx", ""))
		}
	}
}

func TestDockerHealthCheckWithAMissingProgramFails(t *testing.T) {
	f := newParallelDockerFixture(t)
	spec := f.createSpec("wait")
	spec.HealthCheck = &api.HealthCheck{Command: []string{"/absent"}, IntervalMs: 50}
	f.launchTask(1, spec)
	if f.expectExit(1, anyFailure, "unhealthy"); f.getStatus(1).Healthy {
		t.Error("the task became healthy")
	}
}

// The container is not started, because an engine that lacks any capability itself cannot start a privileged one.
func TestDockerCreatesAPrivilegedContainer(t *testing.T) {
	f := newParallelDockerFixture(t)
	spec := f.createSpec()
	spec.Container = &api.ContainerSpec{Privileged: true, Labels: []*api.Label{{Key: "test", Value: f.directory}}}
	require.NoError(t, f.Prepare(t.Context(), createTask(1, spec)))
	if host := f.inspectLabelledContainer(f.directory).HostConfig; !host.Privileged {
		t.Errorf("the container has the configuration %+v", host)
	}
}
