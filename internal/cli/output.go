package cli

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf16"

	"github.com/docker/go-units"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quorate/quorate/api"
)

// sanitize escapes every rune that a terminal could interpret instead of displaying: control characters, line
// breaks, bidirectional overrides and invalid UTF-8.
func sanitize(text string) string {
	var safe strings.Builder
	for _, character := range text {
		if unicode.IsGraphic(character) {
			safe.WriteRune(character)
		} else {
			safe.WriteString(strings.Trim(strconv.QuoteRuneToASCII(character), "'"))
		}
	}
	return safe.String()
}

// printLine writes one sanitized line.
func printLine(writer io.Writer, format string, arguments ...any) {
	fmt.Fprintln(writer, sanitize(fmt.Sprintf(format, arguments...)))
}

// table is the text form of a list. Cells are sanitized when it is written.
type table struct{ rows [][]any }

func newTable(headers ...any) *table { return &table{rows: [][]any{headers}} }

func (t *table) addRow(cells ...any) { t.rows = append(t.rows, cells) }

func (t *table) write(writer io.Writer) error {
	var text bytes.Buffer
	aligned := tabwriter.NewWriter(&text, 0, 0, 3, ' ', 0)
	for _, row := range t.rows {
		cells := make([]string, len(row))
		for index, cell := range row {
			cells[index] = sanitize(fmt.Sprint(cell))
		}
		fmt.Fprintln(aligned, strings.Join(cells, "\t"))
	}
	if err := aligned.Flush(); err != nil {
		return err
	}
	trimmed := make([]byte, 0, text.Len())
	for line := range bytes.Lines(text.Bytes()) {
		trimmed = append(append(trimmed, bytes.TrimRight(line, " \n")...), '\n')
	}
	_, err := writer.Write(trimmed)
	return err
}

// object is a JSON object.
type object = map[string]any

// writeJSON writes value as one JSON document, indented or on one line, that is also safe for a terminal.
func writeJSON(writer io.Writer, value any, indent bool) error {
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	if indent {
		encoder.SetIndent("", "  ")
	}
	if err := encoder.Encode(value); err != nil {
		return err
	}
	var safe bytes.Buffer
	safe.Grow(encoded.Len())
	for _, character := range encoded.String() {
		if character == '\n' || unicode.IsGraphic(character) {
			safe.WriteRune(character)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			fmt.Fprintf(&safe, `\u%04x`, unit)
		}
	}
	_, err := safe.WriteTo(writer)
	return err
}

// convertMessage returns the JSON form of message. Unlike protojson, it keeps 64-bit integers as numbers and spells
// keys, hashes and enumerations as the command line accepts them.
func convertMessage(message proto.Message) object {
	reflected := message.ProtoReflect()
	fields := reflected.Descriptor().Fields()
	converted := make(object, fields.Len())
	for index := range fields.Len() {
		field := fields.Get(index)
		if field.HasPresence() && !reflected.Has(field) {
			continue
		}
		value := reflected.Get(field)
		if !field.IsList() {
			converted[string(field.Name())] = convertValue(field, value)
			continue
		}
		items := make([]any, value.List().Len())
		for itemIndex := range items {
			items[itemIndex] = convertValue(field, value.List().Get(itemIndex))
		}
		converted[string(field.Name())] = items
	}
	return converted
}

func convertMessages[M proto.Message](messages []M) []object {
	return mapItems(messages, func(message M) object { return convertMessage(message) })
}

func convertValue(field protoreflect.FieldDescriptor, value protoreflect.Value) any {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return convertMessage(value.Message().Interface())
	case protoreflect.EnumKind:
		return formatEnumNumber(field.Enum(), value.Enum())
	case protoreflect.BytesKind:
		if strings.HasSuffix(string(field.Name()), "key") {
			return formatKey(value.Bytes())
		}
		return hex.EncodeToString(value.Bytes())
	default:
		return value.Interface()
	}
}

// formatEnum returns "not_found" for RESULT_CODE_NOT_FOUND.
func formatEnum(value protoreflect.Enum) string {
	return formatEnumNumber(value.Descriptor(), value.Number())
}

func formatEnumNumber(enum protoreflect.EnumDescriptor, number protoreflect.EnumNumber) string {
	value := enum.Values().ByNumber(number)
	if value == nil {
		return strconv.Itoa(int(number))
	}
	// Each word of the type's name is a word of the prefix.
	name := string(value.Name())
	for _, character := range enum.Name() {
		if unicode.IsUpper(character) {
			_, name, _ = strings.Cut(name, "_")
		}
	}
	return strings.ToLower(name)
}

func formatKey(key []byte) string { return base64.RawURLEncoding.EncodeToString(key) }

func formatTime(unixMilliseconds int64) string {
	return time.UnixMilli(unixMilliseconds).UTC().Format(time.RFC3339)
}

func formatAge(unixMilliseconds int64) string {
	return strings.ToLower(units.HumanDuration(time.Since(time.UnixMilli(unixMilliseconds)))) + " ago"
}

func formatCPUs(millis uint32) string { return strconv.FormatFloat(float64(millis)/1000, 'f', -1, 64) }

func formatMemory(mebibytes uint32) string { return units.BytesSize(float64(mebibytes) * units.MiB) }

func formatLabels(labels []*api.Label) string {
	return joinItems(labels, func(label *api.Label) string { return label.Key + "=" + label.Value })
}

func joinItems[T any](items []T, format func(T) string) string {
	return strings.Join(mapItems(items, format), ",")
}
