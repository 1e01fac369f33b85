// Package apijson defines the JSON form of the schema's messages, which the command line and the gateway share.
//
// Unlike protojson, it keeps 64-bit integers as numbers, except for a large TaskID. It writes zero values, and spells
// keys, hashes and enumerations as the command line accepts them: keys in URL-safe base64, other bytes in hexadecimal,
// and RESULT_CODE_NOT_FOUND as "not_found".
package apijson

import (
	"bytes"
	"strconv"
	"strings"
	"unicode"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Object is a JSON object.
type Object = map[string]any

// The values of Proof.Format.
const (
	ReceiptFormat  = "quorate-receipt-v1"
	EvidenceFormat = "quorate-evidence-v1"
)

// Proof is the JSON document that holds an encoded api.Receipt or api.Evidence.
type Proof struct {
	Format string `json:"format"`
	Proof  []byte `json:"proof"`
}

// ConvertMessage returns the JSON form of message as Parse does, for a caller that edits it. Write accepts a message
// as it is.
func ConvertMessage(message proto.Message) Object {
	var document bytes.Buffer
	// A message is always written, and always as an object.
	_ = Write(&document, message, false)
	converted, _ := Parse(document.Bytes())
	return converted.(Object)
}

func isKeyField(field protoreflect.FieldDescriptor) bool {
	return strings.HasSuffix(string(field.Name()), "key")
}

// FormatEnum returns "not_found" for RESULT_CODE_NOT_FOUND.
func FormatEnum(value protoreflect.Enum) string {
	return FormatEnumNumber(value.Descriptor(), value.Number())
}

// FormatEnumNumber is FormatEnum for a number of enum.
func FormatEnumNumber(enum protoreflect.EnumDescriptor, number protoreflect.EnumNumber) string {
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

// listEnumNames returns the JSON forms of the values of enum, in their order.
func listEnumNames(enum protoreflect.EnumDescriptor) []string {
	names := make([]string, enum.Values().Len())
	for index := range names {
		names[index] = FormatEnumNumber(enum, enum.Values().Get(index).Number())
	}
	return names
}
