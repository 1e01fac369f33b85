package swarmkit

import (
	"maps"
	"slices"
	"strings"

	"github.com/moby/swarmkit/v2/api"

	"github.com/quorate/quorate/bench/internal/workload"
)

// constraintKeys maps a trace's constraint keys to the engine labels that executor describes.
var constraintKeys = strings.NewReplacer("node.labels.", "engine.labels.", "node.region", "engine.labels.region")

func convertResources(cpuMillis, memoryMiB int64) *api.Resources {
	return &api.Resources{NanoCPUs: cpuMillis * 1e6, MemoryBytes: memoryMiB << 20}
}

func convertMode(replicas int) *api.ServiceSpec_Replicated {
	return &api.ServiceSpec_Replicated{Replicated: &api.ReplicatedService{Replicas: uint64(replicas)}}
}

// convertDeployment looks secret names up in secretIDs.
func convertDeployment(event workload.Event, secretIDs map[string]string) *api.ServiceSpec {
	container, placement := &api.ContainerSpec{Image: event.Image}, &api.Placement{}
	for _, name := range slices.Sorted(maps.Keys(event.Env)) {
		container.Env = append(container.Env, name+"="+event.Env[name])
	}
	for _, name := range event.Secrets {
		container.Secrets = append(container.Secrets, &api.SecretReference{
			SecretID: secretIDs[name], SecretName: name, Target: &api.SecretReference_File{File: &api.FileTarget{Name: name}},
		})
	}
	for _, constraint := range event.Constraints {
		placement.Constraints = append(placement.Constraints, constraintKeys.Replace(constraint))
	}
	return &api.ServiceSpec{
		Annotations: api.Annotations{Name: event.Service}, Mode: convertMode(event.Replicas),
		Task: api.TaskSpec{
			Runtime: &api.TaskSpec_Container{Container: container}, Placement: placement,
			Resources: &api.ResourceRequirements{Reservations: convertResources(event.CPUMillis, event.MemoryMiB)},
		},
	}
}
