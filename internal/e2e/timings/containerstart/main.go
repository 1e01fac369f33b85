// Command containerstart measures the time from a request to a running container for Docker Engine alone, Quorate and
// Swarm, in turns on one private engine that has the image. bench/README.md describes the method.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/moby/moby/api/types/events"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/verify/dockertest"
)

const (
	// warmUpCount is the number of each system's first containers that are not measured.
	warmUpCount    = 3
	maxSampleCount = 300
	startTimeout   = time.Minute
	// systemLabel names the system that a container belongs to.
	systemLabel = "system"
)

// system is one way to start containers.
type system struct {
	name string
	// prepare, if set, precedes each request and is not measured.
	prepare func(ctx context.Context) error
	// scaleUp requests one more container, which makes replicaCount in all.
	scaleUp func(ctx context.Context, replicaCount uint32) error
	// createLatencies and startLatencies hold the times from each request to those events of the engine.
	createLatencies, startLatencies []time.Duration
}

func main() {
	executable := flag.String("quorate", "bin/quorate", "`path` of the quorate executable")
	sampleCount := flag.Int("samples", 40, "measured containers of each system")
	flag.Parse()
	if *sampleCount < 1 || *sampleCount > maxSampleCount {
		log.Fatalf("--samples is %d, expected 1 to %d", *sampleCount, maxSampleCount)
	}
	// The outer process outlasts a signal too, so that the inner one can remove its containers.
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGINT)
	os.Exit(dockertest.RunIsolated(func() int {
		if err := compareSystems(ctx, *executable, *sampleCount); err != nil {
			log.Print(err)
			return 1
		}
		return 0
	}))
}

func compareSystems(ctx context.Context, executable string, sampleCount int) (err error) {
	engine, err := dockertest.NewEngine(dockertest.EngineOptions{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, engine.Close()) }()
	registry := dockertest.NewRegistry()
	defer registry.Close()
	image, err := registry.PushProgram("program:1", v1.Config{Cmd: []string{"wait"}})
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
	// Quorate's containers are on a user-defined bridge, on which the engine also sets up a DNS server for each.
	const userNetwork = "user-defined"
	if _, err := engine.NetworkCreate(ctx, userNetwork, client.NetworkCreateOptions{Driver: "bridge"}); err != nil {
		return err
	}
	systems := []*system{newEngineSystem(engine, image, userNetwork), newEngineSystem(engine, image, "default"), quorate, swarm}
	if err := measureSystems(ctx, engine, systems, sampleCount); err != nil {
		return err
	}
	return printTable(ctx, engine, systems)
}

// measureSystems sends one request a second. The systems take turns in a random order, so that each sees the same number
// of containers on the engine.
func measureSystems(ctx context.Context, engine *dockertest.Engine, systems []*system, sampleCount int) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream := engine.Events(ctx, client.EventsListOptions{Filters: client.Filters{}.Add("type", "container").Add("event", "create", "start")})
	requestedAt := time.Now()
	for round := range warmUpCount + sampleCount {
		for _, index := range rand.Perm(len(systems)) {
			// The jitter keeps the requests out of phase with the systems' timers.
			if err := wait.Sleep(ctx, 900*time.Millisecond+rand.N(200*time.Millisecond)-time.Since(requestedAt)); err != nil {
				return err
			}
			s := systems[index]
			if s.prepare != nil {
				if err := s.prepare(ctx); err != nil {
					return err
				}
			}
			requestedAt = time.Now()
			if err := s.scaleUp(ctx, uint32(round+1)); err != nil {
				return fmt.Errorf("%s: %w", s.name, err)
			}
			createdAt, err := s.waitForEvent(stream, events.ActionCreate)
			if err != nil {
				return err
			}
			startedAt, err := s.waitForEvent(stream, events.ActionStart)
			if err != nil {
				return err
			}
			if round >= warmUpCount {
				s.createLatencies = append(s.createLatencies, createdAt.Sub(requestedAt))
				s.startLatencies = append(s.startLatencies, startedAt.Sub(requestedAt))
			}
		}
	}
	return nil
}

// waitForEvent returns the time of the next event of stream, which must be action on a container of s.
func (s *system) waitForEvent(stream client.EventsResult, action events.Action) (time.Time, error) {
	select {
	case event := <-stream.Messages:
		if owner := event.Actor.Attributes[systemLabel]; owner != s.name || event.Action != action {
			return time.Time{}, fmt.Errorf("the engine reports %q of %q, expected %q of %q", event.Action, owner, action, s.name)
		}
		return time.Unix(0, event.TimeNano), nil
	case err := <-stream.Err:
		return time.Time{}, err
	case <-time.After(startTimeout):
		return time.Time{}, fmt.Errorf("the engine reports no %q of %q within %v", action, s.name, startTimeout)
	}
}

// getPercentileMs returns a nearest-rank percentile.
func getPercentileMs(latencies []time.Duration, percent int) float64 {
	return slices.Sorted(slices.Values(latencies))[(len(latencies)*percent+99)/100-1].Seconds() * 1000
}

// printTable compares each system with the first.
func printTable(ctx context.Context, engine *dockertest.Engine, systems []*system) error {
	result, err := engine.Info(ctx, client.InfoOptions{})
	if err != nil {
		return err
	}
	info, sampleCount := result.Info, len(systems[0].startLatencies)
	if expected := len(systems) * (warmUpCount + sampleCount); info.ContainersRunning != expected {
		return fmt.Errorf("%d containers run, expected %d", info.ContainersRunning, expected)
	}
	fmt.Printf("From a request to the engine's start event, in ms; %d containers each; Docker Engine %s with %s on %d cores:\n\n",
		sampleCount, info.ServerVersion, info.Driver, info.NCPU)
	fmt.Println("| | p50 | p90 | maximum | p50 above the first row | p50 until the create event |\n| --- | ---: | ---: | ---: | ---: | ---: |")
	for _, s := range systems {
		medianMs := getPercentileMs(s.startLatencies, 50)
		fmt.Printf("| %s | %.1f | %.1f | %.1f | %.1f | %.1f |\n", s.name, medianMs, getPercentileMs(s.startLatencies, 90),
			getPercentileMs(s.startLatencies, 100), medianMs-getPercentileMs(systems[0].startLatencies, 50), getPercentileMs(s.createLatencies, 50))
	}
	return nil
}
