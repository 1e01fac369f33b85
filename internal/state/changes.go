package state

import (
	"strconv"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/stable"
)

// field is a value of an operation's target, as an event shows it. An empty value is an absent one.
type field struct{ name, value string }

// environmentFieldPrefix starts the fields whose values an event replaces by hiddenValue, because it outlives their
// revisions. A digest would not do: the reader could try all short values.
const (
	environmentFieldPrefix = "env."
	hiddenValue            = "hidden"
)

// The capture methods are the values of operationDefinition.captureFields.

func (s *State) captureReplicaCount(name string) func() []field {
	replicas := s.Fleet().GetReplicaCount(name)
	return func() []field { return []field{{"replicas", formatNumber(replicas)}} }
}

func (s *State) captureServiceFields(name string) func() []field {
	spec, revision, replicas := s.Fleet().GetServiceValues(name)
	return func() []field { return listServiceFields(spec, revision, replicas) }
}

func (s *State) captureWorkerFields(name string) func() []field {
	spec, availability := s.Fleet().GetWorkerValues(name)
	return func() []field { return listWorkerFields(spec, availability) }
}

func (s *State) captureSecretFields(name string) func() []field {
	version, _, _ := s.getSecrets().resolveSecret(name)
	return func() []field { return []field{{"version", formatUnlessZero(version)}} }
}

func (s *State) captureApprovalThreshold(string) func() []field {
	threshold := uint32(s.getApprovalThreshold())
	return func() []field { return []field{{"threshold", formatNumber(threshold)}} }
}

func (s *State) captureOperatorFields(name string) func() []field {
	operator, _ := s.operators.byName.Get(name)
	return func() []field { return listOperatorFields(operator) }
}

func (s *State) captureJoinTokenFields(name string) func() []field {
	token, _ := s.joinTokens.byName.Get(name)
	return func() []field {
		return []field{
			{"uses", formatUnlessZero(token.GetRemainingUses())}, {"expires_at_ms", formatUnlessZero(uint64(token.GetExpiresAtMs()))},
			{"region", token.GetRegion()}, {"key", formatKey(token.GetKey())},
		}
	}
}

func (s *State) captureGrantFields(service string) func() []field {
	grant, _ := s.grants.Get(service)
	return func() []field { return []field{{"permissions", strings.Join(grant.GetPermissions(), " ")}} }
}

func listServiceFields(spec *api.ServiceSpec, revision uint64, replicas uint32) []field {
	if spec == nil {
		return nil
	}
	task, replicasText := spec.GetTask(), formatNumber(replicas)
	if spec.Global {
		replicasText = "global"
	}
	fields := []field{
		{"replicas", replicasText}, {"revision", formatNumber(revision)}, {"image", task.GetImage()}, {"command", strings.Join(task.GetCommand(), " ")},
		{"cpu_millis", formatUnlessZero(task.GetCpuMillis())}, {"memory_mib", formatUnlessZero(task.GetMemoryMib())},
	}
	if spec.Priority != api.Priority_PRIORITY_NORMAL {
		fields = append(fields, field{"priority", stable.ToLower(strings.TrimPrefix(spec.Priority.String(), "PRIORITY_"))})
	}
	fields = appendScheduleFields(fields, spec.Schedule)
	if task.GetGpus() > 0 {
		fields = append(fields, field{"gpus", formatNumber(task.GetGpus())})
	}
	// The options can hold tokens, so an event names only the driver.
	if logging := task.GetContainer().GetLogging(); logging != nil {
		fields = append(fields, field{"log_driver", logging.ResolveDriver()})
	}
	for _, device := range task.GetContainer().GetDevices() {
		fields = append(fields, field{"device." + device.GetPath(), device.GetHostPath()})
	}
	if spec.OfflineRestart != api.OfflineRestart_OFFLINE_RESTART_NONE {
		fields = append(fields, field{"offline_restart", "process"})
	}
	if spec.AutoRebalance != nil && !spec.GetAutoRebalance() {
		fields = append(fields, field{"auto_rebalance", "false"})
	}
	for _, secret := range task.GetSecrets() {
		fields = append(fields, field{"secret." + secret.Name, formatNumber(secret.Version)})
	}
	for _, variable := range task.GetEnv() {
		name, _, _ := strings.Cut(variable, "=")
		fields = append(fields, field{environmentFieldPrefix + name, variable})
	}
	return appendLabelFields(fields, spec.Labels)
}

