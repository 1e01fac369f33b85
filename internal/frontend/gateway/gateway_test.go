package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/localhttp"
	"github.com/quorate/quorate/internal/verify/prerequisite"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/apijson"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
)

const webSpec = `{"replicas": 2, "task": {"image": "nginx", "ports": [{"target": 80}, {"target": 53, "protocol": "udp"}]}}`

// caller sends requests to a gateway, and checks each response against the OpenAPI description that it serves.
type caller struct {
	t           *testing.T
	handler     http.Handler
	description apijson.Object
	compiler    *jsonschema.Compiler
	// succeeded holds the patterns of the routes that have responded with status 200.
	succeeded map[string]bool
}

func newCaller(t *testing.T, config Config) *caller {
	c := &caller{t: t, handler: New(config), compiler: jsonschema.NewCompiler(), succeeded: map[string]bool{}}
	c.description = c.send(http.MethodGet, descriptionPath, "", http.StatusOK).(apijson.Object)
	require.NoError(t, c.compiler.AddResource("urn:openapi", c.description))
	return c
}

func (c *caller) send(method, target, body string, expectedStatus int) any {
	c.t.Helper()
	request, response := httptest.NewRequest(method, target, strings.NewReader(body)), httptest.NewRecorder()
	c.handler.ServeHTTP(response, request)
	document, err := apijson.Parse(response.Body.Bytes())
	if err != nil || response.Code != expectedStatus {
		c.t.Fatalf("%s %s gives status %d and %.500s, expected status %d", method, target, response.Code, response.Body, expectedStatus)
	}
	c.succeeded[request.Pattern] = c.succeeded[request.Pattern] || response.Code == http.StatusOK
	if _, path, isRoute := strings.Cut(request.Pattern, " "); isRoute && c.description != nil {
		operation := "urn:openapi#/paths/" + url.PathEscape(strings.ReplaceAll(path, "/", "~1")) + "/" + strings.ToLower(method)
		c.validate(operation+"/responses/"+strconv.Itoa(response.Code), document)
		if sent, err := apijson.Parse([]byte(body)); err == nil && response.Code == http.StatusOK {
			c.validate(operation+"/requestBody", sent)
		}
	}
	return document
}

func (c *caller) validate(location string, document any) {
	c.t.Helper()
	schema, err := c.compiler.Compile(location + "/content/application~1json/schema")
	if err == nil {
		err = schema.Validate(document)
	}
	if err != nil {
		c.t.Errorf("%s: %v", location, err)
	}
}

// getMember returns the text of the value at path in document.
func getMember(document any, path ...any) string {
	for _, step := range path {
		if index, isIndex := step.(int); isIndex {
			document = document.([]any)[index]
		} else {
			document = document.(apijson.Object)[step.(string)]
		}
	}
	return fmt.Sprint(document)
}

func expectMember(t *testing.T, expected string, document any, path ...any) {
	t.Helper()
	if actual := getMember(document, path...); actual != expected {
		t.Errorf("%v is %s, expected %s, in %v", path, actual, expected, document)
	}
}

// verifyReceipt returns the result that the receipt in an outcome document proves.
func verifyReceipt(t *testing.T, trust *certificate.Trust, document any) *api.Result {
	t.Helper()
	var outcome struct{ Receipt apijson.Proof }
	encoded, _ := json.Marshal(document)
	receipt := &api.Receipt{}
	if json.Unmarshal(encoded, &outcome) != nil || receipt.UnmarshalVT(outcome.Receipt.Proof) != nil {
		t.Fatalf("%s holds no receipt", encoded)
	}
	result, err := trust.Current().VerifyReceipt(receipt)
	require.NoError(t, err)
	expectMember(t, certificate.Hash(result.CommandId).String(), document, "command_id")
	return result
}

