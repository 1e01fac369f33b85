package gateway

import (
	"net/http"
	"net/url"
	"strconv"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quorate/quorate/internal/wire/apijson"
)

// parameter is a query parameter that sets the field of the same name in a query or an operation.
type parameter struct {
	field       protoreflect.FieldDescriptor
	description string
}

func getField(message proto.Message, name protoreflect.Name) protoreflect.FieldDescriptor {
	return message.ProtoReflect().Descriptor().Fields().ByName(name)
}

func parseQueryString(request *http.Request) (url.Values, error) {
	values, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return nil, newBadRequest("the query string is invalid: %w", err)
	}
	return values, nil
}

// applyParameters sets the fields of target for which request has parameters.
func applyParameters(request *http.Request, parameters []parameter, target proto.Message) error {
	values := request.URL.Query()
	for _, parameter := range parameters {
		name := string(parameter.field.Name())
		if !values.Has(name) {
			continue
		}
		value, err := apijson.ParseScalar(parameter.field, values.Get(name))
		if err != nil {
			return newBadRequest("query parameter %s: %w", name, err)
		}
		target.ProtoReflect().Set(parameter.field, value)
	}
	return nil
}

// parseSwitch returns the boolean query parameter name, or false if request has none.
func parseSwitch(request *http.Request, name string) (bool, error) {
	text := request.URL.Query().Get(name)
	isSet, err := strconv.ParseBool(text)
	if err != nil && text != "" {
		return false, newBadRequest("query parameter %s is %.64q, expected true or false", name, text)
	}
	return isSet, nil
}
