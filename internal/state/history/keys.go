package history

import (
	"encoding/binary"
	"strings"

	"github.com/quorate/quorate/api"
)

// Key is a property of an event by which a Selection finds it.
type Key struct {
	kind  byte
	value string
	// substring occurs in the encoding of every event that has the key.
	substring string
}

// NewKey returns a key of a kind that appendKeys produces, and whose value need not occur in the encoded event.
func NewKey(kind byte, value string) Key { return Key{kind: kind, value: value} }

// ServiceKey selects the events of a service, its rollouts, its runs, its tasks and its grant.
func ServiceKey(name string) Key { return Key{'s', name, name} }

// WorkerKey selects the events that concern a worker.
func WorkerKey(name string) Key { return Key{'w', name, name} }

// SignerKey selects the events of an operator or a join token.
func SignerKey(name string) Key { return Key{'o', name, name} }

// ActionKey selects the events with an action.
func ActionKey(action string) Key { return Key{'a', action, action} }

// CommandKey selects the events of a command.
func CommandKey(commandID []byte) Key {
	value := string(commandID)
	return Key{'c', value, value}
}

// TaskKey selects the end of a task, and the events that name it as replaced or as a replacement.
func TaskKey(taskID uint64) Key {
	value := string(binary.AppendUvarint(nil, taskID))
	return Key{'t', value, value}
}

// SlotKey selects the events of the tasks in one slot of a service.
func SlotKey(service string, slot uint32) Key {
	return Key{'n', string(binary.BigEndian.AppendUint32([]byte(service), slot)), service}
}

// FieldKey selects the events that changed a field.
func FieldKey(field string) Key { return Key{'f', field, field} }

// ValueKey selects the events that changed a field to newValue.
func ValueKey(field, newValue string) Key {
	substring := ""
	if newValue != "" {
		substring = string(api.Encode(&api.Change{NewValue: newValue}))
	}
	return Key{'v', field + "=" + newValue, substring}
}

// appendKeys appends all keys of event. The Bloom filters, and so the page boundaries of queries, depend on them.
func appendKeys(keys []Key, event *api.Event) []Key {
	keys = append(keys, ActionKey(event.Action))
	switch subject, _, _ := strings.Cut(event.Action, "."); subject {
	case "service", "rollout", "task", "job", "grant":
		keys = append(keys, ServiceKey(event.Target))
	case "worker":
		keys = append(keys, WorkerKey(event.Target))
	}
	for _, worker := range event.Workers {
		keys = append(keys, WorkerKey(worker))
	}
	if event.Signer != "" {
		keys = append(keys, SignerKey(event.Signer))
	}
	if len(event.CommandId) > 0 {
		keys = append(keys, CommandKey(event.CommandId))
	}
	if task := event.Task; task != nil {
		if keys = append(keys, TaskKey(task.Id), SlotKey(event.Target, task.Slot)); task.ReplacementId != 0 {
			keys = append(keys, TaskKey(task.ReplacementId))
		}
	}
	for _, change := range event.Changes {
		keys = append(keys, FieldKey(change.Field), NewKey('v', change.Field+"="+change.NewValue))
	}
	return keys
}

func (k Key) isEqual(other Key) bool { return k.kind == other.kind && k.value == other.value }
