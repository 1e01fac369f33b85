package gateway

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/wire/apijson"
)

const servicePath = "/v1/services/{name}"

var deployParameters = []parameter{
	{getField(&api.DeployService{}, "mode"), "Whether the service must not exist (create) or must exist (update)."},
	{getField(&api.DeployService{}, "expected_version"), "Reject the command unless the service has this version."},
	{getField(&api.DeployService{}, "expected_revision"), "The same for the revision, which scaling does not change."},
	{getField(&api.DeployService{}, "expected_service_id"), "The same for the ID, which tells a service from an earlier one of its name."},
}

func (g *gateway) listCommandRoutes() []route {
	return []route{
		{
			method: http.MethodPut, path: servicePath, operationID: "deployService", summary: "Create a service or replace its spec",
			parameters:       deployParameters,
			switches:         map[string]string{detachParameter: "Respond at the receipt, without waiting for the end of a job."},
			describeBody:     func(schemas apijson.Schemas) apijson.Object { return describeMessage(schemas, &api.ServiceSpec{}) },
			describeResponse: describeOutcomeSchema, handle: g.deployService,
		},
		{
			method: http.MethodPost, path: servicePath + "/scale", operationID: "scaleService", summary: "Set a service's replica count",
			describeBody: func(schemas apijson.Schemas) apijson.Object {
				return describeObject(apijson.Object{"replicas": schemas.DescribeField(replicasField)}, "replicas")
			},
			describeResponse: describeOutcomeSchema, handle: g.newCommandHandler(parseScale),
		},
		{
			method: http.MethodDelete, path: servicePath, operationID: "removeService", summary: "Remove a service and stop its tasks",
			switches:         map[string]string{purgeParameter: "Make the removal final, or an earlier one. Otherwise it can be undone for 24 hours."},
			describeResponse: describeOutcomeSchema, handle: g.removeService,
		},
		{
			method: http.MethodPost, path: "/v1/operators/{name}/suspend", operationID: "suspendOperator",
			summary:          "Take all rights from the key of an operator who is no administrator",
			describeResponse: describeOutcomeSchema, handle: g.suspendOperator,
		},
		{
			method: http.MethodGet, path: "/v1/commands/{id}", operationID: "getCommand", summary: "Resolve a command whose outcome was unknown",
			describeResponse: describeOutcomeSchema, handle: g.getCommand,
		},
	}
}

func parseDeploy(request *http.Request, body []byte) (*api.Operation, error) {
	deploy, name := &api.DeployService{Spec: &api.ServiceSpec{}}, request.PathValue("name")
	if err := apijson.Decode(body, deploy.Spec); err != nil {
		return nil, newBadRequest("%w", err)
	}
	if deploy.Spec.Name != "" && deploy.Spec.Name != name {
		return nil, newBadRequest("the body names service %.64q, and the path %.64q", deploy.Spec.Name, name)
	}
	deploy.Spec.Name = name
	return &api.Operation{Kind: &api.Operation_DeployService{DeployService: deploy}}, applyParameters(request, deployParameters, deploy)
}

var replicasField = getField(&api.ScaleService{}, "replicas")

// parseScale requires the member replicas. Its default, 0, would stop the service.
func parseScale(request *http.Request, body []byte) (*api.Operation, error) {
	document, err := apijson.Parse(body)
	if err != nil {
		return nil, newBadRequest("%w", err)
	}
	members, _ := document.(apijson.Object)
	number, isNumber := members["replicas"].(json.Number)
	if !isNumber || len(members) != 1 {
		return nil, newBadRequest(`the body must be {"replicas": COUNT}`)
	}
	replicas, err := apijson.ParseScalar(replicasField, number.String())
	if err != nil {
		return nil, newBadRequest("replicas: %w", err)
	}
	scale := &api.ScaleService{Name: request.PathValue("name"), Replicas: uint32(replicas.Uint())}
	return &api.Operation{Kind: &api.Operation_ScaleService{ScaleService: scale}}, nil
}

// suspendOperator spares administrators, so that access to a gateway cannot lock them out.
func (g *gateway) suspendOperator(ctx context.Context, request *http.Request) (any, error) {
	name := request.PathValue("name")
	operation, err := parseOperation(request, func(_ *http.Request, body []byte) (*api.Operation, error) {
		return &api.Operation{Kind: &api.Operation_SuspendOperator{SuspendOperator: &api.SuspendOperator{Name: name}}}, checkEmptyBody(body)
	})
	if err != nil {
		return nil, err
	}
	cluster, err := g.Client.GetCluster(ctx)
	if err != nil {
		return nil, newUnsentCommandError(err)
	}
	for {
		result, _, err := g.Client.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_OPERATORS})
		if err != nil {
			return nil, newUnsentCommandError(err)
		}
		var operator *api.Operator
		if index := slices.IndexFunc(result.Operators, func(other *api.Operator) bool { return other.Name == name }); index >= 0 {
			operator = result.Operators[index]
		}
		if operator.GetRole() == api.Role_ROLE_ADMIN {
			return nil, newBadRequest("operator %q is an administrator: use `quorate operator suspend`", name)
		}
		preconditions := &api.Preconditions{}
		preconditions.ExpectOperator(name, operator)
		if outcome := g.executeOperation(ctx, preconditions.RestrictToCluster(cluster), operation); !client.IsPreconditionFailure(outcome.Err) {
			return reportOutcome(outcome)
		}
	}
}