func TestEveryDescribedRouteWorksAndMatchesItsSchema(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Workers: 2})
	c := newCaller(t, Config{Client: cluster.Client, Timeout: testcluster.Timeout})
	expectMember(t, "[]", c.send("GET", "/v1/prometheus/targets", "", 200))

	deployed := c.send("PUT", "/v1/services/web?mode=create", webSpec, 200)
	verifyReceipt(t, cluster.Trust, deployed)
	scaled := c.send("POST", "/v1/services/web/scale", `{"replicas": 3}`, 200)
	expectMember(t, "3", c.send("GET", "/v1/services/web", "", 200), "service", "spec", "replicas")
	expectMember(t, "applied", c.send("GET", "/v1/commands/"+getMember(scaled, "command_id"), "", 200), "outcome")
	cluster.WaitForService("web", 3)

	expectMember(t, "3", c.send("GET", "/v1/cluster", "", 200), "cluster", "fleet", "running_tasks")
	expectMember(t, "web", c.send("GET", "/v1/services", "", 200), "services", 0, "spec", "name")
	expectMember(t, "[]", c.send("GET", "/v1/services?stack=other", "", 200), "services")
	expectMember(t, `stack "other" does not exist`, c.send("GET", "/v1/endpoints?stack=other", "", 200), "warning")
	expectMember(t, "running", c.send("GET", "/v1/tasks?service=web&limit=1", "", 200), "tasks", 0, "state")
	expectMember(t, "worker2", c.send("GET", "/v1/workers?worker=worker2", "", 200), "workers", 0, "spec", "name")
	expectMember(t, "service.scale", c.send("GET", "/v1/events?command_id="+getMember(scaled, "command_id"), "", 200), "events", 0, "action")
	changed := c.send("GET", "/v1/events?service=web&change=replicas=3&stream=commands&since_ms=1&from_oldest=true", "", 200)
	expectMember(t, "service.scale", changed, "events", 0, "action")
	expectMember(t, "3", changed, "events", 0, "changes", 0, "new_value")
	expectMember(t, "[]", c.send("GET", "/v1/events?signer=absent", "", 200), "events")
	expectMember(t, "commands", c.send("GET", "/v1/event_history", "", 200), "event_history", "streams", 1, "stream")
	expectMember(t, "127.0.0.1", c.send("GET", "/v1/endpoints", "", 200), "endpoints", 2, "address")
	targets := c.send("GET", "/v1/prometheus/targets?service=web", "", 200)
	if expectMember(t, "[127.0.0.1:80]", targets, 0, "targets"); len(targets.([]any)) != 3 {
		t.Errorf("the targets are %v, expected one for each task", targets)
	}

	scrape := httptest.NewRecorder()
	c.handler.ServeHTTP(scrape, httptest.NewRequest(http.MethodGet, "/v1/prometheus/metrics", nil))
	for name, value := range map[string]int{"desired": 3, "ready": 3, "completed": 0} {
		if sample := fmt.Sprintf("\nquorate_service_%s_replicas{service=\"web\",stack=\"\"} %d\n", name, value); !strings.Contains(scrape.Body.String(), sample) {
			t.Errorf("the metrics lack %q:\n%s", sample, scrape.Body)
		}
	}
	c.succeeded["GET /v1/prometheus/metrics"] = scrape.Code == http.StatusOK

	// A spec that was read can be written back, under a precondition.
	service := c.send("GET", "/v1/services/web", "", 200).(apijson.Object)["service"].(apijson.Object)
	spec, _ := json.Marshal(service["spec"])
	conflict := c.send("PUT", "/v1/services/web?expected_version="+getMember(deployed, "service_version"), string(spec), 409)
	if code := verifyReceipt(t, cluster.Trust, conflict).Code; code != api.ResultCode_RESULT_CODE_CONFLICT {
		t.Errorf("the receipt of the conflict has code %s", code)
	}
	c.send("PUT", "/v1/services/web?expected_version="+getMember(service, "version"), string(spec), 200)
	c.send("DELETE", "/v1/services/web", "", 200)
	past := c.send("GET", "/v1/task-history?service=web&slot=2", "", 200)
	expectMember(t, "service_removed", c.send("GET", "/v1/task-history?task_id="+getMember(past, "tasks", 0, "id"), "", 200), "tasks", 0, "end", "reason")
	c.send("GET", "/v1/task-history?task_id=0", "", 400)
	expectMember(t, "not_found", c.send("GET", "/v1/services/web", "", 404), "code")
	expectMember(t, "rejected", c.send("POST", "/v1/services/web/scale", `{"replicas": 1}`, 404), "outcome")
	expectMember(t, "unknown", c.send("GET", "/v1/commands/"+strings.Repeat("0a", 32), "", 504), "outcome")

	expectMember(t, "[]", c.send("GET", "/v1/proposals", "", 200), "proposals")
	expectMember(t, "[]", c.send("GET", "/v1/network-shares", "", 200), "network_shares")
	key := certificate.GenerateKey()
	cluster.Apply(&api.Operation{Kind: &api.Operation_AddOperator{AddOperator: &api.Operator{
		Name: "scaler", Key: new(key.Public())[:], Role: api.Role_ROLE_SCALER, Bounds: &api.OperatorBounds{MinReplicas: 2, ReplicaQuota: 5},
	}}})
	c.send("PUT", "/v1/services/web", webSpec, 200)
	scaler := newCaller(t, Config{Client: cluster.Dial(client.Config{Key: key, Trust: cluster.Trust})})
	expectMember(t, "permission_denied", scaler.send("POST", "/v1/services/web/scale", `{"replicas": 1}`, 403), "code")
	expectMember(t, "quota_exceeded", scaler.send("POST", "/v1/services/web/scale", `{"replicas": 6}`, 422), "code")
	scaler.send("POST", "/v1/operators/scaler/suspend", "", 403)
	c.send("POST", "/v1/operators/admin/suspend", "", 400)
	c.send("POST", "/v1/operators/scaler/suspend", "", 200)
	expectMember(t, "true", c.send("GET", "/v1/operators", "", 200), "operators", 1, "suspended")
	scaler.send("GET", "/v1/services", "", 403)

	callRolloutRoutes(t, cluster, c)
	callTombstoneRoutes(t, cluster, c)
	callJobRoutes(t, cluster, c)
	callVolumeRoutes(t, cluster, c)
	callOrchestrationRoutes(t, c)

	for path, operations := range c.description["paths"].(apijson.Object) {
		for method := range operations.(apijson.Object) {
			if pattern := strings.ToUpper(method) + " " + path; !c.succeeded[pattern] {
				t.Errorf("%s is described, but has not succeeded", pattern)
			}
		}
	}
}

