package manager_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/verify/inprocess"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/taskexec"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// echoRuntime is a driver whose exec processes copy their input to their output, and exit with 7 at its end.
type echoRuntime struct {
	inprocess.Driver
	startedCount, runningCount, completedCount atomic.Int32
}

func (r *echoRuntime) DialLoopback(context.Context, uint64, uint16) (*net.TCPConn, error) {
	return nil, errors.ErrUnsupported
}

func (r *echoRuntime) StartProcess(context.Context, uint64, taskexec.Command) (taskexec.Process, error) {
	r.startedCount.Add(1)
	r.runningCount.Add(1)
	reader, writer := io.Pipe()
	return &echoProcess{writer, reader, r}, nil
}

type echoProcess struct {
	*io.PipeWriter
	reader  *io.PipeReader
	runtime *echoRuntime
}

func (p *echoProcess) CloseWrite() error {
	p.runtime.completedCount.Add(1)
	return p.PipeWriter.Close()
}

func (p *echoProcess) Resize(context.Context, *workerpb.TerminalSize) {}

func (p *echoProcess) CopyOutput(stdout, _ io.Writer) error {
	_, err := io.Copy(stdout, p.reader)
	return err
}

func (p *echoProcess) Wait(context.Context) (int, error) { return 7, nil }

func (p *echoProcess) Close() error {
	p.runtime.runningCount.Add(-1)
	return p.reader.Close()
}

// execCluster has the task web.1, the deployer alice, and a first manager whose Exec streams the test can intercept.
type execCluster struct {
	*testcluster.Cluster
	t        *testing.T
	runtime  *echoRuntime
	aliceKey *certificate.PrivateKey
	alice    *client.Client

	mutex sync.Mutex
	// editChunk, unless nil, returns what the first manager sends in place of each chunk.
	editChunk func(chunk *workerpb.ExecChunk, isToWorker bool) []*workerpb.ExecChunk
	// keepsStreamsOpen makes that manager ignore its own decision to end a session.
	keepsStreamsOpen atomic.Bool
	// workerStream is that manager's end of the worker's stream.
	workerStream transport.Stream
	// These, unless nil, serve Exec streams in place of that manager.
	interceptWorker, interceptOperator func(context.Context, transport.Stream)
}

var webTask = &api.TaskReference{Service: "web", Slot: 1}

func runWithExecCluster(t *testing.T, options testcluster.Options, test func(t *testing.T, c *execCluster)) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		c := &execCluster{t: t, aliceKey: certificate.GenerateKey()}
		options.WrapNetwork = func(index int, network transport.Network) transport.Network {
			if index == 0 {
				return execNetwork{network, c}
			}
			return network
		}
		c.Cluster = start(options)
		worker, publicKey := c.AddContainerWorker("worker1"), c.aliceKey.Public()
		c.runtime = &echoRuntime{Driver: worker.Driver}
		worker.Driver = c.runtime
		worker.Start()
		spec := &api.ServiceSpec{Name: "web", Task: &api.TaskSpec{Image: "web@sha256:" + strings.Repeat("0", 64), Container: &api.ContainerSpec{}}}
		c.Apply(&api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}},
			&api.Operation{Kind: &api.Operation_AddOperator{AddOperator: &api.Operator{Name: "alice", Key: publicKey[:], Role: api.Role_ROLE_DEPLOYER}}})
		c.WaitForService("web", 1)
		c.alice = c.Dial(client.Config{Key: c.aliceKey, Trust: c.Trust})
		// Each test begins once the first manager relays.
		c.WaitUntil(func(context.Context) error {
			_, err := c.runEcho(strings.NewReader(""))
			return err
		})
		c.waitForProcesses(0)
		c.runtime.startedCount.Store(0)
		c.runtime.completedCount.Store(0)
		test(t, c)
	})
}

func (c *execCluster) configure(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
}

