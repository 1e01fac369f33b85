package gateway

import (
	"context"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/wire/apijson"
)

const descriptionPath = "/v1/openapi.json"

var pathParameterPattern = regexp.MustCompile(`\{(\w+)\}`)

var errorDescriptions = map[int]string{
	http.StatusBadRequest:            "The request is malformed, or the cluster rejected it as invalid.",
	http.StatusUnauthorized:          "The token is missing or wrong.",
	http.StatusForbidden:             "Host or Origin is not local, or the cluster denied the gateway's operator or no longer knows its key.",
	http.StatusNotFound:              "The cluster found no such service or worker.",
	http.StatusConflict:              "The cluster rejected the command: a precondition failed, or its deadline passed. Or its changes await approval.",
	http.StatusRequestEntityTooLarge: "The body is too large.",
	http.StatusUnprocessableEntity:   "The cluster rejected the command: it exceeds a quota.",
	http.StatusFailedDependency:      "The deploy of a job has applied, but the job has not completed.",
	http.StatusTooManyRequests:       "Refused because of overload. A command was not sent, and will never apply.",
	http.StatusServiceUnavailable:    "Refused: fewer than three managers are ready. A command was not sent, and will never apply.",
	http.StatusGatewayTimeout:        "The command's outcome is unknown, and it may still apply. Resolve it with getCommand.",
}

// appendDescriptionRoute adds the route that serves the OpenAPI description of routes and of itself.
func appendDescriptionRoute(routes []route, version string) []route {
	var description apijson.Object
	routes = append(routes, route{
		method: http.MethodGet, path: descriptionPath, operationID: "getDescription", summary: "This OpenAPI description",
		describeResponse: func(apijson.Schemas) apijson.Object { return apijson.Object{"type": "object"} },
		handle:           func(context.Context, *http.Request) (any, error) { return description, nil },
	})
	schemas, paths := apijson.Schemas{}, map[string]apijson.Object{}
	for _, route := range routes {
		if paths[route.path] == nil {
			paths[route.path] = apijson.Object{}
		}
		paths[route.path][strings.ToLower(route.method)] = describeOperation(&route, schemas)
	}
	description = apijson.Object{
		"openapi":  "3.1.0",
		"info":     apijson.Object{"title": "Quorate gateway", "version": version},
		"security": []any{apijson.Object{"token": []any{}}},
		"paths":    paths,
		"components": apijson.Object{
			"schemas":         schemas,
			"securitySchemes": apijson.Object{"token": apijson.Object{"type": "http", "scheme": "bearer"}},
		},
	}
	return routes
}

func describeOperation(route *route, schemas apijson.Schemas) apijson.Object {
	parameters := []any{}
	for _, match := range pathParameterPattern.FindAllStringSubmatch(route.path, -1) {
		parameters = append(parameters, apijson.Object{"name": match[1], "in": "path", "required": true, "schema": stringSchema})
	}
	for _, parameter := range route.parameters {
		parameters = append(parameters, apijson.Object{
			"name": parameter.field.Name(), "in": "query", "description": parameter.description, "schema": schemas.DescribeField(parameter.field),
		})
	}
	for _, name := range slices.Sorted(maps.Keys(route.switches)) {
		parameters = append(parameters, apijson.Object{
			"name": name, "in": "query", "description": route.switches[name], "schema": apijson.Object{"type": "boolean"},
		})
	}
	content := apijson.Object{"text/plain": apijson.Object{"schema": stringSchema}}
	if route.describeResponse != nil {
		content = describeContent(route.describeResponse(schemas))
	}
	responses := apijson.Object{"200": apijson.Object{"description": "Success.", "content": content}}
	for status, description := range errorDescriptions {
		responses[strconv.Itoa(status)] = apijson.Object{"description": description, "content": describeContent(describeErrorSchema(schemas))}
	}
	operation := apijson.Object{"operationId": route.operationID, "summary": route.summary, "parameters": parameters, "responses": responses}
	if route.describeBody != nil {
		operation["requestBody"] = apijson.Object{"required": true, "content": describeContent(route.describeBody(schemas))}
	}
	return operation
}

var (
	stringSchema  = apijson.Object{"type": "string"}
	integerSchema = apijson.Object{"type": "integer", "format": "uint64", "minimum": 0}
)

func describeContent(schema apijson.Object) apijson.Object {
	return apijson.Object{"application/json": apijson.Object{"schema": schema}}
}

func describeObject(properties apijson.Object, required ...string) apijson.Object {
	return apijson.Object{"type": "object", "properties": properties, "required": required, "additionalProperties": false}
}

func describeReadResponse(member string, schema apijson.Object) apijson.Object {
	return describeObject(apijson.Object{"height": integerSchema, member: schema, "warning": stringSchema}, "height", member)
}

func describeTargetGroups(apijson.Schemas) apijson.Object {
	return apijson.Object{"type": "array", "items": describeObject(apijson.Object{
		"targets": apijson.Object{"type": "array", "items": stringSchema},
		"labels":  apijson.Object{"type": "object", "additionalProperties": stringSchema},
	}, "targets", "labels")}
}

func describeOutcomeSchema(schemas apijson.Schemas) apijson.Object {
	return addOutcomeSchema(schemas, "Outcome", "outcome", "command_id", "code", "height")
}

// describeErrorSchema includes the members of an outcome, which the error of a command has.
func describeErrorSchema(schemas apijson.Schemas) apijson.Object {
	return addOutcomeSchema(schemas, "Error", "error")
}

func addOutcomeSchema(schemas apijson.Schemas, name string, required ...string) apijson.Object {
	statuses := []client.Status{client.StatusApplied, client.StatusRejected, client.StatusRefused, client.StatusUnknown, client.StatusProposed}
	schemas[name] = describeObject(apijson.Object{
		"outcome":         apijson.Object{"type": "string", "enum": statuses},
		"error":           stringSchema,
		"command_id":      schemas.DescribeField(getField(&api.Result{}, "command_id")),
		"code":            schemas.DescribeField(getField(&api.Result{}, "code")),
		"height":          integerSchema,
		"service_version": integerSchema,
		"warning":         stringSchema,
		"job":             describeJobSchema(),
		"receipt": describeObject(apijson.Object{
			"format": apijson.Object{"const": apijson.ReceiptFormat},
			"proof":  apijson.Object{"type": "string", "contentEncoding": "base64"},
		}, "format", "proof"),
	}, required...)
	return apijson.Object{"$ref": "#/components/schemas/" + name}
}
