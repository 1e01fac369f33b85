// Package gateway offers a verifying client as HTTP and JSON, for programs in any language.
//
// Every response is certified data: the gateway shows no claim of a single manager. It does not authenticate requests
// and acts with its client's key, so it must be served through package localhttp.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/localhttp"
	"github.com/quorate/quorate/internal/wire/apijson"
)

// Config configures New.
type Config struct {
	Client *client.Client
	// Timeout bounds each read, and the wait for each receipt. 0 selects DefaultTimeout.
	Timeout time.Duration
	// ReadOnly omits the routes that send commands.
	ReadOnly bool
	// Version is the release, for the OpenAPI description.
	Version string
}

type gateway struct {
	Config
	readSlots, watchSlots chan struct{}
	unknown               unknownCommands
}

// route is one operation of the interface. The OpenAPI description is generated from the routes.
type route struct {
	method, path         string
	operationID, summary string
	// parameters are the accepted query parameters.
	parameters []parameter
	// switches maps the names of further, boolean query parameters to their descriptions.
	switches map[string]string
	// describeBody, if the route takes a body, and describeResponse return JSON Schemas. A route that responds with
	// plain text has no describeResponse.
	describeBody, describeResponse func(apijson.Schemas) apijson.Object
	// handle returns the document of a successful response or, for plain text, an http.Handler that writes it.
	handle func(ctx context.Context, request *http.Request) (any, error)
}

// New returns the handler of all paths under /v1/.
func New(config Config) http.Handler {
	config.Timeout = cmp.Or(config.Timeout, DefaultTimeout)
	g := &gateway{Config: config, readSlots: make(chan struct{}, maxConcurrentReads), watchSlots: make(chan struct{}, maxConcurrentWatches)}
	routes := append(g.listReadRoutes(), g.listTombstoneReadRoutes()...)
	if !config.ReadOnly {
		routes = slices.Concat(routes, g.listCommandRoutes(), g.listRolloutRoutes(), g.listVolumeCommandRoutes(), g.listRestoreRoutes(), g.listOrchestrationRoutes(),
			g.listJobRoutes())
	}
	routes = appendDescriptionRoute(routes, config.Version)

	mux, methods := http.NewServeMux(), map[string][]string{}
	for _, route := range routes {
		methods[route.path] = append(methods[route.path], route.method)
		mux.HandleFunc(route.method+" "+route.path, func(writer http.ResponseWriter, request *http.Request) {
			g.serveRoute(&route, writer, request)
		})
	}
	// The mux would respond to these in plain text.
	for path, allowed := range methods {
		mux.HandleFunc(path, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Allow", strings.Join(allowed, ", "))
			localhttp.WriteError(writer, http.StatusMethodNotAllowed, fmt.Errorf("the method is %.16q, expected one of %v", request.Method, allowed))
		})
	}
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		localhttp.WriteError(writer, http.StatusNotFound, fmt.Errorf("no route has the path %.64q: see %s", request.URL.Path, descriptionPath))
	})
	return mux
}

func (g *gateway) serveRoute(route *route, writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), g.Timeout)
	defer cancel()
	request.Body = http.MaxBytesReader(writer, request.Body, maxBodyBytes)
	var document any
	err := checkParameterNames(route, request)
	if err == nil {
		document, err = route.handle(ctx, request)
	}
	if err != nil {
		localhttp.WriteJSON(writer, getHTTPStatus(err), describeError(err))
		return
	}
	if handler, isText := document.(http.Handler); isText {
		handler.ServeHTTP(writer, request)
		return
	}
	localhttp.WriteJSON(writer, http.StatusOK, document)
}

// errBadRequest matches the error of a request that was not sent to the cluster.
var errBadRequest = errors.New("bad request")

func newBadRequest(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", errBadRequest, fmt.Errorf(format, arguments...))
}

var statusesByCode = map[api.ResultCode]int{
	api.ResultCode_RESULT_CODE_INVALID:           http.StatusBadRequest,
	api.ResultCode_RESULT_CODE_PERMISSION_DENIED: http.StatusForbidden,
	api.ResultCode_RESULT_CODE_NOT_FOUND:         http.StatusNotFound,
	api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED:    http.StatusUnprocessableEntity,
}

func getHTTPStatus(err error) int {
	_, isBodyTooLarge := errors.AsType[*http.MaxBytesError](err)
	rejection, isRejected := errors.AsType[*client.RejectedError](err)
	_, isOfJob := errors.AsType[*jobError](err)
	_, isProposed := errors.AsType[*client.ProposedError](err)
	switch {
	case isProposed:
		return http.StatusConflict
	case isOfJob:
		return http.StatusFailedDependency
	case isBodyTooLarge, errors.Is(err, client.ErrTooLarge):
		return http.StatusRequestEntityTooLarge
	case errors.Is(err, errBadRequest):
		return http.StatusBadRequest
	case isRejected:
		return cmp.Or(statusesByCode[rejection.Code], http.StatusConflict)
	case errors.Is(err, client.ErrUnknown):
		// Not 202: a caller that only checks for success must not take an unknown outcome for an applied one.
		return http.StatusGatewayTimeout
	case errors.Is(err, client.ErrUnknownKey):
		return http.StatusForbidden
	case errors.Is(err, client.ErrOverloaded):
		return http.StatusTooManyRequests
	case errors.Is(err, client.ErrRefused):
		return http.StatusServiceUnavailable
	default:
		return http.StatusInternalServerError
	}
}

func describeError(err error) apijson.Object {
	if failure, isCommand := errors.AsType[*commandError](err); isCommand {
		return describeOutcome(failure.outcome)
	}
	if failure, isOfJob := errors.AsType[*jobError](err); isOfJob {
		return failure.document
	}
	document := apijson.Object{"error": err.Error()}
	if rejection, isRejected := errors.AsType[*client.RejectedError](err); isRejected {
		document["code"] = apijson.FormatEnum(rejection.Code)
	}
	return document
}

// nonzeroParameters are the filters and preconditions for which the cluster would take 0 to mean none.
var nonzeroParameters = []string{"expected_version", "expected_revision", "expected_service_id", "task_id", "slot", "before_event", "until_ms"}

// checkParameterNames refuses a misspelled, empty or repeated query parameter, which would otherwise drop a filter or a
// precondition silently.
func checkParameterNames(route *route, request *http.Request) error {
	values, err := parseQueryString(request)
	for name, given := range values {
		hasName := func(accepted parameter) bool { return string(accepted.field.Name()) == name }
		if !slices.ContainsFunc(route.parameters, hasName) && route.switches[name] == "" {
			return newBadRequest("%s %s has no query parameter %.64q", route.method, route.path, name)
		}
		if given[0] == "" || slices.Contains(nonzeroParameters, name) && strings.Trim(given[0], "+-0") == "" {
			return newBadRequest("the query parameter %q is %.64q, which names nothing: give a value, or omit it", name, given[0])
		}
		if len(given) > 1 {
			return newBadRequest("the query parameter %q occurs %d times", name, len(given))
		}
	}
	return err
}
