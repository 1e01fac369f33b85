package invariants

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"slices"
	"testing"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/frontend/cli"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/worker"
	"github.com/quorate/quorate/internal/worker/driver/process"
)

// TestMain lets the test binary act as each program that the tests start.
func TestMain(m *testing.M) {
	switch append(os.Args, "")[1] {
	case "manager", "worker":
		os.Exit(cli.Main())
	case "partitioned-worker":
		panic(runPartitionedWorker(os.Args[2]))
	case "server":
		panic(runServer(os.Args[2], os.Args[3]))
	}
	// A development cluster registers itself there.
	stateDirectory := lo.Must(os.MkdirTemp("", "invariants"))
	defer os.RemoveAll(stateDirectory)
	if err := os.Setenv("XDG_STATE_HOME", stateDirectory); err != nil {
		panic(err)
	}
	m.Run()
}

// directNetwork opens no Forward stream, as if the managers had reached their limit of those.
type directNetwork struct{ transport.Network }

func (n directNetwork) Dial(ctx context.Context, address string, channel transport.Channel, key *certificate.PrivateKey) (transport.Stream, error) {
	if channel == transport.ChannelForward {
		return nil, errors.New("no manager forwards the connection")
	}
	return n.Network.Dial(ctx, address, channel, key)
}

// runPartitionedWorker is the agent of directory, without a direct or forwarded route to managers 2 and 3.
func runPartitionedWorker(directory string) error {
	identity := lo.Must(bootstrap.LoadWorker(directory))
	tasks := lo.Must(process.Open(process.Config{Directory: bootstrap.GetTaskDirectory(directory), AllowCommands: true}))
	return lo.Must(worker.New(worker.Config{
		Name: identity.Name, Key: identity.Key, Trust: identity.Trust, DataDirectory: directory, Driver: tasks,
		Network: directNetwork{transport.NewNetwork(func(ctx context.Context, address string) (net.Conn, error) {
			if slices.ContainsFunc(identity.Trust.Current().Set().Managers[2:], func(manager *api.Manager) bool { return manager.Address == address }) {
				return nil, errors.New("no route to the manager")
			}
			return (&net.Dialer{}).DialContext(ctx, "tcp", address)
		})},
	})).Run(context.Background())
}

// runServer is a task that serves port on its worker's address. SIGTERM ends it at once, with its open requests.
func runServer(port, readyPrefix string) error {
	listener := lo.Must(net.Listen("tcp", net.JoinHostPort(getWorkerAddress(os.Getenv("WORKER")), port)))
	if err := os.WriteFile(readyPrefix+os.Getenv("QUORATE_TASK_ID"), nil, 0o600); err != nil {
		return err
	}
	return http.Serve(listener, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
}