// checkEmptyBody refuses the body of a route that takes none, whose caller may mean it as a precondition. It admits {}.
func checkEmptyBody(body []byte) error {
	if text := strings.Join(strings.Fields(string(body)), ""); text != "" && text != "{}" {
		return newBadRequest("the request has a body of %d bytes, and this route takes none", len(body))
	}
	return nil
}

// operationParser returns the operation of a request with a body.
type operationParser func(*http.Request, []byte) (*api.Operation, error)

func (g *gateway) newCommandHandler(parse operationParser) func(context.Context, *http.Request) (any, error) {
	return func(ctx context.Context, request *http.Request) (any, error) {
		operation, err := parseOperation(request, parse)
		if err != nil {
			return nil, err
		}
		return reportOutcome(g.executeOperation(ctx, nil, operation))
	}
}

func parseOperation(request *http.Request, parse operationParser) (*api.Operation, error) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, newBadRequest("read the body, of at most %d bytes: %w", maxBodyBytes, err)
	}
	// The JSON decoder would silently replace such text by U+FFFD.
	if !utf8.Valid(body) {
		return nil, newBadRequest("the body is not valid UTF-8")
	}
	for _, match := range escapePattern.FindAllSubmatch(body, -1) {
		if match[1] != nil {
			return nil, newBadRequest("the body has the unpaired surrogate %s", match[0])
		}
	}
	return parse(request, body)
}

// escapePattern matches an escaped backslash, an escaped surrogate pair or, in its group, a single escaped surrogate.
var escapePattern = regexp.MustCompile(`(?i)\\(?:\\|ud[89ab]..\\ud[c-f]..|(ud[89a-f]..))`)

func (g *gateway) executeOperation(ctx context.Context, preconditions *api.Preconditions, operations ...*api.Operation) client.Outcome {
	pending := g.Client.SubmitIf(preconditions, operations...)
	outcome := pending.Wait(ctx)
	if outcome.Status == client.StatusUnknown {
		g.unknown.add(outcome.CommandID, pending)
	}
	return outcome
}

// getCommand responds as the request that sent the command would have, had it waited.
func (g *gateway) getCommand(ctx context.Context, request *http.Request) (any, error) {
	var id certificate.Hash
	if err := id.UnmarshalText([]byte(request.PathValue("id"))); err != nil {
		return nil, newBadRequest("the command ID is not %d hexadecimal digits", 2*len(id))
	}
	if pending := g.unknown.find(id); pending != nil {
		return reportOutcome(pending.Wait(ctx))
	}
	return reportOutcome(g.Client.LookUpOutcome(ctx, id))
}

// commandError is the outcome of a command that was not applied.
type commandError struct{ outcome client.Outcome }

func (e *commandError) Error() string { return e.outcome.Err.Error() }

func (e *commandError) Unwrap() error { return e.outcome.Err }

// newUnsentCommandError returns the outcome of a command that was not sent, because a read that prepares it has failed with err.
func newUnsentCommandError(err error) error {
	if client.GetResultCode(err) != api.ResultCode_RESULT_CODE_UNSPECIFIED {
		return &commandError{client.Outcome{Status: client.StatusRejected, Err: err}}
	}
	return &commandError{client.Outcome{Status: client.StatusRefused, Err: err}}
}

func reportOutcome(outcome client.Outcome) (any, error) {
	if outcome.Err != nil {
		return nil, &commandError{outcome}
	}
	return describeOutcome(outcome), nil
}

func describeOutcome(outcome client.Outcome) apijson.Object {
	document := apijson.Object{"outcome": outcome.Status}
	if outcome.Err != nil {
		document["error"] = outcome.Err.Error()
	}
	if outcome.Status == client.StatusRejected && outcome.Result == nil {
		document["code"] = apijson.FormatEnum(client.GetResultCode(outcome.Err))
	}
	if !outcome.CommandID.IsZero() {
		document["command_id"] = outcome.CommandID
	}
	if result := outcome.Result; result != nil {
		document["code"], document["height"] = apijson.FormatEnum(result.Code), result.Height
		if len(result.ServiceVersions) == 1 {
			document["service_version"] = result.ServiceVersions[0]
		}
	}
	if outcome.Receipt != nil {
		document["receipt"] = apijson.Proof{Format: apijson.ReceiptFormat, Proof: api.Encode(outcome.Receipt)}
	}
	return document
}

// unknownCommands holds the newest commands that were reported as unknown. The client goes on to resolve and
// acknowledge them, after which the cluster discards their results: only these entries can still give the outcome.
type unknownCommands struct {
	mutex   sync.Mutex
	entries map[certificate.Hash]*client.Pending
	order   []certificate.Hash
}

func (u *unknownCommands) add(id certificate.Hash, pending *client.Pending) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.entries == nil {
		u.entries = map[certificate.Hash]*client.Pending{}
	}
	if len(u.order) == maxUnknownCommands {
		delete(u.entries, u.order[0])
		u.order = u.order[1:]
	}
	u.entries[id], u.order = pending, append(u.order, id)
}

func (u *unknownCommands) find(id certificate.Hash) *client.Pending {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.entries[id]
}
