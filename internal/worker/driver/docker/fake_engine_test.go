package docker

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/api/types/events"
	"github.com/moby/moby/api/types/image"
	"github.com/moby/moby/api/types/network"
	"github.com/moby/moby/api/types/system"
	"github.com/moby/moby/api/types/volume"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/worker/driver"
)

// fakeContainer is a container of a fakeEngine.
type fakeContainer struct {
	container.CreateRequest
	id, name string
	state    container.State
	// exited is closed by exitContainer.
	exited chan struct{}
	// run is the record that the container's gate holds, or nil.
	run *os.File
}

// fakeEngine serves the part of the Docker Engine API that the driver uses, and has a directory in the place of /proc.
// It also holds a driver, in the role of its agent.
type fakeEngine struct {
	*Driver
	t      *testing.T
	config Config

	// mutex guards the fields below. The handlers of routes hold it.
	mutex sync.Mutex
	// routes maps a pattern of http.ServeMux to its handler, which returns the status and the body.
	routes map[string]func(*http.Request) (int, any)
	// beforeRequest may block a request, or abort it with a panic. It runs without the mutex.
	beforeRequest func(*http.Request)
	containers    map[string]*fakeContainer
	createdCount  int
	volumes       map[string]volume.Volume
	images        map[string]image.InspectResponse
	imageArchive  []byte
	info          system.Info
	exitEvents    map[string][]events.Message
	logLines      []logLine
	// logFailureCount is the number of requests for logs that fail.
	logFailureCount int
	execOutput      string
	execInspection  container.ExecInspectResponse
	statuses        map[uint64]driver.Status
}

// logLine is a line of the output of every container.
type logLine struct {
	timestamp time.Time
	text      string
	isStderr  bool
}

const localImageName = "local.test/app:1"

func newFakeEngine(t *testing.T) *fakeEngine {
	// The path of a socket is limited to 108 bytes, which a test's temporary directory may exceed.
	socketDirectory := lo.Must(os.MkdirTemp("", "engine"))
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(socketDirectory)) })
	e := &fakeEngine{
		t: t, containers: map[string]*fakeContainer{}, volumes: map[string]volume.Volume{}, exitEvents: map[string][]events.Message{},
		images: map[string]image.InspectResponse{localImageName: {ID: "sha256:local"}}, info: system.Info{DockerRootDir: t.TempDir()},
		config: Config{
			Directory: filepath.Join(t.TempDir(), "containers"), Host: "unix://" + socketDirectory + "/socket", SecretsDirectory: t.TempDir(),
			procDirectory: t.TempDir(), lacksRouter: true, lacksGates: true,
		},
	}
	e.setBootID("first boot")
	e.setStartTime(1)
	e.addRoutes()
	server := &http.Server{Handler: e.createHandler()}
	go server.Serve(lo.Must(net.Listen("unix", socketDirectory+"/socket"))) //nolint:errcheck // It ends with the server.
	t.Cleanup(func() {
		e.closeDriver()
		require.NoError(t, server.Close())
	})
	e.restartAgent()
	return e
}