// runEcho runs a process through the first manager, and returns its output.
func (c *execCluster) runEcho(input io.Reader) (string, error) {
	var output bytes.Buffer
	exitCode, err := c.alice.Exec(c.t.Context(), webTask, client.ExecOptions{
		Command: []string{"cat", "secret-argument"}, Environment: []string{"KEY=secret-variable"}, Stdin: input, Stdout: &output,
		Manager: c.Managers[0].Identity.Name,
	})
	if err == nil && exitCode != 7 {
		c.t.Errorf("exit code is %d, expected 7", exitCode)
	}
	return output.String(), err
}

// startEcho returns once the process runs. Its input stays open until the end of the test.
func (c *execCluster) startEcho() <-chan error {
	reader, writer := io.Pipe()
	c.t.Cleanup(func() { _ = writer.Close() })
	results := make(chan error, 1)
	go func() {
		_, err := c.runEcho(reader)
		results <- err
	}()
	c.waitForProcesses(1)
	return results
}

func (c *execCluster) waitForProcesses(count int32) {
	c.t.Helper()
	testcluster.WaitUntil(c.t, func() error {
		if c.runtime.runningCount.Load() != count {
			return errors.New("the number of running processes differs")
		}
		return nil
	})
}

// commitGrant returns a grant to alice for clientKey.
func (c *execCluster) commitGrant(clientKey *certificate.PrivateKey, isRenewal bool) client.Outcome {
	publicKey := clientKey.Public()
	access := &api.GrantExecAccess{Task: webTask, ClientKey: publicKey[:], Program: "cat", IsRenewal: isRenewal}
	outcome := c.alice.Execute(c.t.Context(), &api.Operation{Kind: &api.Operation_GrantExecAccess{GrantExecAccess: access}})
	require.NoError(c.t, outcome.Err)
	return outcome
}

// callWorkerAsManager makes the worker open an Exec stream to the first manager, of which the test then holds the end.
func (c *execCluster) callWorkerAsManager() transport.Stream {
	streams := make(chan transport.Stream, 1)
	c.configure(func() {
		c.interceptWorker = func(ctx context.Context, stream transport.Stream) {
			if stream.Receive(&workerpb.ExecOpening{}) == nil {
				streams <- stream
				<-ctx.Done()
			}
		}
		c.workerStream.Send(&workerpb.WorkerResponse{ExecOfferId: 1})
	})
	defer c.configure(func() { c.interceptWorker = nil })
	return <-streams
}

type execNetwork struct {
	transport.Network
	cluster *execCluster
}

func (n execNetwork) Serve(ctx context.Context, listener net.Listener, getKey func() *certificate.PrivateKey, handler transport.Handler) error {
	c := n.cluster
	return n.Network.Serve(ctx, listener, getKey, func(ctx context.Context, channel transport.Channel, stream transport.Stream) {
		var intercept func(context.Context, transport.Stream)
		isWorker := stream.PeerKey() != c.aliceKey.Public()
		c.configure(func() {
			if intercept = c.interceptOperator; isWorker {
				intercept = c.interceptWorker
			}
			if channel == transport.ChannelWorker {
				c.workerStream = stream
			}
		})
		switch {
		case channel != transport.ChannelExec:
			handler(ctx, channel, stream)
		case intercept != nil:
			intercept(ctx, stream)
		default:
			handler(ctx, channel, &execStream{stream, c, isWorker})
		}
	})
}

type execStream struct {
	transport.Stream
	cluster  *execCluster
	isWorker bool
}

func (s *execStream) Send(message api.Message) {
	chunks := []*workerpb.ExecChunk{message.(*workerpb.ExecChunk)}
	s.cluster.configure(func() {
		if s.cluster.editChunk != nil {
			chunks = s.cluster.editChunk(chunks[0], s.isWorker)
		}
	})
	for _, chunk := range slices.DeleteFunc(chunks, func(chunk *workerpb.ExecChunk) bool { return chunk.Error != "" && s.cluster.keepsStreamsOpen.Load() }) {
		s.Stream.Send(chunk)
	}
}

func (s *execStream) Close() {
	if !s.cluster.keepsStreamsOpen.Load() {
		s.Stream.Close()
	}
}
