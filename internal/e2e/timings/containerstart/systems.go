package main

import (
	"context"
	"errors"
	"log"
	"os"

	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/api/types/swarm"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/cluster/devcluster"
	"github.com/quorate/quorate/internal/verify/dockertest"
)

const serviceName = "measured"

func newEngineSystem(engine *dockertest.Engine, image, network string) *system {
	name := "Engine, network " + network + ": create and start"
	return &system{name: name, scaleUp: func(ctx context.Context, _ uint32) error {
		created, err := engine.ContainerCreate(ctx, client.ContainerCreateOptions{
			Config:     &container.Config{Image: image, Labels: map[string]string{systemLabel: name}},
			HostConfig: &container.HostConfig{NetworkMode: container.NetworkMode(network)},
		})
		if err == nil {
			_, err = engine.ContainerStart(ctx, created.ID, client.ContainerStartOptions{})
		}
		return err
	}}
}

// startQuorate runs four managers and one worker as processes. The worker finds the engine in $DOCKER_HOST.
func startQuorate(ctx context.Context, executable, image string) (_ *system, stop func() error, _ error) {
	const name = "Quorate, 4 managers: scale"
	directory, err := os.MkdirTemp("", "quorate")
	if err != nil {
		return nil, nil, err
	}
	cluster, err := devcluster.Start(ctx, devcluster.Config{
		Directory: directory, Executable: executable, Workers: 1, Driver: bootstrap.DockerDriver, Notify: func(message string) { log.Print(message) },
	})
	if err != nil {
		return nil, nil, err
	}
	stop = func() error { return errors.Join(cluster.Stop(), os.RemoveAll(directory)) }
	task := &api.TaskSpec{Image: image, Container: &api.ContainerSpec{Labels: []*api.Label{{Key: systemLabel, Value: name}}}}
	deploy := &api.DeployService{Spec: &api.ServiceSpec{Name: serviceName, Replicas: new(uint32(0)), Task: task}}
	if err := cluster.Client.Execute(ctx, &api.Operation{Kind: &api.Operation_DeployService{DeployService: deploy}}).Err; err != nil {
		return nil, nil, errors.Join(err, stop())
	}
	return &system{name: name, scaleUp: func(ctx context.Context, replicaCount uint32) error {
		scale := &api.ScaleService{Name: serviceName, Replicas: replicaCount}
		return cluster.Client.Execute(ctx, &api.Operation{Kind: &api.Operation_ScaleService{ScaleService: scale}}).Err
	}}, stop, nil
}

// startSwarm makes the engine a Swarm of one node.
func startSwarm(ctx context.Context, engine *dockertest.Engine, image string) (*system, error) {
	const name = "Swarm, 1 manager: scale"
	if _, err := engine.SwarmInit(ctx, client.SwarmInitOptions{ListenAddr: "127.0.0.1:2377", AdvertiseAddr: "127.0.0.1"}); err != nil {
		return nil, err
	}
	_, err := engine.ServiceCreate(ctx, client.ServiceCreateOptions{Spec: swarm.ServiceSpec{
		Annotations:  swarm.Annotations{Name: serviceName},
		Mode:         swarm.ServiceMode{Replicated: &swarm.ReplicatedService{Replicas: new(uint64(0))}},
		TaskTemplate: swarm.TaskSpec{ContainerSpec: &swarm.ContainerSpec{Image: image, Labels: map[string]string{systemLabel: name}}},
	}})
	var service swarm.Service
	return &system{
		name: name,
		prepare: func(ctx context.Context) error {
			inspected, err := engine.ServiceInspect(ctx, serviceName, client.ServiceInspectOptions{})
			service = inspected.Service
			return err
		},
		scaleUp: func(ctx context.Context, replicaCount uint32) error {
			service.Spec.Mode.Replicated.Replicas = new(uint64(replicaCount))
			_, err := engine.ServiceUpdate(ctx, service.ID, client.ServiceUpdateOptions{Version: service.Version, Spec: service.Spec})
			return err
		},
	}, err
}
