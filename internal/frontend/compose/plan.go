package compose

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quorate/quorate/api"
)

// Action is what a deploy does to a service or a secret.
type Action string

// The actions.
const (
	ActionCreate    Action = "create"
	ActionUpdate    Action = "update"
	ActionUnchanged Action = "unchanged"
	ActionRemove    Action = "remove"
	// ActionKeep is for a service of the stack that the files no longer have, unless the deploy prunes.
	ActionKeep Action = "keep"
	// ActionRelease is for a secret of the stack that the files now declare external.
	ActionRelease Action = "release"
)

// The kinds of object that a deploy changes.
const (
	KindService = "service"
	KindSecret  = "secret"
)

// Change is the difference between the cluster and the stack files for one service or secret.
type Change struct {
	// Kind is KindService or KindSecret.
	Kind   string        `json:"kind"`
	Name   string        `json:"name"`
	Action Action        `json:"action"`
	Fields []FieldChange `json:"fields,omitempty"`
}

// FieldChange is a difference in one field of a service spec. An empty value is an unset field.
type FieldChange struct {
	Path string `json:"path"`
	Old  string `json:"old"`
	New  string `json:"new"`
}

// hiddenValue replaces a value that may be a password.
const hiddenValue = "(hidden)"

// privateFieldPattern matches the paths of the values that commonly hold passwords. Volume options do so for CIFS.
var privateFieldPattern = regexp.MustCompile(`^task\.env\.|\.volume_options\[\d+]\.value$`)

// HideValues removes the values of environment variables and volume options from p.Changes, which reach logs.
func (p *Plan) HideValues() {
	for _, change := range p.Changes {
		for index, field := range change.Fields {
			if privateFieldPattern.MatchString(field.Path) {
				change.Fields[index].Old, change.Fields[index].New = hideValue(field.Old), hideValue(field.New)
			}
		}
	}
}

func hideValue(value string) string {
	if value == "" {
		return ""
	}
	return hiddenValue
}

// Plan is the operations of one atomic command, and what they change.
type Plan struct {
	Operations []*api.Operation
	Changes    []Change
	// Preconditions lists all that the plan was derived from, including what it found unchanged.
	Preconditions *api.Preconditions
}

// PlanDeploy returns the command that turns current, the services and the secrets that the cluster has, into the
// stack. With prune, it removes the stack's services that the files no longer have.
func (s *Stack) PlanDeploy(current []*api.ServiceInfo, secrets []*api.SecretInfo, sealer Sealer, prune bool) (*Plan, error) {
	plan := &Plan{Preconditions: &api.Preconditions{}}
	if prune {
		plan.Preconditions.Stacks = []string{s.Name}
	}
	members := map[string]*api.ServiceInfo{}
	for _, service := range current {
		name := service.GetSpec().GetName()
		if service.GetSpec().GetStack() != s.Name {
			continue
		}
		members[name] = service
		if slices.ContainsFunc(s.Services, func(desired *api.ServiceSpec) bool { return desired.Name == name }) {
			continue
		}
		action := ActionKeep
		if prune {
			action = ActionRemove
			plan.Preconditions.ExpectService(name, service)
			plan.Operations = append(plan.Operations, &api.Operation{Kind: &api.Operation_RemoveService{RemoveService: &api.RemoveService{Name: name}}})
		}
		plan.Changes = append(plan.Changes, Change{Kind: KindService, Name: name, Action: action})
	}
	newestVersions, err := s.planSecrets(plan, secrets, sealer)
	if err != nil {
		return nil, err
	}
	for _, desired := range s.Services {
		existing := members[desired.Name]
		if existing == nil && slices.ContainsFunc(current, func(other *api.ServiceInfo) bool { return other.GetSpec().GetName() == desired.Name }) {
			return nil, newMismatchError("service %q exists and does not belong to stack %q: remove it, or rename the stack or its service", desired.Name, s.Name)
		}
		plan.Preconditions.ExpectService(desired.Name, existing)
		plan.addService(desired.CloneVT(), existing.GetSpec(), newestVersions)
		if err := checkJobCount(desired, existing.GetSpec(), plan.Changes[len(plan.Changes)-1]); err != nil {
			return nil, err
		}
		if existing != nil && (s.hasAlternateCredentials || existing.Spec.Task.GetRepository() != desired.Task.GetRepository()) && !s.pullsCurrentImage(desired.Name) {
			plan.deferCredentialsWrite(existing.Spec.Task, desired.Task)
		}
	}
	return plan, nil
}

// pullsCurrentImage returns Secret.PullsCurrentImage for the own registry secret of the service with serviceName.
func (s *Stack) pullsCurrentImage(serviceName string) bool {
	return slices.ContainsFunc(s.Secrets, func(secret Secret) bool {
		return secret.PullsCurrentImage && secret.Name == serviceName+api.RegistrySecretSuffix
	})
}

