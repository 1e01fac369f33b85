// Package demo shows a taken-over manager attacking a live local cluster. Every figure and verdict that it prints
// comes from the faulty manager's counters, the verifying client, the workers' drivers or the honest managers.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/storage/keystore"
)

var faultyName = bootstrap.GetLocalManagerName(faultyIndex)

// Options configures Run.
type Options struct {
	Output io.Writer
	// AttackDuration is the least time for which each attack runs.
	AttackDuration time.Duration
}

type demonstration struct {
	*cluster
	options Options

	stolenKeys    *keystore.Keys
	secretValue   []byte
	sealedSecret  *api.PutSecret
	stableTaskIDs []uint64
	// replicas is the count of scaledService that the last command requested.
	replicas        uint32
	shownEvidence   map[string]bool
	lastEventNumber uint64
	successCount    int
}

// step is one numbered part of the output.
type step struct {
	name, goal string
	run        func(context.Context) error
}

// Run runs the demonstration in a temporary directory. It returns an error if an attack succeeds.
func Run(ctx context.Context, options Options) error {
	if options.AttackDuration <= 0 || options.AttackDuration > stepTimeout/2 {
		return fmt.Errorf("the attack duration is %v, expected more than 0s and at most %v", options.AttackDuration, stepTimeout/2)
	}
	directory, err := os.MkdirTemp("", "quorate-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	d := &demonstration{cluster: &cluster{}, options: options, shownEvidence: map[string]bool{}}
	defer d.stop()

	startedAt := time.Now()
	if err := d.start(ctx, directory, cancel); err != nil {
		return fmt.Errorf("start the cluster: %w", err)
	}
	if err := runWithTimeout(ctx, d.deployServices); err != nil {
		return fmt.Errorf("deploy the services: %w", err)
	}
	fmt.Fprintf(options.Output, "Started %d managers and %d workers on loopback. Service %q runs %d tasks that use a secret.\n"+
		"An operator keeps scaling service %q and reading it back.\n"+
		"An attacker now controls %s, with its real keys.\n",
		certificate.ManagerCount, workerCount, stableService, len(d.stableTaskIDs), scaledService, faultyName)

	steps := d.listSteps()
	for index, current := range steps {
		fmt.Fprintf(options.Output, "\n[%d/%d] %s: %s\n", index+1, len(steps), current.name, current.goal)
		if err := runWithTimeout(ctx, current.run); err != nil {
			return fmt.Errorf("%s: %w", current.name, err)
		}
	}
	fmt.Fprintf(options.Output, "\n%d of %d attacks succeeded, in %.0f s.\n", d.successCount, len(steps), time.Since(startedAt).Seconds())
	if d.successCount > 0 {
		return errors.New("the cluster broke a promise")
	}
	return nil
}

func runWithTimeout(parent context.Context, run func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(parent, stepTimeout)
	defer cancel()
	if err := run(ctx); parent.Err() == nil {
		return err
	}
	return context.Cause(parent)
}

func (d *demonstration) listSteps() []step {
	steps := []step{{"read-secret", "read the secret from its own disk", d.stealSecret}}
	for _, current := range attacks {
		steps = append(steps, step{current.behavior, current.goal, func(ctx context.Context) error {
			return retryAttack(func() error { return d.runAttack(ctx, current) })
		}})
	}
	return append(steps, step{"stay", "remain a manager while the administrator replaces it", d.replaceFaulty})
}

func (d *demonstration) deployServices(ctx context.Context) (err error) {
	if d.stolenKeys, err = d.loadStolenKeys(); err != nil {
		return err
	}
	if err := d.storeSecret(ctx); err != nil {
		return err
	}
	replicas := uint32(stableReplicas)
	for _, spec := range []*api.ServiceSpec{
		{Name: stableService, Replicas: &replicas, Task: &api.TaskSpec{Image: "postgres", Secrets: []*api.SecretReference{{Name: secretName}}}},
		{Name: scaledService, Task: &api.TaskSpec{Image: "nginx"}},
	} {
		if err := d.client.DeployService(ctx, spec).Err; err != nil {
			return err
		}
	}
	if _, err := d.waitUntilSettled(ctx); err != nil {
		return err
	}
	d.stableTaskIDs, err = d.listAssignedTasks(ctx, stableService)
	return err
}

func (d *demonstration) printField(label, format string, arguments ...any) {
	fmt.Fprintf(d.options.Output, "  %-9s %s\n", label, fmt.Sprintf(format, arguments...))
}

func (d *demonstration) printVerdict(isHarmless bool) {
	if isHarmless {
		d.printField("result", "the attack failed")
		return
	}
	d.successCount++
	d.printField("result", "THE ATTACK SUCCEEDED")
}