func (e *fakeEngine) createHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/_ping", func(response http.ResponseWriter, _ *http.Request) { response.Header().Set("Api-Version", "1.41") })
	mux.HandleFunc("POST /containers/{id}/wait", func(response http.ResponseWriter, request *http.Request) {
		// Like the engine, it sends the headers before the exit.
		_ = http.NewResponseController(response).Flush()
		var found *fakeContainer
		if e.configure(func() { found = e.findContainer(request) }); found != nil {
			select {
			case <-found.exited:
			case <-request.Context().Done():
			}
		}
		_, _ = response.Write([]byte("{}"))
	})
	mux.HandleFunc("POST /exec/probe/start", func(response http.ResponseWriter, request *http.Request) {
		// The client's write would fail if the connection closed before it.
		_ = json.NewDecoder(request.Body).Decode(new(any))
		connection, _ := lo.Must2(http.NewResponseController(response).Hijack())
		_, _ = io.WriteString(connection, "HTTP/1.1 101 UPGRADED\r\nConnection: Upgrade\r\nUpgrade: tcp\r\n\r\n")
		e.configure(func() { writeFrame(connection, false, e.execOutput) })
		_ = connection.Close()
	})
	mux.HandleFunc("GET /containers/{id}/logs", func(response http.ResponseWriter, request *http.Request) {
		sinceSeconds, _ := strconv.ParseFloat(request.FormValue("since"), 64)
		e.configure(func() {
			if e.logFailureCount > 0 {
				e.logFailureCount--
				http.Error(response, "failed to create the log driver: connection refused", http.StatusInternalServerError)
				return
			}
			for _, line := range e.logLines {
				if float64(line.timestamp.Unix()) >= sinceSeconds {
					writeFrame(response, line.isStderr, line.timestamp.UTC().Format("2006-01-02T15:04:05.000000000Z ")+line.text)
				}
			}
		})
	})
	mux.HandleFunc("GET /images/get", func(response http.ResponseWriter, _ *http.Request) {
		e.configure(func() { _, _ = response.Write(e.imageArchive) })
	})
	for pattern := range e.routes {
		mux.HandleFunc(pattern, func(response http.ResponseWriter, request *http.Request) {
			e.mutex.Lock()
			defer e.mutex.Unlock()
			status, body := e.routes[pattern](request)
			if status >= http.StatusBadRequest {
				body = map[string]any{"message": body}
			}
			response.Header().Set("Content-Type", "application/json")
			response.WriteHeader(status)
			if stream, isStream := body.([]events.Message); isStream {
				for _, event := range stream {
					_ = json.NewEncoder(response).Encode(event)
				}
			} else if body != nil {
				_ = json.NewEncoder(response).Encode(body)
			}
		})
	}
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		request.URL.Path = strings.TrimPrefix(request.URL.Path, "/v1.41")
		var hook func(*http.Request)
		if e.configure(func() { hook = e.beforeRequest }); hook != nil {
			hook(request)
		}
		mux.ServeHTTP(response, request)
	})
}

// writeFrame writes text as one message of stdout or stderr.
func writeFrame(output io.Writer, isStderr bool, text string) {
	_, _ = output.Write(append(binary.BigEndian.AppendUint32([]byte{lo.Ternary[byte](isStderr, 2, 1), 0, 0, 0}, uint32(len(text))), text...))
}

func findObject[T any](objects map[string]T, name string) (int, any) {
	if found, exists := objects[name]; exists {
		return http.StatusOK, found
	}
	return http.StatusNotFound, "no such object: " + name
}

