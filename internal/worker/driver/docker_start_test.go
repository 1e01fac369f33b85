package driver_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/moby/moby/api/types/container"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/prerequisite"
	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/driver/docker"
)

// interceptEngine reopens the driver behind a proxy of the shared engine, which passes each request to handle.
func (f *fixture) interceptEngine(handle func(engine http.Handler, response http.ResponseWriter, request *http.Request)) {
	engine := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: "engine"})
	engine.FlushInterval = -1
	engine.Transport = &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return shared.engine.Dialer()(ctx)
	}}
	server := &http.Server{Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) { handle(engine, response, request) })}
	socketPath := filepath.Join(f.secretsDirectory, "socket")
	go server.Serve(lo.Must(net.Listen("unix", socketPath))) //nolint:errcheck // It ends with the server.
	openDirectly := f.openDriver
	f.t.Cleanup(func() {
		f.closeDriver()
		require.NoError(f.t, server.Close())
		f.openDriver = openDirectly
		f.restartAgent()
	})
	f.openDriver = func() driver.Driver {
		return lo.Must(docker.Open(f.t.Context(), docker.Config{Directory: f.directory, Host: "unix://" + socketPath, SecretsDirectory: f.secretsDirectory}))
	}
	f.restartAgent()
}

func TestDockerInterruptedStartOnTheHostNetworkRunsNoCommand(t *testing.T) {
	for name, isCancelled := range map[string]bool{"the response is lost": false, "the agent stops": true} {
		t.Run(name, func(t *testing.T) {
			f, cancelled, outputDirectory := newParallelDockerFixture(t), make(chan struct{}), t.TempDir()
			var hasRecovered atomic.Bool
			f.interceptEngine(func(engine http.Handler, response http.ResponseWriter, request *http.Request) {
				switch {
				case !hasRecovered.Load() && strings.HasSuffix(request.URL.Path, "/start"):
					if engine.ServeHTTP(httptest.NewRecorder(), request); isCancelled {
						close(cancelled)
						<-request.Context().Done()
					}
					panic(http.ErrAbortHandler)
				case !hasRecovered.Load() && request.Method == http.MethodDelete:
					panic(http.ErrAbortHandler)
				}
				engine.ServeHTTP(response, request)
			})
			spec := f.createSpec("write=/output/file")
			spec.Container = &api.ContainerSpec{
				HostNetwork: true, Mounts: []*api.Mount{{Type: api.MountType_MOUNT_TYPE_BIND, Source: outputDirectory, Target: "/output"}},
			}
			task := createTask(1, spec)
			task.Cancelled = cancelled
			require.NoError(t, f.Prepare(t.Context(), task))
			require.Equal(t, driver.Status{TaskID: 1}, f.Start(task))
			require.Empty(t, f.restartAgent(), "records of an agent that finds the container")
			require.NoFileExists(t, filepath.Join(outputDirectory, "file"))

			hasRecovered.Store(true)
			f.launchTask(1, spec)
			f.expectExit(1, 0, "")
			require.FileExists(t, filepath.Join(outputDirectory, "file"))
		})
	}
}

func TestDockerAgentWithOwnNamespacesRunsTasksWithoutServiceNetworks(t *testing.T) {
	const hostVariable, imageVariable = "QUORATE_TEST_ENGINE", "QUORATE_TEST_IMAGE"
	if os.Getenv(hostVariable) == "" {
		newDockerFixture(t)
		for _, flags := range []string{"--mount", "--pid --fork --mount-proc"} {
			command := exec.Command("unshare", append(strings.Fields(flags), "--propagation=slave", lo.Must(os.Executable()), "-test.run=^"+t.Name()+"$")...)
			command.Env = append(os.Environ(), hostVariable+"="+shared.engine.Host, imageVariable+"="+shared.image)
			output, err := command.CombinedOutput()
			require.NoError(t, err, "unshare %s: %s", flags, output)
		}
		return
	}
	f := newFixture(t)
	f.openDriver = func() driver.Driver {
		return lo.Must(docker.Open(t.Context(), docker.Config{Directory: f.directory, Host: os.Getenv(hostVariable), SecretsDirectory: f.secretsDirectory}))
	}
	f.restartAgent()
	for index, hasHostNetwork := range []bool{true, false} {
		taskID, settings := uint64(index+1), &api.ContainerSpec{HostNetwork: hasHostNetwork}
		task := createTask(taskID, &api.TaskSpec{Image: os.Getenv(imageVariable), Command: []string{"exit=7"}, Container: settings})
		if !hasHostNetwork {
			task.Address = 10<<24 | 2
		}
		require.NoError(t, f.Prepare(t.Context(), task))
		f.recordStatus(f.Start(task))
		f.expectExit(taskID, 7, "")
	}
	problem := f.GetTraits().Problem.Load()
	require.Equal(t, api.ProblemScope_PROBLEM_SCOPE_SERVICE_NETWORKS, problem.GetScope())
	require.Contains(t, problem.String(), "namespace")
}

