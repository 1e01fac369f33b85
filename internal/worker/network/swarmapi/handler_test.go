package swarmapi

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/moby/moby/api/types/swarm"
	"github.com/moby/moby/client"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// The name of the second service is the ID of the first.
const exampleView = `
	networks {name: "public"} networks {name: "backend" is_internal: true}
	services {
		id: 7 name: "shop_web" stack: "shop" labels {key: "tier" value: "front"} replicas: 3 image: "web" virtual_address: 0x0a000007
		networks: "public" ports {target: 80 ingress: 8080} ports {target: 81} rollout_state: ROLLOUT_STATE_UPDATING
		templates {networks: "public" ports {target: 80 ingress: 8080} ports {target: 53 published: 5353 protocol: "udp"}}
	}
	services {id: 8 name: "7" is_global: true networks: "backend" templates {networks: "backend"}}
	tasks {id: 1 service_id: 7 slot: 1 address: 0x0a010002 state: TASK_STATE_RUNNING}
	tasks {id: 2 service_id: 7 slot: 2 address: 0x0a010003 state: TASK_STATE_STARTING}
	tasks {id: 3 service_id: 8 worker_index: 5 state: TASK_STATE_LOST}
	nodes {name: "north" address: "192.0.2.1" labels {key: "disk" value: "ssd"}} nodes {index: 5 name: "south" is_down: true}`

func storeView(t *testing.T, directory Directory, text string) {
	view := &workerpb.SwarmView{}
	require.NoError(t, prototext.Unmarshal([]byte(text), view))
	require.NoError(t, directory.StoreView(api.Encode(view), time.Now()))
}

func sendTestRequest(handler http.Handler, method, target string) *httptest.ResponseRecorder {
	path, filters, _ := strings.Cut(target, " ")
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, httptest.NewRequest(method, path+"?filters="+url.QueryEscape(filters), nil))
	return response
}

func listIDs(t *testing.T, response *httptest.ResponseRecorder) string {
	require.Equal(t, http.StatusOK, response.Code, response.Body.String())
	var objects []struct{ ID string }
	require.NoError(t, json.Unmarshal(response.Body.Bytes(), &objects))
	return strings.Join(lo.Map(objects, func(object struct{ ID string }, _ int) string { return object.ID }), " ")
}

func TestFiltersSelectObjects(t *testing.T) {
	directory := Directory(t.TempDir())
	storeView(t, directory, exampleView)
	for target, expected := range map[string]string{
		`/services`:                         "7 8",
		`/v1.24/services {"name":["shop"]}`: "7",
		`/services {"label":["tier","com.docker.stack.namespace=shop"]}`:                 "7",
		`/services {"label":{"tier=back":true}}`:                                         "",
		`/tasks null`:                                                                    "1 2 3",
		`/tasks {"service":{"7":true,"shop_web":true},"desired-state":{"running":true}}`: "1 2",
		`/tasks {"service":["missing"]}`:                                                 "",
		`/tasks {"desired-state":["shutdown"]}`:                                          "",
		`/tasks {"name":["shop_web.2","7.south"]}`:                                       "2 3",
		`/tasks {"label":["tier"]}`:                                                      "1 2",
		`/networks {"scope":["swarm"],"name":["end"]}`:                                   "backend",
		`/networks {"scope":["local"]}`:                                                  "",
		`/nodes {"label":["disk=ssd"]}`:                                                  "north",
	} {
		require.Equal(t, expected, listIDs(t, sendTestRequest(NewHandler(directory), http.MethodGet, target)), target)
	}
}

func TestOtherRequestsAreRejected(t *testing.T) {
	directory := Directory(t.TempDir())
	storeView(t, directory, exampleView)
	for request, expected := range map[string]int{
		`GET /tasks {"node":["north"]}`: 400, `GET /tasks {"service":`: 400, `GET /nodes {"service":["7"]}`: 400,
		`GET /containers/json`: 404, `GET /secrets`: 404, `GET /services/7/logs`: 404, `GET /nodes/east`: 404,
		`POST /services/create`: 405, `DELETE /nodes/north`: 405, `HEAD /services`: 405, `HEAD /_ping`: 200,
	} {
		method, target, _ := strings.Cut(request, " ")
		require.Equal(t, expected, sendTestRequest(NewHandler(directory), method, target).Code, request)
	}
}

