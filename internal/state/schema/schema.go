// Package schema holds the protobuf schema of each feature level. The state machine decides by these pinned schemas
// which fields exist, and never by the compiled one, which differs between the releases of a rolling upgrade.
//
// The file levelN.txt lists what level N adds, one field or enum value per line: the message or enum, the number, the
// name, the cardinality and the type. scripts/generate rewrites the file of the level that is not yet released.
package schema

import (
	"cmp"
	_ "embed" // For the pinned schemas.
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
)

// NewestReleasedLevel is the highest level whose schema and golden hashes are final. A release raises it.
const NewestReleasedLevel = 5

var (
	//go:embed level1.txt
	level1Additions string
	//go:embed level2.txt
	level2Additions string
	//go:embed level3.txt
	level3Additions string
	//go:embed level4.txt
	level4Additions string
	//go:embed level5.txt
	level5Additions string
	//go:embed level6.txt
	level6Additions string

	additionsByLevel = []string{1: level1Additions, 2: level2Additions, 3: level3Additions, 4: level4Additions, 5: level5Additions, 6: level6Additions}
)

// Message is a message type at one feature level.
type Message struct {
	name string
	// fields is indexed by field number.
	fields []field
}

type field struct {
	isDefined bool
	// nested is nil unless the field holds a message.
	nested *Message
}

// LoadMessage parses the pinned schema of level, and returns its message type name.
func LoadMessage(level uint32, name string) *Message {
	messages, found := messagesByLevel.Load(level)
	if !found {
		messages, _ = messagesByLevel.LoadOrStore(level, parseLevel(level))
	}
	return cmp.Or(messages.(map[string]*Message)[name], &Message{name: name})
}

// messagesByLevel caches parseLevel, which every process runs at its start.
var messagesByLevel sync.Map

func parseLevel(level uint32) map[string]*Message {
	messages := map[string]*Message{}
	getMessage := func(name string) *Message {
		if messages[name] == nil {
			messages[name] = &Message{name: name}
		}
		return messages[name]
	}
	for line := range strings.Lines(strings.Join(additionsByLevel[:level+1], "")) {
		columns := strings.Split(strings.TrimRight(line, "\r\n"), " ")
		number, err := strconv.Atoi(columns[1])
		if err != nil {
			panic("schema: malformed line " + line)
		}
		message := getMessage(columns[0])
		message.fields = append(message.fields, make([]field, max(0, number+1-len(message.fields)))...)
		message.fields[number].isDefined = true
		if nestedName, isMessage := strings.CutPrefix(columns[len(columns)-1], "message:"); isMessage {
			message.fields[number].nested = getMessage(nestedName)
		}
	}
	return messages
}

// Defines reports whether m has a field with number or, if m is an enum, such a value.
func (m *Message) Defines(number int32) bool {
	return number >= 0 && int(number) < len(m.fields) && m.fields[number].isDefined
}

// Summary describes the fields of an encoding, nested ones included. An unknown field counts as one.
type Summary struct {
	FieldCount int
	// UnknownFieldError names the first field that the level does not define. It is nil if there is none.
	UnknownFieldError error
}

var errMalformed = errors.New("the protobuf encoding is malformed")

// Summarize returns the summary of encoded, or an error if it is malformed or has more than maxFields fields.
func (m *Message) Summarize(encoded []byte, maxFields int) (summary Summary, err error) {
	err = m.addFields(&summary, encoded, maxFields)
	return summary, err
}

// addFields recurses to a bounded depth, because no message type contains itself.
func (m *Message) addFields(summary *Summary, encoded []byte, maxFields int) error {
	for len(encoded) > 0 {
		if summary.FieldCount++; summary.FieldCount > maxFields {
			return fmt.Errorf("message has more than %d fields", maxFields)
		}
		number, wireType, length := protowire.ConsumeField(encoded)
		switch {
		case length < 0:
			return errMalformed
		case !m.Defines(int32(number)):
			if summary.UnknownFieldError == nil {
				summary.UnknownFieldError = fmt.Errorf("field %d of %s is unknown", number, m.name)
			}
		case m.fields[number].nested != nil && wireType == protowire.BytesType:
			if err := m.fields[number].nested.addFields(summary, getContent(encoded), maxFields); err != nil {
				return err
			}
		}
		encoded = encoded[length:]
	}
	return nil
}

// getContent returns the content of the length-delimited field at the start of encoded.
func getContent(encoded []byte) []byte {
	_, _, tagLength := protowire.ConsumeTag(encoded)
	content, _ := protowire.ConsumeBytes(encoded[tagLength:])
	return content
}

// RemoveUnknownFields returns a copy of encoded, which Summarize must accept, with only the fields that the level defines.
func (m *Message) RemoveUnknownFields(encoded []byte) []byte {
	known := make([]byte, 0, len(encoded))
	for len(encoded) > 0 {
		number, wireType, length := protowire.ConsumeField(encoded)
		switch {
		case !m.Defines(int32(number)):
		case m.fields[number].nested != nil && wireType == protowire.BytesType:
			content := m.fields[number].nested.RemoveUnknownFields(getContent(encoded))
			known = protowire.AppendBytes(protowire.AppendTag(known, number, wireType), content)
		default:
			known = append(known, encoded[:length]...)
		}
		encoded = encoded[length:]
	}
	return known
}
