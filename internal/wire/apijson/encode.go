package apijson

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// flushBytes is the amount of text from which Write passes it on, so that a long list needs no more memory.
	flushBytes  = 64 << 10
	indentation = "  "
)

// Field is the value of one field of a message, as a part of a document.
type Field struct {
	Message    proto.Message
	Descriptor protoreflect.FieldDescriptor
}

// Write writes document and a newline, indented or on one line. Members are sorted by name, and every rune that a
// terminal could interpret is escaped. The document, and each value in its Objects and []any, may be a proto.Message,
// a Field, or anything that encoding/json accepts.
func Write(writer io.Writer, document any, indent bool) error {
	e := encoder{writer: writer, indent: indent}
	e.writeValue(document)
	e.text = append(e.text, '\n')
	e.flush()
	return e.err
}

// encoder formats messages directly: building a map for each takes several times as long.
type encoder struct {
	writer io.Writer
	indent bool
	depth  int
	// isEmpty is set until the innermost open object or array has an element.
	isEmpty bool
	text    []byte
	err     error
}

func (e *encoder) flush() {
	if e.err == nil {
		_, e.err = e.writer.Write(e.text)
	}
	e.text = e.text[:0]
}

func (e *encoder) breakLine() {
	if e.indent {
		e.text = append(e.text, '\n')
		for range e.depth {
			e.text = append(e.text, indentation...)
		}
	}
}

func (e *encoder) open(bracket byte) {
	e.text, e.depth, e.isEmpty = append(e.text, bracket), e.depth+1, true
}

func (e *encoder) close(bracket byte) {
	if e.depth--; !e.isEmpty {
		e.breakLine()
	}
	e.text, e.isEmpty = append(e.text, bracket), false
}

func (e *encoder) beginElement() {
	if len(e.text) >= flushBytes {
		e.flush()
	}
	if !e.isEmpty {
		e.text = append(e.text, ',')
	}
	e.isEmpty = false
	e.breakLine()
}

func (e *encoder) beginMember(name string) {
	e.beginElement()
	e.writeString(name)
	if e.text = append(e.text, ':'); e.indent {
		e.text = append(e.text, ' ')
	}
}

func (e *encoder) writeValue(value any) {
	switch typed := value.(type) {
	case proto.Message:
		e.writeMessage(typed.ProtoReflect())
	case Field:
		e.writeField(describeField(typed.Descriptor), typed.Message.ProtoReflect().Get(typed.Descriptor))
	case Object:
		e.open('{')
		for _, name := range slices.Sorted(maps.Keys(typed)) {
			e.beginMember(name)
			e.writeValue(typed[name])
		}
		e.close('}')
	case []any:
		e.open('[')
		for _, item := range typed {
			e.beginElement()
			e.writeValue(item)
		}
		e.close(']')
	default:
		e.writeWithLibrary(value)
	}
}

func (e *encoder) writeWithLibrary(value any) {
	var encoded bytes.Buffer
	library := json.NewEncoder(&encoded)
	library.SetEscapeHTML(false)
	if e.indent {
		library.SetIndent(strings.Repeat(indentation, e.depth), indentation)
	}
	if err := library.Encode(value); err != nil && e.err == nil {
		e.err = err
	}
	for _, character := range strings.TrimSuffix(encoded.String(), "\n") {
		if character == '\n' || unicode.IsGraphic(character) {
			e.text = utf8.AppendRune(e.text, character)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			e.text = fmt.Appendf(e.text, `\u%04x`, unit)
		}
	}
}

func (e *encoder) writeString(text string) {
	for index := range len(text) {
		if character := text[index]; character < ' ' || character > '~' || character == '"' || character == '\\' {
			e.writeWithLibrary(text)
			return
		}
	}
	e.text = append(append(append(e.text, '"'), text...), '"')
}

// fieldFormat holds what the encoder would otherwise derive from a descriptor for each value.
type fieldFormat struct {
	descriptor          protoreflect.FieldDescriptor
	name                string
	kind                protoreflect.Kind
	isList, hasPresence bool
	isTaskID            bool
	enumNames           map[protoreflect.EnumNumber]string
}

func describeField(field protoreflect.FieldDescriptor) *fieldFormat {
	format := &fieldFormat{descriptor: field, name: string(field.Name()), kind: field.Kind(), isList: field.IsList(), hasPresence: field.HasPresence()}
	format.isTaskID = isTaskIDField(field)
	if enum := field.Enum(); enum != nil {
		format.enumNames = map[protoreflect.EnumNumber]string{}
		for index, name := range listEnumNames(enum) {
			format.enumNames[enum.Values().Get(index).Number()] = name
		}
	}
	return format
}

// messageFormats maps a protoreflect.MessageDescriptor to the result of describeMessage.
var messageFormats sync.Map

// describeMessage returns the formats of the fields of message, sorted by name.
func describeMessage(message protoreflect.MessageDescriptor) []*fieldFormat {
	if cached, found := messageFormats.Load(message); found {
		return cached.([]*fieldFormat)
	}
	formats := make([]*fieldFormat, message.Fields().Len())
	for index := range formats {
		formats[index] = describeField(message.Fields().Get(index))
	}
	slices.SortFunc(formats, func(left, right *fieldFormat) int { return strings.Compare(left.name, right.name) })
	messageFormats.Store(message, formats)
	return formats
}

func (e *encoder) writeMessage(message protoreflect.Message) {
	e.open('{')
	for _, field := range describeMessage(message.Descriptor()) {
		if !field.hasPresence || message.Has(field.descriptor) {
			e.beginMember(field.name)
			e.writeField(field, message.Get(field.descriptor))
		}
	}
	e.close('}')
}

func (e *encoder) writeField(field *fieldFormat, value protoreflect.Value) {
	if !field.isList {
		e.writeFieldItem(field, value)
		return
	}
	e.open('[')
	items := value.List()
	for index := range items.Len() {
		e.beginElement()
		e.writeFieldItem(field, items.Get(index))
	}
	e.close(']')
}

func (e *encoder) writeFieldItem(field *fieldFormat, value protoreflect.Value) {
	switch field.kind {
	case protoreflect.MessageKind:
		e.writeMessage(value.Message())
	case protoreflect.StringKind:
		e.writeString(value.String())
	case protoreflect.EnumKind:
		name, found := field.enumNames[value.Enum()]
		if !found {
			name = FormatEnumNumber(field.descriptor.Enum(), value.Enum())
		}
		e.writeString(name)
	case protoreflect.BytesKind:
		appendEncoded := hex.AppendEncode
		if isKeyField(field.descriptor) {
			appendEncoded = base64.RawURLEncoding.AppendEncode
		}
		e.text = append(appendEncoded(append(e.text, '"'), value.Bytes()), '"')
	case protoreflect.BoolKind:
		e.text = strconv.AppendBool(e.text, value.Bool())
	case protoreflect.Uint32Kind, protoreflect.Uint64Kind:
		if field.isTaskID {
			e.text = TaskID(value.Uint()).appendJSON(e.text)
		} else {
			e.text = strconv.AppendUint(e.text, value.Uint(), 10)
		}
	case protoreflect.Fixed64Kind:
		// This is the type of random IDs, which a JSON number cannot hold in every language.
		e.text = fmt.Appendf(e.text, `"%016x"`, value.Uint())
	case protoreflect.Int32Kind, protoreflect.Int64Kind:
		e.text = strconv.AppendInt(e.text, value.Int(), 10)
	default:
		e.writeWithLibrary(value.Interface())
	}
}
