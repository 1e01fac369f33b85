package apijson

import (
	"slices"
	"strconv"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// maxExactInteger is the largest integer that JavaScript, jq and other readers with binary64 numbers distinguish from its successor.
const maxExactInteger = 1<<53 - 1

// TaskID is a task ID in a document. It is a number up to maxExactInteger, and above that a string of the same digits.
// Every new task of a cluster with more than 65,536 workers has such an ID.
type TaskID uint64

// MarshalJSON implements json.Marshaler.
func (id TaskID) MarshalJSON() ([]byte, error) { return id.appendJSON(nil), nil }

func (id TaskID) appendJSON(text []byte) []byte {
	if id <= maxExactInteger {
		return strconv.AppendUint(text, uint64(id), 10)
	}
	return append(strconv.AppendUint(append(text, '"'), uint64(id), 10), '"')
}

// DescribeTaskID returns the schema of a TaskID.
func DescribeTaskID() Object {
	return Object{
		"type": []string{"integer", "string"}, "minimum": 0, "maximum": maxExactInteger, "pattern": "^[0-9]+$",
		"description": "A task ID. From 2^53 on, it is a string of decimal digits.",
	}
}

func isTaskIDField(field protoreflect.FieldDescriptor) bool {
	if field.Name() == "id" {
		return slices.Contains([]protoreflect.Name{"TaskInfo", "TaskEvent"}, field.ContainingMessage().Name())
	}
	return field.Name() == "task_id" || field.Name() == "replacement_id"
}
