package main

import (
	"context"
	"errors"
	"log"
	"os"
	"time"

	"github.com/moby/moby/api/types/swarm"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/cluster/devcluster"
	"github.com/quorate/quorate/internal/verify/dockertest"
)

const (
	serviceName = "measured"
	networkName = "backend"
	// systemLabel names the system that a container belongs to.
	systemLabel = "system"
)

// system is a cluster manager with one service on one network.
type system struct {
	name string
	// scale returns the time at which it has sent its command.
	scale func(ctx context.Context, replicaCount int) (time.Time, error)

	startLatencies []time.Duration
	scaleOutMs     []int64
}

// startQuorate runs four managers and one worker as processes. The worker finds the engine in $DOCKER_HOST.
func startQuorate(ctx context.Context, executable, image string) (_ *system, stop func() error, _ error) {
	const name = "Quorate, 4 managers"
	directory, err := os.MkdirTemp("", "quorate")
	if err != nil {
		return nil, nil, err
	}
	cluster, err := devcluster.Start(ctx, devcluster.Config{
		Directory: directory, Executable: executable, Workers: 1, Driver: bootstrap.DockerDriver,
		Notify: func(message string) { log.Print(message) },
	})
	if err != nil {
		return nil, nil, err
	}
	stop = func() error { return errors.Join(cluster.Stop(), os.RemoveAll(directory)) }
	task := &api.TaskSpec{
		Image: image, Networks: []*api.NetworkAttachment{{Name: networkName}},
		Container: &api.ContainerSpec{Labels: []*api.Label{{Key: systemLabel, Value: name}}},
	}
	deploy := &api.DeployService{Spec: &api.ServiceSpec{Name: serviceName, Replicas: new(uint32(0)), Task: task}}
	if err := cluster.Client.Execute(
		ctx,
		&api.Operation{Kind: &api.Operation_DeployService{DeployService: deploy}},
	).Err; err != nil {
		return nil, nil, errors.Join(err, stop())
	}
	return &system{name: name, scale: func(ctx context.Context, replicaCount int) (time.Time, error) {
		scale, sentAt := &api.ScaleService{Name: serviceName, Replicas: uint32(replicaCount)}, time.Now()
		return sentAt, cluster.Client.Execute(
			ctx,
			&api.Operation{Kind: &api.Operation_ScaleService{ScaleService: scale}},
		).Err
	}}, stop, nil
}

// startSwarm makes the engine a Swarm of one node.
func startSwarm(ctx context.Context, engine *dockertest.Engine, image string) (*system, error) {
	const name = "Swarm, 1 manager"
	if _, err := engine.SwarmInit(
		ctx,
		client.SwarmInitOptions{ListenAddr: "127.0.0.1:2377", AdvertiseAddr: "127.0.0.1"},
	); err != nil {
		return nil, err
	}
	if _, err := engine.NetworkCreate(ctx, networkName, client.NetworkCreateOptions{Driver: "overlay"}); err != nil {
		return nil, err
	}
	container := &swarm.ContainerSpec{Image: image, Labels: map[string]string{systemLabel: name}}
	_, err := engine.ServiceCreate(ctx, client.ServiceCreateOptions{Spec: swarm.ServiceSpec{
		Annotations: swarm.Annotations{Name: serviceName},
		Mode:        swarm.ServiceMode{Replicated: &swarm.ReplicatedService{Replicas: new(uint64(0))}},
		// A virtual address would need IPVS, and cost Swarm more time.
		EndpointSpec: &swarm.EndpointSpec{Mode: swarm.ResolutionModeDNSRR},
		TaskTemplate: swarm.TaskSpec{
			ContainerSpec: container,
			Networks:      []swarm.NetworkAttachmentConfig{{Target: networkName}},
		},
	}})
	return &system{name: name, scale: func(ctx context.Context, replicaCount int) (time.Time, error) {
		inspected, err := engine.ServiceInspect(ctx, serviceName, client.ServiceInspectOptions{})
		if err != nil {
			return time.Time{}, err
		}
		service, sentAt := inspected.Service, time.Now()
		service.Spec.Mode.Replicated.Replicas = new(uint64(replicaCount))
		_, err = engine.ServiceUpdate(
			ctx,
			service.ID,
			client.ServiceUpdateOptions{Version: service.Version, Spec: service.Spec},
		)
		return sentAt, err
	}}, err
}
