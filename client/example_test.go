package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
)

// The examples of methods use c and ctx. TestExamplesRunOnACluster sets c.
var (
	c   *client.Client
	ctx = context.Background()
)

// Connect as an operator, deploy a service, scale it and read it.
func Example() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	config, err := client.LoadConfig("admin.yaml")
	if err != nil {
		panic(err)
	}
	c, err := client.Dial(ctx, config)
	if err != nil {
		panic(err)
	}
	defer c.Close()

	spec := &api.ServiceSpec{Name: "web", Replicas: new(uint32(3)), Task: &api.TaskSpec{Image: "nginx"}}
	if outcome := c.DeployService(ctx, spec); outcome.Err != nil {
		panic(outcome.Err)
	}
	if outcome := c.ScaleService(ctx, "web", 20); outcome.Err != nil {
		panic(outcome.Err)
	}
	// The read reflects both commands. The tasks start afterwards.
	service, err := c.GetService(ctx, "web")
	if err != nil {
		panic(err)
	}
	fmt.Printf("%d of %d replicas are running\n", service.RunningTasks, service.DesiredTasks)
}

// Scale two services in one atomic command, and handle each outcome.
func ExampleClient_Execute() {
	newScaleOperation := func(name string, replicas uint32) *api.Operation {
		return &api.Operation{Kind: &api.Operation_ScaleService{ScaleService: &api.ScaleService{Name: name, Replicas: replicas}}}
	}
	switch outcome := c.Execute(ctx, newScaleOperation("blue", 0), newScaleOperation("green", 10)); outcome.Status {
	case client.StatusApplied:
		fmt.Println("applied at height", outcome.Result.Height)
	case client.StatusRejected:
		fmt.Println("nothing has changed, so fix the command:", outcome.Err)
	case client.StatusRefused:
		fmt.Println("nothing was sent, so it is safe to submit the command again:", outcome.Err)
	case client.StatusUnknown:
		fmt.Println("it may still apply, so pass its ID to LookUpOutcome:", outcome.CommandID)
	}
}

// Send many commands without waiting for each. They apply in the order of the calls.
func ExampleClient_Submit() {
	var commands []*client.Pending
	for _, name := range []string{"web", "api", "cache"} {
		commands = append(commands, c.Submit(&api.Operation{Kind: &api.Operation_RemoveService{RemoveService: &api.RemoveService{Name: name}}}))
	}
	for _, pending := range commands {
		if outcome := pending.Wait(ctx); outcome.Err != nil {
			log.Print(outcome.Err)
		}
	}
}

// Distinguish a service that does not exist from a cluster without a quorum.
func ExampleClient_GetService() {
	switch service, err := c.GetService(ctx, "web"); {
	case err == nil:
		fmt.Println("revision", service.Revision)
	case client.GetResultCode(err) == api.ResultCode_RESULT_CODE_NOT_FOUND:
		fmt.Println("the service does not exist")
	case errors.Is(err, client.ErrRefused):
		fmt.Println("no verified result:", err)
	default:
		log.Print(err)
	}
}

// Wait until a command has taken effect on the workers.
func ExampleClient_Watch() {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel() // This ends the watch.
	outcome := c.ScaleService(ctx, "web", 20)
	if outcome.Err != nil {
		panic(outcome.Err)
	}
	query := &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: "web", OmitTasks: true}
	for update := range c.Watch(ctx, query, outcome.Result.Height) {
		if update.Err != nil {
			log.Print(update.Err) // The watch continues.
		} else if service := update.Result.Services[0]; service.RunningTasks == service.DesiredTasks {
			fmt.Println("all replicas are running")
			return
		}
	}
}

// Print the events of a service.
func ExampleClient_ListEvents() {
	for event, err := range c.ListEvents(ctx, &api.Query{Service: "web"}) {
		if err != nil {
			panic(err)
		}
		fmt.Println(event.Number, event.Signer, api.FormatChanges(event.Changes))
	}
}

// Store a secret. The client encrypts it, and no single manager can read it.
func ExampleClient_PutSecret() {
	value, err := os.ReadFile("password.txt")
	if err != nil {
		panic(err)
	}
	if outcome := c.PutSecret(ctx, "password", value, api.WriteMode_WRITE_MODE_CREATE, nil); outcome.Err != nil {
		panic(outcome.Err)
	}
}

// Print the last lines that each task of a service has written.
func ExampleClient_ReadLogs() {
	err := c.ReadLogs(ctx, "web", client.LogOptions{TailLines: 10}, func(line client.LogLine) error {
		if line.Err != nil {
			log.Printf("output of task %d is missing: %v", line.TaskID, line.Err)
			return nil
		}
		_, err := fmt.Printf("%d: %q\n", line.TaskID, line.Text)
		return err
	})
	if err != nil {
		panic(err)
	}
}

// Verify a backup offline.
func ExampleVerifyBackup() {
	config, err := client.LoadConfig("admin.yaml")
	if err != nil {
		panic(err)
	}
	file, err := os.Open("cluster.backup")
	if err != nil {
		panic(err)
	}
	defer file.Close()
	info, err := client.VerifyBackup(file, io.Discard)
	if err != nil {
		panic(err)
	}
	// Anyone can sign a backup of a cluster of their own, so compare both with known values.
	if info.Trust.ClusterID() != config.Trust.ClusterID() || info.Signer != config.Key.Public() {
		panic("the backup is of another cluster or by another administrator")
	}
	fmt.Println("valid at height", info.Checkpoint.Height)
}
