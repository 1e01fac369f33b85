package apijson

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Decode reverses ConvertMessage into the zero-valued message. A member that is absent or null keeps its default.
// An unknown member or a value of another type is an error that names its path.
func Decode(document []byte, message proto.Message) error {
	value, err := Parse(document)
	if err != nil {
		return err
	}
	return decodeMessage("$", value, message.ProtoReflect())
}

// Parse returns the only JSON value in document, with numbers as json.Number. It skips a byte order mark, and refuses
// a repeated member, because readers disagree about which of its values counts.
func Parse(document []byte) (any, error) {
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(document, []byte("\ufeff"))))
	decoder.UseNumber()
	var value any
	if err := decoder.Decode(&value); err != nil {
		return nil, fmt.Errorf("invalid JSON: %w", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, errors.New("invalid JSON: text follows the document")
	}
	if countMembers(value) != countNameSeparators(document) {
		return nil, errors.New("invalid JSON: an object repeats a member")
	}
	return value, nil
}

// countMembers returns the number of members of all objects in value.
func countMembers(value any) (count int) {
	switch typed := value.(type) {
	case Object:
		for _, member := range typed {
			count += 1 + countMembers(member)
		}
	case []any:
		for _, item := range typed {
			count += countMembers(item)
		}
	}
	return count
}

// countNameSeparators returns the number of colons outside the strings of a valid document.
func countNameSeparators(document []byte) (count int) {
	isInString := false
	for index := 0; index < len(document); index++ {
		switch character := document[index]; {
		case character == '\\':
			index++
		case character == '"':
			isInString = !isInString
		case character == ':' && !isInString:
			count++
		}
	}
	return count
}

func decodeMessage(path string, value any, message protoreflect.Message) error {
	members, isObject := value.(Object)
	if !isObject {
		return fmt.Errorf("%s: expected an object", path)
	}
	for _, name := range slices.Sorted(maps.Keys(members)) {
		field := message.Descriptor().Fields().ByName(protoreflect.Name(name))
		if field == nil {
			return fmt.Errorf("%s: unknown member %.64q", path, name)
		}
		if members[name] == nil {
			continue
		}
		if err := decodeField(path+"."+name, members[name], message, field); err != nil {
			return err
		}
	}
	return nil
}

func decodeField(path string, value any, message protoreflect.Message, field protoreflect.FieldDescriptor) error {
	if !field.IsList() {
		decoded, err := decodeValue(path, value, field, message.NewField(field))
		if err == nil {
			message.Set(field, decoded)
		}
		return err
	}
	items, isArray := value.([]any)
	if !isArray {
		return fmt.Errorf("%s: expected an array", path)
	}
	list := message.Mutable(field).List()
	for index, item := range items {
		decoded, err := decodeValue(fmt.Sprintf("%s[%d]", path, index), item, field, list.NewElement())
		if err != nil {
			return err
		}
		list.Append(decoded)
	}
	return nil
}

// decodeValue returns value as one element of field. empty is a new element.
func decodeValue(path string, value any, field protoreflect.FieldDescriptor, empty protoreflect.Value) (protoreflect.Value, error) {
	if field.Kind() == protoreflect.MessageKind {
		return empty, decodeMessage(path, value, empty.Message())
	}
	var text string
	var hasType bool
	switch expected := getJSONType(field); typed := value.(type) {
	case string:
		text, hasType = typed, expected == "string" || isTaskIDField(field)
	case json.Number:
		text, hasType = typed.String(), expected == "integer"
	case bool:
		text, hasType = strconv.FormatBool(typed), expected == "boolean"
	}
	if !hasType {
		return empty, fmt.Errorf("%s: expected a value of type %s", path, getJSONType(field))
	}
	decoded, err := ParseScalar(field, text)
	if err != nil {
		return empty, fmt.Errorf("%s: %w", path, err)
	}
	return decoded, nil
}

// ParseScalar returns the value of field whose JSON form, without quotes, is text.
func ParseScalar(field protoreflect.FieldDescriptor, text string) (protoreflect.Value, error) {
	var value any
	var err error
	expected := "a value of type " + field.Kind().String()
	switch field.Kind() {
	case protoreflect.StringKind:
		value = text
	case protoreflect.BoolKind:
		value, err = strconv.ParseBool(text)
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		var number uint64
		number, err = strconv.ParseUint(text, 10, 32)
		value = uint32(number)
	case protoreflect.Uint64Kind:
		value, err = strconv.ParseUint(text, 10, 64)
	case protoreflect.Fixed64Kind:
		expected = "16 hexadecimal digits"
		if len(text) == 16 {
			value, err = strconv.ParseUint(text, 16, 64)
		}
	case protoreflect.Int32Kind, protoreflect.Sint32Kind:
		var number int64
		number, err = strconv.ParseInt(text, 10, 32)
		value = int32(number)
	case protoreflect.Int64Kind, protoreflect.Sint64Kind:
		value, err = strconv.ParseInt(text, 10, 64)
	case protoreflect.BytesKind:
		if expected = "hexadecimal digits"; isKeyField(field) {
			expected = "URL-safe base64"
			value, err = base64.RawURLEncoding.DecodeString(text)
		} else {
			value, err = hex.DecodeString(text)
		}
	case protoreflect.EnumKind:
		names := listEnumNames(field.Enum())
		if index := slices.Index(names, strings.ReplaceAll(strings.ToLower(text), "-", "_")); index >= 0 {
			value = field.Enum().Values().Get(index).Number()
		}
		expected = "one of " + strings.Join(names, ", ")
	}
	if value == nil || err != nil {
		return protoreflect.Value{}, fmt.Errorf("got %.64q, expected %s", text, expected)
	}
	return protoreflect.ValueOf(value), nil
}