func TestRequestWaitsForTheFirstViewAndThenGetsTheLastOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := Directory(t.TempDir())
		handler := NewHandler(directory)
		require.Equal(t, http.StatusServiceUnavailable, sendTestRequest(handler, http.MethodGet, "/services").Code)
		time.AfterFunc(time.Second, func() { storeView(t, directory, exampleView) })
		require.Equal(t, "7 8", listIDs(t, sendTestRequest(handler, http.MethodGet, "/services")))
		storeView(t, directory, `services {id: 9}`)
		time.Sleep(time.Hour)
		response := sendTestRequest(handler, http.MethodGet, "/services")
		require.Equal(t, []string{"9", "3600"}, []string{listIDs(t, response), response.Header().Get(AgeHeader)})
		require.NoError(t, directory.StoreView(nil, time.Now()))
		require.Equal(t, "0", sendTestRequest(handler, http.MethodGet, "/services").Header().Get(AgeHeader))
	})
}

func TestDockerClientReadsTheServerProcessAcrossItsRestart(t *testing.T) {
	directory := Directory(t.TempDir())
	storeView(t, directory, exampleView)
	require.NoError(t, directory.EnsureServer())
	require.NoError(t, directory.getProcess().Stop(t.Context()))
	require.NoError(t, directory.EnsureServer())
	defer func() { require.NoError(t, directory.getProcess().Stop(t.Context())) }()
	t.Chdir(string(directory))
	docker := lo.Must(client.New(client.WithHost("unix://" + filepath.Join("mount", api.SwarmAPISocketName))))
	defer docker.Close()

	web := lo.Must(docker.ServiceList(t.Context(), client.ServiceListOptions{})).Items[0]
	require.Equal(t, "10.0.0.7/32", web.Endpoint.VirtualIPs[0].Addr.String())
	require.Equal(t, []swarm.PortConfig{{Protocol: "tcp", TargetPort: 80, PublishedPort: 8080, PublishMode: "ingress"}}, web.Endpoint.Ports)
	require.Equal(t, swarm.UpdateStateUpdating, web.UpdateStatus.State)
	tasks := lo.Must(docker.TaskList(t.Context(), client.TaskListOptions{})).Items
	require.Equal(t, []swarm.TaskState{"running", "starting", "orphaned"}, lo.Map(tasks, func(task swarm.Task, _ int) swarm.TaskState { return task.Status.State }))
	require.Equal(t, "10.1.0.2/32", tasks[0].NetworksAttachments[0].Addresses[0].String())
	require.Equal(t, []swarm.PortConfig{{Protocol: "udp", TargetPort: 53, PublishedPort: 5353, PublishMode: "host"}}, tasks[0].Status.PortStatus.Ports)
	require.Equal(t, swarm.NodeStateDown, lo.Must(docker.NodeInspect(t.Context(), tasks[2].NodeID, client.NodeInspectOptions{})).Node.Status.State)
	require.True(t, lo.Must(docker.NetworkList(t.Context(), client.NetworkListOptions{})).Items[1].Internal)
}

func TestRepeatedServiceIDContinuesTheTemplates(t *testing.T) {
	directory := Directory(t.TempDir())
	storeView(t, directory, `services {id: 7 name: "web" templates {}} services {id: 7 templates {container_labels {key: "revision" value: "2"}}}
		tasks {id: 1 service_id: 7 template_index: 1}`)
	handler := NewHandler(directory)
	require.Equal(t, "7", listIDs(t, sendTestRequest(handler, http.MethodGet, "/services")))
	require.Contains(t, sendTestRequest(handler, http.MethodGet, `/tasks {"service":["web"]}`).Body.String(), `"revision":"2"`)
}