func listWorkerFields(spec *api.WorkerSpec, availability api.Availability) []field {
	if spec == nil {
		return nil
	}
	return appendLabelFields([]field{
		{"availability", formatAvailability(availability)},
		{"region", spec.Region}, {"address", spec.Address}, {"key", formatKey(spec.Key)}, {"gpus", formatUnlessZero(spec.Gpus)},
	}, spec.Labels)
}

func listOperatorFields(operator *api.Operator) []field {
	if operator == nil {
		return nil
	}
	bounds, status, noExec := operator.Bounds, "active", ""
	if operator.NoExec {
		noExec = "true"
	}
	if operator.Suspended {
		status = "suspended"
	}
	return []field{
		{"role", api.FormatRole(operator)}, {"prefix", operator.ServicePrefix}, {"key", formatKey(operator.Key)},
		{"status", status}, {"expires_at_ms", formatUnlessZero(uint64(operator.ExpiresAtMs))},
		{"min_replicas", formatUnlessZero(bounds.GetMinReplicas())}, {"max_replicas", formatUnlessZero(bounds.GetMaxReplicas())},
		{"replica_quota", formatUnlessZero(bounds.GetReplicaQuota())}, {"service_quota", formatUnlessZero(bounds.GetServiceQuota())},
		{"secret_quota", formatUnlessZero(bounds.GetSecretQuota())}, {"cpu_millis_quota", formatUnlessZero(bounds.GetCpuMillisQuota())},
		{"memory_mib_quota", formatUnlessZero(bounds.GetMemoryMibQuota())}, {"constraints", strings.Join(bounds.GetConstraints(), ",")},
		{"gpu_quota", formatUnlessZero(bounds.GetGpuQuota())}, {"no_exec", noExec},
	}
}

func appendLabelFields(fields []field, labels []*api.Label) []field {
	for _, label := range labels {
		value := label.Value
		if value == "" {
			value = `""`
		}
		fields = append(fields, field{"label." + label.Key, value})
	}
	return fields
}

func formatAvailability(availability api.Availability) string {
	return stable.ToLower(strings.TrimPrefix(availability.String(), "AVAILABILITY_"))
}

func formatNumber[T uint32 | uint64](number T) string { return strconv.FormatUint(uint64(number), 10) }

func formatUnlessZero[T uint32 | uint64](number T) string {
	if number == 0 {
		return ""
	}
	return formatNumber(number)
}

func formatKey(key []byte) string {
	if len(key) != len(certificate.PublicKey{}) {
		return ""
	}
	return certificate.PublicKey(key).String()
}

// listChanges returns the first maxEventChanges differences: those of newFields in order, then the removed fields.
// A last change counts the others.
func listChanges(oldFields, newFields []field, isBelowLevel3 bool) (changes []*api.Change) {
	var omittedCount uint32
	addChange := func(name, oldValue, newValue string) {
		switch {
		case oldValue == newValue:
		case len(changes) == maxEventChanges:
			omittedCount++
		default:
			changes = append(changes, &api.Change{
				Field:    truncateText(name, maxTargetBytes),
				OldValue: formatValue(name, oldValue, isBelowLevel3),
				NewValue: formatValue(name, newValue, isBelowLevel3),
			})
		}
	}
	for len(oldFields) > 0 && len(newFields) > 0 && oldFields[0].name == newFields[0].name {
		addChange(newFields[0].name, oldFields[0].value, newFields[0].value)
		oldFields, newFields = oldFields[1:], newFields[1:]
	}
	oldValues, isKept := map[string]string{}, map[string]bool{}
	for _, old := range oldFields {
		oldValues[old.name] = old.value
	}
	for _, current := range newFields {
		addChange(current.name, oldValues[current.name], current.value)
		isKept[current.name] = true
	}
	for _, old := range oldFields {
		if !isKept[old.name] {
			addChange(old.name, old.value, "")
		}
	}
	if omittedCount > 0 && !isBelowLevel3 {
		changes = append(changes, &api.Change{Field: "omitted_changes", NewValue: formatNumber(omittedCount)})
	}
	return changes
}

func formatValue(name, value string, isBelowLevel3 bool) string {
	switch {
	case value == "" || !strings.HasPrefix(name, environmentFieldPrefix):
		return truncateText(value, maxValueBytes)
	case isBelowLevel3:
		return formatLevel2Variable(value)
	}
	return hiddenValue
}
