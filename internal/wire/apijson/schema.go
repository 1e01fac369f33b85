package apijson

import "google.golang.org/protobuf/reflect/protoreflect"

// Schemas holds JSON Schemas by message name, as the components of an OpenAPI description do.
type Schemas map[string]Object

// DescribeField returns the schema of the JSON form of field, and adds the messages that it refers to.
func (s Schemas) DescribeField(field protoreflect.FieldDescriptor) Object {
	schema := Object{"type": getJSONType(field)}
	switch field.Kind() {
	case protoreflect.MessageKind:
		schema = s.DescribeMessage(field.Message())
	case protoreflect.EnumKind:
		schema["enum"] = listEnumNames(field.Enum())
	case protoreflect.BytesKind:
		if schema["contentEncoding"] = "base16"; isKeyField(field) {
			schema["contentEncoding"] = "base64url"
		}
	case protoreflect.Fixed64Kind:
		schema["pattern"] = "^[0-9a-f]{16}$"
	case protoreflect.Uint32Kind, protoreflect.Uint64Kind:
		schema["minimum"], schema["format"] = 0, field.Kind().String()
	case protoreflect.Int32Kind, protoreflect.Int64Kind:
		schema["format"] = field.Kind().String()
	}
	if isTaskIDField(field) {
		schema = DescribeTaskID()
	}
	if field.IsList() {
		return Object{"type": "array", "items": schema}
	}
	return schema
}

// DescribeMessage adds the schema of message and of those that it refers to, and returns a reference to it.
func (s Schemas) DescribeMessage(message protoreflect.MessageDescriptor) Object {
	name := string(message.Name())
	if s[name] == nil {
		properties := Object{}
		s[name] = Object{"type": "object", "properties": properties, "additionalProperties": false}
		for index := range message.Fields().Len() {
			field := message.Fields().Get(index)
			properties[string(field.Name())] = s.DescribeField(field)
		}
	}
	return Object{"$ref": "#/components/schemas/" + name}
}

func getJSONType(field protoreflect.FieldDescriptor) string {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return "object"
	case protoreflect.StringKind, protoreflect.BytesKind, protoreflect.EnumKind, protoreflect.Fixed64Kind:
		return "string"
	case protoreflect.BoolKind:
		return "boolean"
	default:
		return "integer"
	}
}
