// Command containerstart measures how soon the containers of a scale command run and are reachable, for Quorate and
// Swarm, in turns on one private engine that has the image. bench/README.md describes the method.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/internal/verify/dockertest"
)

const maxSampleCount = 200

func main() {
	executable := flag.String("quorate", "bin/quorate", "`path` of the quorate executable")
	sampleCount := flag.Int("samples", 30, "measured single starts of each system")
	scaleOutCount := flag.Int(
		"scale-outs",
		3,
		fmt.Sprintf("measured changes from %d to %d replicas of each system", smallReplicaCount, largeReplicaCount),
	)
	flag.Parse()
	if min(*sampleCount, *scaleOutCount) < 1 || max(*sampleCount, *scaleOutCount) > maxSampleCount {
		log.Fatalf(
			"--samples is %d and --scale-outs is %d, expected 1 to %d",
			*sampleCount,
			*scaleOutCount,
			maxSampleCount,
		)
	}
	// The outer process outlasts a signal too, so that the inner one can remove its containers.
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGINT)
	os.Exit(dockertest.RunIsolated(func() int {
		if err := compareSystems(ctx, *executable, *sampleCount, *scaleOutCount); err != nil {
			log.Print(err)
			return 1
		}
		return 0
	}))
}

func compareSystems(ctx context.Context, executable string, sampleCount, scaleOutCount int) (err error) {
	engine, err := dockertest.NewEngine(dockertest.EngineOptions{IsOnDisk: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, engine.Close()) }()
	announcements, url, err := receiveAnnouncements()
	if err != nil {
		return err
	}
	registry := dockertest.NewRegistry()
	defer registry.Close()
	image, err := registry.PushProgram("program:1", v1.Config{Cmd: []string{"serve=80", "get=" + url, "wait"}})
	if err != nil {
		return err
	}
	pull, err := engine.ImagePull(ctx, image, client.ImagePullOptions{})
	if err != nil {
		return err
	}
	if err := errors.Join(pull.Wait(ctx), os.Setenv(client.EnvOverrideHost, engine.Host)); err != nil {
		return err
	}
	swarm, err := startSwarm(ctx, engine, image)
	if err != nil {
		return fmt.Errorf("start Swarm: %w", err)
	}
	quorate, stopQuorate, err := startQuorate(ctx, executable, image)
	if err != nil {
		return fmt.Errorf("start Quorate: %w", err)
	}
	defer func() { err = errors.Join(err, stopQuorate()) }()
	m := &measurement{engine: engine, announcements: announcements, systems: []*system{quorate, swarm}}
	if err := m.measureStarts(ctx, sampleCount); err != nil {
		return err
	}
	if err := m.measureScaleOuts(ctx, scaleOutCount); err != nil {
		return err
	}
	return m.printTable(ctx)
}

// getPercentileMs returns a nearest-rank percentile.
func getPercentileMs(latencies []time.Duration, percent int) int64 {
	return slices.Sorted(slices.Values(latencies))[(len(latencies)*percent+99)/100-1].Milliseconds()
}

func (m *measurement) printTable(ctx context.Context) error {
	result, err := m.engine.Info(ctx, client.InfoOptions{})
	if err != nil {
		return err
	}
	info := result.Info
	fmt.Printf(
		"Milliseconds from a scale command; Docker Engine %s with %s on %d cores:\n\n",
		info.ServerVersion,
		info.Driver,
		info.NCPU,
	)
	fmt.Printf(
		"| | one more runs, p50 | p90 | %d to %d replicas, all reachable |\n| --- | ---: | ---: | ---: |\n",
		smallReplicaCount,
		largeReplicaCount,
	)
	for _, s := range m.systems {
		fmt.Printf(
			"| %s | %d | %d | %v |\n",
			s.name,
			getPercentileMs(s.startLatencies, 50),
			getPercentileMs(s.startLatencies, 90),
			s.scaleOutMs,
		)
	}
	return nil
}
