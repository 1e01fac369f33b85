package replay

import (
	"crypto/rand"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// SecretSealer is the part of client.Client that encrypts a secret for the managers.
type SecretSealer interface {
	SealSecret(name string, value []byte, mode api.WriteMode, labels []*api.Label) (*api.Operation, error)
}

// BuildOperation translates a command of the trace. It fails if the API cannot express the command.
func BuildOperation(event *trace.Event, sender SecretSealer) (*api.Operation, error) {
	for _, number := range []*int64{event.Replicas, event.UpdateParallelism, &event.CPUMillis, &event.MemoryMiB} {
		if number != nil && (*number < 0 || *number > math.MaxUint32) {
			return nil, fmt.Errorf("the %s has the number %d, expected 0 to %d", event.Type, *number, uint32(math.MaxUint32))
		}
	}
	operation := &api.Operation{}
	switch event.Type {
	case trace.TypeDeploy:
		operation.Kind = &api.Operation_DeployService{DeployService: &api.DeployService{Spec: buildServiceSpec(event)}}
	case trace.TypeScale:
		operation.Kind = &api.Operation_ScaleService{ScaleService: &api.ScaleService{Name: event.Service, Replicas: uint32(*event.Replicas)}}
	case trace.TypeRemove:
		operation.Kind = &api.Operation_RemoveService{RemoveService: &api.RemoveService{Name: event.Service}}
	case trace.TypeDrain, trace.TypeActivate:
		availability := api.Availability_AVAILABILITY_ACTIVE
		if event.Type == trace.TypeDrain {
			availability = api.Availability_AVAILABILITY_DRAIN
		}
		operation.Kind = &api.Operation_UpdateWorker{UpdateWorker: &api.UpdateWorker{Name: event.Worker, Availability: &availability}}
	case trace.TypeSecret:
		value := make([]byte, event.SizeBytes)
		rand.Read(value)
		return sender.SealSecret(event.Name, value, api.WriteMode_WRITE_MODE_CREATE, nil)
	}
	if size := operation.SizeVT(); size > api.MaxCommandBytes {
		return nil, fmt.Errorf("the %s has %d bytes, expected at most %d", event.Type, size, api.MaxCommandBytes)
	}
	return operation, nil
}

func buildServiceSpec(event *trace.Event) *api.ServiceSpec {
	spec := &api.ServiceSpec{
		Name: event.Service,
		Task: &api.TaskSpec{Image: event.Image, CpuMillis: uint32(event.CPUMillis), MemoryMib: uint32(event.MemoryMiB)},
	}
	if event.Replicas != nil {
		spec.Replicas = new(uint32(*event.Replicas))
	}
	if event.UpdateParallelism != nil {
		spec.Update = &api.UpdatePolicy{Parallelism: new(uint32(*event.UpdateParallelism))}
	}
	if event.OfflineRestart {
		spec.OfflineRestart = api.OfflineRestart_OFFLINE_RESTART_PROCESS
	}
	if event.IsContainer {
		spec.Task.Runtime, spec.Task.UnresolvedImage = api.Runtime_RUNTIME_CONTAINER.Enum(), true
	}
	if event.Volume != "" {
		mount := &api.Mount{Source: event.Service, Target: "/data", Scope: api.MountScope_MOUNT_SCOPE_LOCAL}
		if event.Volume == trace.VolumeShared {
			mount.Scope = api.MountScope_MOUNT_SCOPE_SHARED
		}
		spec.Task.Container = &api.ContainerSpec{Mounts: []*api.Mount{mount}}
	}
	if len(event.Constraints) > 0 {
		spec.Placement = &api.Placement{Constraints: event.Constraints}
	}
	for _, label := range buildLabels(event.Env) {
		spec.Task.Env = append(spec.Task.Env, label.Key+"="+label.Value)
	}
	for _, name := range event.Secrets {
		spec.Task.Secrets = append(spec.Task.Secrets, &api.SecretReference{Name: name})
	}
	for _, name := range event.Networks {
		spec.Task.Networks = append(spec.Task.Networks, &api.NetworkAttachment{Name: name})
	}
	return spec
}

// BuildAddWorker returns the operation that enrolls a worker of the trace with key.
func BuildAddWorker(worker trace.Worker, key []byte) *api.Operation {
	return &api.Operation{Kind: &api.Operation_AddWorker{AddWorker: &api.AddWorker{Spec: &api.WorkerSpec{
		Name: worker.Name, Key: key, Runtime: worker.GetRuntime(), Region: worker.Region,
		CpuMillis: worker.CPUMillis, MemoryMib: worker.MemoryMiB, Labels: buildLabels(worker.Labels),
	}}}}
}

func buildLabels(values map[string]string) []*api.Label {
	var labels []*api.Label
	for _, key := range slices.Sorted(maps.Keys(values)) {
		labels = append(labels, &api.Label{Key: key, Value: values[key]})
	}
	return labels
}