func (e *fakeEngine) addRoutes() {
	withContainer := func(handle func(*fakeContainer) any) func(*http.Request) (int, any) {
		return func(request *http.Request) (int, any) {
			if found := e.findContainer(request); found != nil {
				return http.StatusOK, handle(found)
			}
			return http.StatusNotFound, "no such container"
		}
	}
	e.routes = map[string]func(*http.Request) (int, any){
		"GET /info":           func(*http.Request) (int, any) { return http.StatusOK, e.info },
		"GET /version":        func(*http.Request) (int, any) { return http.StatusNotFound, "page not found" },
		"POST /images/create": func(*http.Request) (int, any) { return http.StatusInternalServerError, "connection refused" },
		"GET /distribution/":  func(*http.Request) (int, any) { return http.StatusUnauthorized, "unauthorized" },
		"GET /networks": func(*http.Request) (int, any) {
			return http.StatusOK, []network.Network{{Name: network.NetworkBridge, Options: map[string]string{masqueradeOption: "true"}}}
		},
		"GET /networks/{name}": func(request *http.Request) (int, any) {
			return http.StatusOK, network.Network{ID: request.PathValue("name"), Created: time.Now(), Options: map[string]string{masqueradeOption: "true"}}
		},
		"POST /networks/create": func(*http.Request) (int, any) { return http.StatusCreated, network.CreateResponse{ID: "isolated"} },
		"DELETE /images/":       func(*http.Request) (int, any) { return http.StatusOK, []any{} },
		"GET /images/json": func(*http.Request) (int, any) {
			return http.StatusOK, lo.MapToSlice(e.images, func(_ string, cached image.InspectResponse) image.Summary { return image.Summary{ID: cached.ID} })
		},
		"GET /images/": func(request *http.Request) (int, any) {
			name := strings.TrimSuffix(strings.TrimPrefix(request.URL.Path, "/images/"), "/json")
			key, _ := lo.FindKeyBy(e.images, func(_ string, cached image.InspectResponse) bool { return cached.ID == name })
			return findObject(e.images, cmp.Or(key, name))
		},
		"GET /volumes/{name}": func(request *http.Request) (int, any) { return findObject(e.volumes, request.PathValue("name")) },
		"DELETE /volumes/{name}": func(request *http.Request) (int, any) {
			delete(e.volumes, request.PathValue("name"))
			return http.StatusOK, nil
		},
		"POST /volumes/create": func(request *http.Request) (int, any) {
			var created volume.Volume
			lo.Must0(json.NewDecoder(request.Body).Decode(&created))
			e.volumes[created.Name] = created
			return http.StatusCreated, created
		},
		"GET /events": func(request *http.Request) (int, any) {
			containerID, _ := lo.FindKeyBy(e.exitEvents, func(id string, _ []events.Message) bool { return strings.Contains(request.FormValue("filters"), id) })
			return findObject(e.exitEvents, containerID)
		},
		"GET /containers/json": func(request *http.Request) (int, any) {
			listed := []container.Summary{}
			for _, c := range e.containers {
				if strings.Contains(request.FormValue("filters"), c.Labels[ownerLabel]) {
					listed = append(listed, container.Summary{ID: c.id, Names: []string{"/" + c.name}, Labels: c.Labels, State: c.state.Status, ImageID: e.images[c.Image].ID})
				}
			}
			return http.StatusOK, listed
		},
		"POST /containers/create": func(request *http.Request) (int, any) {
			e.createdCount++
			c := &fakeContainer{
				id: fmt.Sprintf("container%04d", e.createdCount), name: request.URL.Query().Get("name"), exited: make(chan struct{}),
				state: container.State{Status: container.StateCreated},
			}
			lo.Must0(json.NewDecoder(request.Body).Decode(&c.CreateRequest))
			e.containers[c.id] = c
			return http.StatusCreated, container.CreateResponse{ID: c.id}
		},
		"GET /containers/{id}/json":  withContainer(func(c *fakeContainer) any { return container.InspectResponse{State: &c.state} }),
		"DELETE /containers/{id}":    withContainer(func(c *fakeContainer) any { delete(e.containers, c.id); return nil }),
		"POST /containers/{id}/exec": withContainer(func(*fakeContainer) any { return container.ExecCreateResponse{ID: "probe"} }),
		"GET /exec/probe/json":       func(*http.Request) (int, any) { return http.StatusOK, e.execInspection },
		"POST /containers/{id}/start": withContainer(func(c *fakeContainer) any {
			c.state.Status, c.state.Running = container.StateRunning, true
			e.startFakeGate(c)
			return nil
		}),
		"POST /containers/{id}/kill": withContainer(func(c *fakeContainer) any { e.exitContainer(c, 143); return nil }),
	}
}

func (e *fakeEngine) findContainer(request *http.Request) *fakeContainer {
	return e.containers[request.PathValue("id")]
}

func (e *fakeEngine) configure(change func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	change()
}

// interceptRequests calls hook before each request whose path ends with suffix.
func (e *fakeEngine) interceptRequests(suffix string, hook func(*http.Request)) {
	e.configure(func() {
		e.beforeRequest = func(request *http.Request) {
			if strings.HasSuffix(request.URL.Path, suffix) {
				hook(request)
			}
		}
	})
}

// exitContainer does nothing unless c runs. The caller holds the mutex.
func (e *fakeEngine) exitContainer(c *fakeContainer, exitCode int) {
	if c.state.Running {
		c.state = container.State{Status: container.StateExited, ExitCode: exitCode}
		e.exitEvents[c.id] = append(e.exitEvents[c.id], events.Message{
			Action: events.ActionDie, Actor: events.Actor{Attributes: map[string]string{"exitCode": strconv.Itoa(exitCode)}},
		})
		_ = c.run.Close()
		close(c.exited)
	}
}