func TestDockerStartIsRepeatedAfterARestartOfContainerd(t *testing.T) {
	for message, isRepeated := range map[string]bool{
		"transport is closing: unavailable":                                    true,
		"connection error: desc = transport: Error while dialing: unavailable": true,
		"error while mounting volume: unavailable":                             false,
	} {
		t.Run(message, func(t *testing.T) {
			f := newParallelDockerFixture(t)
			var hasFailed atomic.Bool
			f.interceptEngine(func(engine http.Handler, response http.ResponseWriter, request *http.Request) {
				if strings.HasSuffix(request.URL.Path, "/start") && !hasFailed.Swap(true) {
					http.Error(response, message, http.StatusInternalServerError)
					return
				}
				engine.ServeHTTP(response, request)
			})
			spec := f.createSpec("print=done")
			spec.Container = &api.ContainerSpec{HostNetwork: true}
			require.NoError(t, f.Prepare(t.Context(), createTask(1, spec)))
			require.Equal(t, !isRepeated, f.Start(createTask(1, spec)).Exited)
			if isRepeated {
				f.launchTask(1, spec)
				f.expectExit(1, 0, "")
			}
		})
	}
}

func TestDockerContainerOfAnEarlierAgentsPendingRequestIsReplaced(t *testing.T) {
	for name, isOwn := range map[string]bool{"own container": true, "container without the owner's label": false} {
		t.Run(name, func(t *testing.T) {
			f := newParallelDockerFixture(t)
			var hasDuplicate, hasInspected atomic.Bool
			f.interceptEngine(func(engine http.Handler, response http.ResponseWriter, request *http.Request) {
				switch path := request.URL.Path; {
				case strings.HasSuffix(path, "/containers/create") && !hasDuplicate.Swap(true):
					body, earlier := string(lo.Must(io.ReadAll(request.Body))), request.Clone(request.Context())
					earlier.Body = io.NopCloser(strings.NewReader(lo.Ternary(isOwn, body, strings.ReplaceAll(body, "quorate.owner", "unknown.owner"))))
					request.Body = io.NopCloser(strings.NewReader(body))
					engine.ServeHTTP(httptest.NewRecorder(), earlier)
				case hasDuplicate.Load() && strings.HasSuffix(path, "/json") && !hasInspected.Swap(true):
					http.Error(response, "the name is only reserved", http.StatusNotFound)
					return
				}
				engine.ServeHTTP(response, request)
			})
			spec := f.createSpec("print=done")
			spec.Container = &api.ContainerSpec{HostNetwork: true}
			if isOwn {
				f.launchTask(1, spec)
				f.expectExit(1, 0, "")
			} else {
				require.ErrorContains(t, f.Prepare(t.Context(), createTask(1, spec)), "already in use")
			}
		})
	}
}

func TestDockerDefaultInitRunsAScriptWithoutAnInterpreterLine(t *testing.T) {
	prerequisite.RequireProgram(t, "busybox")
	f, scriptPath := newParallelDockerFixture(t), filepath.Join(t.TempDir(), "job")
	require.NoError(t, os.WriteFile(scriptPath, []byte("exit 7\n"), 0o755))
	// The proxy has the effect of "init": true in the engine's configuration.
	f.interceptEngine(func(engine http.Handler, response http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/containers/create") {
			var creation container.CreateRequest
			lo.Must0(json.NewDecoder(request.Body).Decode(&creation))
			creation.HostConfig.Init = new(true)
			body := lo.Must(json.Marshal(creation))
			request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		}
		engine.ServeHTTP(response, request)
	})
	spec := f.createSpec()
	spec.Command, spec.EntrypointLength = []string{"/job"}, new(uint32(1))
	spec.Container = &api.ContainerSpec{HostNetwork: true, Mounts: []*api.Mount{
		{Type: api.MountType_MOUNT_TYPE_BIND, Source: lo.Must(exec.LookPath("busybox")), Target: "/bin/sh", ReadOnly: true},
		{Type: api.MountType_MOUNT_TYPE_BIND, Source: scriptPath, Target: "/job", ReadOnly: true},
	}}
	f.launchTask(1, spec)
	f.expectExit(1, 7, "")
}
