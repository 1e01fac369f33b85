package schema

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

var updatePin = flag.Bool("update", false, "rewrite the pinned schema of the unreleased feature level")

func listDescriptors(messages ...proto.Message) (descriptors []protoreflect.MessageDescriptor) {
	for _, message := range messages {
		descriptors = append(descriptors, message.ProtoReflect().Descriptor())
	}
	return descriptors
}

// listHashedTypes returns the messages that the state machine decodes, stores or returns.
func listHashedTypes() []protoreflect.MessageDescriptor {
	types := listDescriptors(&api.Genesis{}, &statepb.Payload{}, &api.Command{}, &statepb.Report{}, &api.Result{}, &api.Query{}, &api.QueryResult{}, &workerpb.Assignment{})
	for _, record := range listDescriptors(&statepb.StateHeader{}, &statepb.FleetRecord{}) {
		messages := record.ParentFile().Messages()
		for index := range messages.Len() {
			types = append(types, messages.Get(index))
		}
	}
	return types
}

// describeTypes returns the sorted lines of messages and of all types within them.
func describeTypes(messages ...protoreflect.MessageDescriptor) (lines []string) {
	for _, message := range messages {
		for index := range message.Fields().Len() {
			field := message.Fields().Get(index)
			cardinality, fieldType := "singular", field.Kind().String()
			if oneof := field.ContainingOneof(); oneof != nil {
				cardinality = "oneof:" + string(oneof.Name())
			} else if field.Cardinality() == protoreflect.Repeated {
				cardinality = "repeated"
			}
			if nested := field.Message(); nested != nil {
				fieldType += ":" + string(nested.Name())
				lines = append(lines, describeTypes(nested)...)
			} else if enum := field.Enum(); enum != nil {
				fieldType += ":" + string(enum.Name())
				for index := range enum.Values().Len() {
					value := enum.Values().Get(index)
					lines = append(lines, fmt.Sprintf("%s %02d %s\n", enum.Name(), value.Number(), value.Name()))
				}
			}
			lines = append(lines, fmt.Sprintf("%s %02d %s %s %s\n", message.Name(), field.Number(), field.Name(), cardinality, fieldType))
		}
	}
	slices.Sort(lines)
	return slices.Compact(lines)
}

func listPinnedLines(level int) []string {
	return slices.Collect(strings.Lines(strings.Join(additionsByLevel[:level+1], "")))
}

func subtractLines(lines, excluded []string) []string {
	return slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return slices.Contains(excluded, line) })
}

func TestCompiledSchemaIsPinned(t *testing.T) {
	compiled, newestLevel := describeTypes(listHashedTypes()...), len(additionsByLevel)-1
	released, pinned := listPinnedLines(NewestReleasedLevel), listPinnedLines(newestLevel)
	if missing := subtractLines(released, compiled); len(missing) > 0 {
		t.Fatalf("released fields were changed or removed:\n%s", strings.Join(missing, ""))
	}
	if *updatePin && newestLevel > NewestReleasedLevel {
		require.NoError(t, os.WriteFile(fmt.Sprintf("level%d.txt", newestLevel), []byte(strings.Join(subtractLines(compiled, released), "")), 0o644))
	} else if changed := append(subtractLines(compiled, pinned), subtractLines(pinned, compiled)...); len(changed) > 0 {
		t.Fatalf("the schema differs from level %d; run scripts/generate, after adding a level if this one is released:\n%s", newestLevel, strings.Join(changed, ""))
	}
}

// Validation looks enum values up in the compiled schema, so a new value would be accepted at every level.
func TestReleasedInputEnumsHaveNoNewValues(t *testing.T) {
	inputs, released := describeTypes(listDescriptors(&api.Command{}, &statepb.Report{})...), listPinnedLines(NewestReleasedLevel)
	added := subtractLines(inputs, released)
	for _, line := range added {
		typeName, _, _ := strings.Cut(line, " ")
		if slices.ContainsFunc(subtractLines(inputs, added), func(field string) bool { return strings.HasSuffix(field, " enum:"+typeName+"\n") }) {
			t.Errorf("commands or reports of a released level carry the enum %s; add a field instead of the value %s", typeName, line)
		}
	}
}