// The gateway has no client here, so a request that reached it would panic.
func TestMalformedRequestsNeverReachTheCluster(t *testing.T) {
	c := newCaller(t, Config{})
	for _, body := range []string{``, `{}`, `null`, `{"replicas": null}`, `{"replica": 1}`, `{"replicas": "1"}`, `{"replicas": -1}`, `{"replicas": 1, "name": "db"}`} {
		c.send("POST", "/v1/services/web/scale", body, 400)
	}
	c.send("PUT", "/v1/services/web", `{"name": "db"}`, 400)
	c.send("PUT", "/v1/services/web", `{"image": "nginx"}`, 400)
	c.send("PUT", "/v1/services/web", strings.Repeat(" ", maxBodyBytes+1), 413)
	for _, query := range []string{"version=1", "expected_version=x", "expected_version=", "expected_version=0", "mode=create&mode=update", "expected_version=1;", "mode=%zz"} {
		c.send("PUT", "/v1/services/web?"+query, webSpec, 400)
	}
	c.send("GET", "/v1/tasks?limit=-1", "", 400)
	c.send("GET", "/v1/endpoints?service=", "", 400)
	c.send("GET", "/v1/commands/abc", "", 400)
	c.send("GET", "/v1/secrets", "", 404)
	c.send("GET", "/v1/services/web/scale", "", 405)

	readOnly := newCaller(t, Config{ReadOnly: true})
	readOnly.send("PUT", "/v1/services/web", webSpec, 405)
	readOnly.send("POST", "/v1/services/web/scale", `{"replicas": 0}`, 404)
}

// receiptDropper is a client's network that loses receipts while dropping is set.
type receiptDropper struct {
	transport.Network
	dropping atomic.Bool
}

type droppingStream struct {
	transport.Stream
	network *receiptDropper
}

type droppingDecoder struct {
	api.Message
	network *receiptDropper
}

func (n *receiptDropper) Dial(ctx context.Context, address string, channel transport.Channel, key *certificate.PrivateKey) (transport.Stream, error) {
	stream, err := n.Network.Dial(ctx, address, channel, key)
	return droppingStream{stream, n}, err
}

func (s droppingStream) Receive(message api.Message) error {
	return s.Stream.Receive(droppingDecoder{message, s.network})
}

func (d droppingDecoder) UnmarshalVT(encoded []byte) error {
	if response := new(api.ClientResponse); d.network.dropping.Load() && response.UnmarshalVT(encoded) == nil && response.Receipts != nil {
		return nil
	}
	return d.Message.UnmarshalVT(encoded)
}

func TestUnknownOutcomeResolvesAfterItsResultIsDiscarded(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	network := &receiptDropper{Network: transport.NewNetwork(nil)}
	connected := cluster.Dial(cluster.AdminConfig, link.WithNetwork[client.Option](network))
	c := newCaller(t, Config{Client: connected, Timeout: 2 * time.Second})
	network.dropping.Store(true)
	id := getMember(c.send("PUT", "/v1/services/web", webSpec, 504), "command_id")
	network.dropping.Store(false)
	// The third command acknowledges the first, whose result the cluster then discards.
	for range 3 {
		cluster.WaitUntil(func(ctx context.Context) error { return connected.ScaleService(ctx, "web", 0).Err })
		c.send("GET", "/v1/commands/"+id, "", 200)
	}
	newCaller(t, Config{Client: cluster.Client}).send("GET", "/v1/commands/"+id, "", 504)
	verifyReceipt(t, cluster.Trust, c.send("GET", "/v1/commands/"+id, "", 200))

	cluster.Managers[0].Stop()
	cluster.Managers[1].Stop()
	c.send("GET", "/v1/services", "", 503)
	expectMember(t, "refused", c.send("DELETE", "/v1/services/web", "", 503), "outcome")
}