// deferCredentialsWrite moves the write of the registry credentials that both tasks use to the end of p.Operations. Before the
// deploy, it would revise the spec of existing, to which a rollback returns.
func (p *Plan) deferCredentialsWrite(existing, desired *api.TaskSpec) {
	index := slices.IndexFunc(p.Operations, func(operation *api.Operation) bool {
		isWritten := func(reference *api.SecretReference) bool {
			return reference.RegistryCredentials && reference.Name == operation.GetPutSecret().GetName()
		}
		return slices.ContainsFunc(existing.GetSecrets(), isWritten) && slices.ContainsFunc(desired.Secrets, isWritten)
	})
	if index >= 0 {
		write := p.Operations[index]
		p.Operations = append(slices.Delete(p.Operations, index, index+1), write)
	}
}

func (p *Plan) addService(desired, existing *api.ServiceSpec, newestVersions map[string]uint64) {
	deploy := &api.DeployService{Spec: desired, Mode: api.WriteMode_WRITE_MODE_CREATE}
	change := Change{Kind: KindService, Name: desired.Name, Action: ActionCreate}
	if existing != nil {
		// Resetting the counter of `service update --force` would replace the tasks again.
		deploy.Mode, desired.Task.ForceUpdate = api.WriteMode_WRITE_MODE_UPDATE, existing.GetTask().GetForceUpdate()
		change.Action = ActionUpdate
	}
	// The cluster fills in these fields. The operation omits them, so that a concurrent scale command stays in effect.
	predicted := desired.CloneVT()
	if predicted.Replicas == nil && existing != nil && !predicted.Global {
		predicted.Replicas = existing.Replicas
	}
	if predicted.Task.Runtime == nil && existing.GetTask().IsContainer() {
		predicted.Task.Runtime = existing.Task.Runtime
	}
	for _, reference := range predicted.Task.Secrets {
		reference.Version = cmp.Or(reference.Version, newestVersions[reference.Name])
	}
	if change.Fields = compareSpecs(existing, predicted); len(change.Fields) == 0 {
		change.Action = ActionUnchanged
	}
	p.Operations = append(p.Operations, &api.Operation{Kind: &api.Operation_DeployService{DeployService: deploy}})
	p.Changes = append(p.Changes, change)
}

func compareSpecs(before, after *api.ServiceSpec) (changes []FieldChange) {
	oldValues, newValues := flattenSpec(before), flattenSpec(after)
	paths := maps.Clone(oldValues)
	maps.Copy(paths, newValues)
	for _, path := range slices.Sorted(maps.Keys(paths)) {
		if oldValues[path] != newValues[path] {
			changes = append(changes, FieldChange{Path: path, Old: oldValues[path], New: newValues[path]})
		}
	}
	return changes
}

// flattenSpec returns the value of each set field of service, which may be nil, by path. Labels and environment
// variables get a path each, so that adding one is not shown as a change of all.
func flattenSpec(service *api.ServiceSpec) map[string]string {
	values := map[string]string{}
	if service == nil {
		return values
	}
	service = service.CloneVT()
	for _, label := range service.Labels {
		values["labels."+label.Key] = strconv.Quote(label.Value)
	}
	task := cmp.Or(service.Task, &api.TaskSpec{})
	for _, entry := range task.Env {
		key, value, _ := strings.Cut(entry, "=")
		values["task.env."+key] = strconv.Quote(value)
	}
	for _, reference := range task.Secrets {
		reference.Digest = nil
		reference.SetAlternate(nil)
	}
	service.Name, service.Stack, service.Labels, task.Env = "", "", nil, nil
	flattenMessage(values, "", service.ProtoReflect())
	return values
}

func flattenMessage(values map[string]string, prefix string, message protoreflect.Message) {
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		path := prefix + string(field.Name())
		switch {
		case field.IsList() && field.Message() != nil:
			for index := range value.List().Len() {
				flattenMessage(values, fmt.Sprintf("%s[%d].", path, index), value.List().Get(index).Message())
			}
		case field.IsList():
			items := make([]string, value.List().Len())
			for index := range items {
				items[index] = value.List().Get(index).String()
			}
			values[path] = fmt.Sprintf("%q", items)
		case field.Message() != nil:
			flattenMessage(values, path+".", value.Message())
		case field.Enum() != nil && field.Enum().Values().ByNumber(value.Enum()) != nil:
			values[path] = strings.ToLower(string(field.Enum().Values().ByNumber(value.Enum()).Name()))
		case field.Kind() == protoreflect.StringKind:
			values[path] = strconv.Quote(value.String())
		case field.Kind() == protoreflect.BytesKind:
			values[path] = fmt.Sprintf("%d bytes, SHA-256 %x", len(value.Bytes()), sha256.Sum256(value.Bytes()))
		default:
			values[path] = value.String()
		}
		return true
	})
}