// getContainer returns the container of a task, or nil.
func (e *fakeEngine) getContainer(taskID uint64) (found *fakeContainer) {
	e.configure(func() {
		found, _ = lo.Find(lo.Values(e.containers), func(c *fakeContainer) bool { return c.Labels[taskLabel] == fmt.Sprint(taskID) })
	})
	return found
}

func (e *fakeEngine) writeProcFile(name, content string) {
	path := filepath.Join(e.config.procDirectory, name)
	require.NoError(e.t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(e.t, os.WriteFile(path+".new", []byte(content), 0o600))
	require.NoError(e.t, os.Rename(path+".new", path))
}

func (e *fakeEngine) setBootID(bootID string) { e.writeProcFile("sys/kernel/random/boot_id", bootID) }

// setStartTime changes the start time of the engine's process, as a restart does.
func (e *fakeEngine) setStartTime(ticks int) {
	e.writeProcFile(fmt.Sprint(os.Getpid(), "/stat"), fmt.Sprint(os.Getpid(), " (dockerd) S", strings.Repeat(" 0", 18), " ", ticks, strings.Repeat(" 0", 30)))
}

// startProcess starts a child of the test that appears in the control group of c. It stays a zombie until the test ends.
func (e *fakeEngine) startProcess(c *fakeContainer) *os.Process {
	command := exec.Command("sleep", "1000")
	require.NoError(e.t, command.Start())
	e.t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	pid := strconv.Itoa(command.Process.Pid)
	e.writeProcFile(pid+"/cgroup", "0::/docker/"+c.id+"\n")
	require.NoError(e.t, os.Symlink("/proc/"+pid+"/stat", filepath.Join(e.config.procDirectory, pid, "stat")))
	return command.Process
}

func isAlive(process *os.Process) bool {
	return !strings.Contains(string(lo.Must(os.ReadFile(fmt.Sprint("/proc/", process.Pid, "/stat")))), ") Z ")
}

func (e *fakeEngine) closeDriver() {
	if e.Driver != nil {
		e.Detach()
		require.NoError(e.t, e.Close())
		e.Driver = nil
	}
}

// restartAgent forgets all statuses, and returns the records that a new agent gets.
func (e *fakeEngine) restartAgent() []driver.Record {
	e.closeDriver()
	e.configure(func() { e.statuses = map[uint64]driver.Status{} })
	e.Driver = lo.Must(Open(e.t.Context(), e.config))
	records := lo.Must(e.Attach(e.recordStatus))
	for _, adopted := range records {
		e.recordStatus(adopted.Status)
	}
	return records
}

func (e *fakeEngine) recordStatus(status driver.Status) {
	e.configure(func() { e.statuses[status.TaskID] = e.statuses[status.TaskID].Merge(status) })
}

func (e *fakeEngine) getStatus(taskID uint64) (status driver.Status) {
	e.configure(func() { status = e.statuses[taskID] })
	return status
}

func createTask(taskID uint64, mounts ...*api.Mount) driver.Task {
	return driver.Task{
		Identity: driver.Identity{ID: taskID, Service: "web", Slot: 1},
		Spec:     &api.TaskSpec{Image: localImageName, Command: []string{"/app"}, UnresolvedImage: true, Container: &api.ContainerSpec{Mounts: mounts}},
	}
}

func (e *fakeEngine) prepareTask(request driver.Task) *fakeContainer {
	e.t.Helper()
	require.NoError(e.t, e.Prepare(e.t.Context(), request))
	return e.getContainer(request.ID)
}

func (e *fakeEngine) launchTask(request driver.Task) *fakeContainer {
	e.t.Helper()
	prepared := e.prepareTask(request)
	e.recordStatus(e.Start(request))
	return prepared
}

func (e *fakeEngine) waitUntil(description string, condition func() bool) {
	e.t.Helper()
	ctx, cancel := context.WithTimeout(e.t.Context(), time.Minute)
	defer cancel()
	require.NoError(e.t, wait.Until(ctx, 5*time.Millisecond, condition), description)
}

func (e *fakeEngine) waitForExit(taskID uint64) driver.Status {
	e.t.Helper()
	e.waitUntil("the exit", func() bool { return e.getStatus(taskID).Exited })
	return e.getStatus(taskID)
}