func TestPythonAutoscalerDrivesAService(t *testing.T) {
	prerequisite.RequireProgram(t, "python3")
	cluster := testcluster.Start(t, testcluster.Options{Workers: 2})
	newCaller(t, Config{Client: cluster.Client}).send("PUT", "/v1/services/web", webSpec, 200)
	key := certificate.GenerateKey()
	publicKey := key.Public()
	cluster.Apply(&api.Operation{Kind: &api.Operation_AddOperator{AddOperator: &api.Operator{Name: "autoscaler", Key: publicKey[:], Role: api.Role_ROLE_SCALER}}})
	handler := New(Config{Client: cluster.Dial(client.Config{Key: key, Trust: cluster.Trust})})
	(&caller{t: t, handler: handler, succeeded: map[string]bool{}}).send("DELETE", "/v1/services/web", "", 403)

	tokenPath, loadPath := filepath.Join(t.TempDir(), "token"), filepath.Join(t.TempDir(), "load")
	token, err := localhttp.LoadOrCreateToken(tokenPath)
	require.NoError(t, err)
	server := httptest.NewServer(localhttp.RequireLocalOrigin(localhttp.RequireToken(token, handler)))
	defer server.Close()
	runAutoscaler := func(load string, stderr io.Writer) ([]byte, error) {
		require.NoError(t, os.WriteFile(loadPath, []byte(load), 0o600))
		command := exec.CommandContext(t.Context(), "python3", "-I", "-S", "../../../examples/autoscaler.py", "web", "--once",
			"--url", server.URL, "--token-file", tokenPath, "--load-file", loadPath, "--max-replicas", "8")
		command.Stderr = stderr
		return command.Output()
	}
	for _, step := range []struct {
		load     string
		replicas uint32
	}{{"450\n", 5}, {"1e9", 8}, {"0", 1}} {
		output, err := runAutoscaler(step.load, t.Output())
		require.NoError(t, err)
		decision, _ := apijson.Parse(output)
		verifyReceipt(t, cluster.Trust, decision)
		cluster.WaitForService("web", step.replicas)
	}
	if output, err := runAutoscaler("20", t.Output()); err != nil || len(output) != 0 {
		t.Errorf("a load that needs no change gives %q and error %v", output, err)
	}
	var stderr bytes.Buffer
	if _, err := runAutoscaler("nan", &stderr); err == nil || !strings.Contains(stderr.String(), "finite") {
		t.Errorf("an invalid load gives %q and error %v", &stderr, err)
	}
}

func TestUnknownKeyIsForbiddenOnlyOnTheWordOfReadyManagers(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	for _, manager := range cluster.Managers {
		manager.WaitUntilReady()
	}
	dialUnknownKey := func() *client.Client {
		config := client.Config{Name: "unknown", Key: certificate.GenerateKey(), Trust: cluster.Trust}
		dialed, err := client.Dial(t.Context(), config, client.WithReadyTimeout(2*time.Second))
		require.NoError(t, err)
		t.Cleanup(func() { _ = dialed.Close() })
		return dialed
	}
	c := newCaller(t, Config{Client: dialUnknownKey(), Timeout: testcluster.Timeout})
	c.send("GET", "/v1/services", "", 403)
	expectMember(t, "refused", c.send("DELETE", "/v1/services/web", "", 403), "outcome")
	expectMember(t, "refused", c.send("DELETE", "/v1/services/web?purge=true", "", 403), "outcome")
	expectMember(t, "refused", c.send("POST", "/v1/services/web/restore", "", 403), "outcome")
	expectMember(t, "refused", c.send("POST", "/v1/operators/ci/suspend", "", 403), "outcome")

	// A manager that restarts alone cannot know which keys were added meanwhile.
	for _, manager := range cluster.Managers {
		manager.Stop()
	}
	cluster.Managers[0].Start()
	message := getMember(newCaller(t, Config{Client: dialUnknownKey()}).send("GET", "/v1/services", "", 503), "error")
	if !strings.Contains(message, "manager is not ready") || strings.Contains(message, "operator") {
		t.Errorf("the error is %q, expected only that the manager is not ready", message)
	}
}
