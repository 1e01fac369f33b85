package dashboard

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/apijson"
)

// field is one value of a spec, under a path such as task.ports[0].target.
type field struct {
	Path  string `json:"path"`
	Value string `json:"value"`
}

// flattenMessage returns the fields of message that are set, in the order of the schema.
func flattenMessage(message proto.Message) []field {
	return appendFields([]field{}, "", message.ProtoReflect())
}

func appendFields(fields []field, prefix string, message protoreflect.Message) []field {
	descriptors := message.Descriptor().Fields()
	for index := range descriptors.Len() {
		descriptor := descriptors.Get(index)
		switch path, value := prefix+string(descriptor.Name()), message.Get(descriptor); {
		case !message.Has(descriptor):
		case descriptor.Name() == "calendar":
			// The expression and the time zone of a schedule say the same in a readable form.
		case descriptor.IsList():
			fields = appendList(fields, path, descriptor, value.List())
		case descriptor.Message() != nil && descriptor.ContainingOneof() != nil && proto.Size(value.Message().Interface()) == 0:
			// The choice of a kind is a value, even if the kind has no fields.
			fields = append(fields, field{path, "{}"})
		case descriptor.Message() != nil:
			fields = appendFields(fields, path+".", value.Message())
		default:
			fields = append(fields, field{path, formatScalar(descriptor, value)})
		}
	}
	return fields
}

// appendList names labels and environment variables by key, so that an insertion is one change.
func appendList(fields []field, path string, descriptor protoreflect.FieldDescriptor, list protoreflect.List) []field {
	var words []string
	for index := range list.Len() {
		switch item := list.Get(index); {
		case descriptor.Name() == "env":
			key, value, _ := strings.Cut(item.String(), "=")
			fields = append(fields, field{path + "." + key, quoteIfEmpty(value)})
		case descriptor.Message() == nil:
			word := formatScalar(descriptor, item)
			if strings.ContainsAny(item.String(), ` "`) {
				word = strconv.Quote(word)
			}
			words = append(words, word)
		default:
			if label, isLabel := item.Message().Interface().(*api.Label); isLabel {
				fields = append(fields, field{path + "." + label.Key, quoteIfEmpty(label.Value)})
			} else {
				fields = appendFields(fields, fmt.Sprintf("%s[%d].", path, index), item.Message())
			}
		}
	}
	if words != nil {
		fields = append(fields, field{path, strings.Join(words, " ")})
	}
	return fields
}

func quoteIfEmpty(text string) string {
	if text == "" {
		return `""`
	}
	return text
}

func formatScalar(descriptor protoreflect.FieldDescriptor, value protoreflect.Value) string {
	switch {
	case descriptor.Enum() != nil:
		return apijson.FormatEnumNumber(descriptor.Enum(), value.Enum())
	case descriptor.Kind() != protoreflect.BytesKind:
		return quoteIfEmpty(value.String())
	case descriptor.Name() == "key":
		return base64.RawURLEncoding.EncodeToString(value.Bytes())
	case descriptor.Name() == "digest":
		return fmt.Sprintf("%x", value.Bytes())
	default:
		return fmt.Sprintf("%d bytes, SHA-256 %.8x…", len(value.Bytes()), sha256.Sum256(value.Bytes()))
	}
}

// compareFields returns the changed and added fields, and then the removed ones.
func compareFields(oldFields, newFields []field) []*api.Change {
	indexValues := func(fields []field) map[string]string {
		values := make(map[string]string, len(fields))
		for _, item := range fields {
			values[item.Path] = item.Value
		}
		return values
	}
	changes, oldValues, newValues := []*api.Change{}, indexValues(oldFields), indexValues(newFields)
	for _, item := range newFields {
		if oldValues[item.Path] != newValues[item.Path] {
			changes = append(changes, &api.Change{Field: item.Path, OldValue: oldValues[item.Path], NewValue: item.Value})
		}
	}
	for _, item := range oldFields {
		if _, found := newValues[item.Path]; !found {
			changes = append(changes, &api.Change{Field: item.Path, OldValue: item.Value})
		}
	}
	return changes
}
