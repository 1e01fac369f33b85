package taskspec

import (
	"fmt"
	"runtime"
	"strconv"
	"strings"
	"text/template/parse"

	"github.com/quorate/quorate/api"
)

// Identity holds the values of Swarm's placeholders for one task.
type Identity struct {
	Service, Worker string
	TaskID          uint64
	// Slot is 0 for a task of a global service, whose {{.Task.Slot}} is its worker, as in Swarm.
	Slot uint32
}

func (i Identity) lookUpField(field string) (string, bool) {
	slot, taskID := i.Worker, strconv.FormatUint(i.TaskID, 10)
	if i.Slot != 0 {
		slot = strconv.FormatUint(uint64(i.Slot), 10)
	}
	value, found := map[string]string{
		".Service.ID": i.Service, ".Service.Name": i.Service,
		".Node.ID": i.Worker, ".Node.Hostname": i.Worker, ".Node.Platform.OS": "linux",
		".Node.Platform.Architecture": strings.NewReplacer("amd64", "x86_64", "arm64", "aarch64").Replace(runtime.GOARCH),
		".Task.ID":                    taskID, ".Task.Slot": slot, ".Task.Name": i.Service + "." + slot + "." + taskID,
	}[field]
	return value, found
}

// ExpandText replaces the placeholders of text, such as {{.Task.Slot}}, and its string constants, such as {{"{{"}}.
// Any other template action is an error, because loops and functions would let a spec occupy a worker without bound.
func ExpandText(text string, identity Identity) (string, error) {
	tree := parse.New("value")
	tree.Mode = parse.SkipFuncCheck
	if _, err := tree.Parse(text, "", "", map[string]*parse.Tree{}); err != nil {
		return "", err
	}
	var expanded strings.Builder
	for _, node := range tree.Root.Nodes {
		operand := node
		if action, isAction := node.(*parse.ActionNode); isAction && len(action.Pipe.Decl) == 0 && len(action.Pipe.Cmds) == 1 && len(action.Pipe.Cmds[0].Args) == 1 {
			operand = action.Pipe.Cmds[0].Args[0]
		}
		switch operand := operand.(type) {
		case *parse.TextNode:
			expanded.Write(operand.Text)
		case *parse.StringNode:
			expanded.WriteString(operand.Text)
		default:
			value, found := identity.lookUpField(operand.String())
			if !found {
				return "", fmt.Errorf("%.64s is not a supported placeholder", node)
			}
			expanded.WriteString(value)
		}
	}
	return expanded.String(), nil
}

// ListTemplates returns the fields of spec in which Swarm expands placeholders, and which hold "{{".
func ListTemplates(spec *api.TaskSpec) (fields []*string) {
	addField := func(field *string) {
		if strings.Contains(*field, "{{") {
			fields = append(fields, field)
		}
	}
	for index := range spec.Env {
		addField(&spec.Env[index])
	}
	if container := spec.Container; container != nil {
		addField(&container.Hostname)
		for _, mount := range container.Mounts {
			// Other sources need a grant, which names them literally.
			if mount.Type == api.MountType_MOUNT_TYPE_VOLUME && !mount.External {
				addField(&mount.Source)
			}
		}
	}
	return fields
}

// ExpandPlaceholders returns spec as the task with identity runs it. A value that ExpandText rejects stays as it is.
// It does not modify spec, and returns spec itself if it has no placeholder.
func ExpandPlaceholders(spec *api.TaskSpec, identity Identity) *api.TaskSpec {
	if len(ListTemplates(spec)) == 0 {
		return spec
	}
	spec = spec.CloneVT()
	for _, field := range ListTemplates(spec) {
		if expanded, err := ExpandText(*field, identity); err == nil {
			*field = expanded
		}
	}
	return spec
}
