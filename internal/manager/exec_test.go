package manager_test

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/taskexec"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// All durations in this file are virtual.

func TestExecReachesAWorkerBehindConcentratorsAtTheRateLimit(t *testing.T) {
	runWithExecCluster(t, testcluster.Options{Concentrators: 1}, func(t *testing.T, c *execCluster) {
		input := make([]byte, 6<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(input)
		startedAt := time.Now()
		output, err := c.runEcho(bytes.NewReader(input))
		require.NoError(t, err)
		require.True(t, output == string(input), "the output differs from the input")
		require.InEpsilon(t, 8<<20, 2*float64(len(input))/time.Since(startedAt).Seconds(), 0.1, "bytes per second")
	})
}

func forbidExec(c *execCluster) {
	c.Apply(&api.Operation{Kind: &api.Operation_UpdateOperator{UpdateOperator: &api.UpdateOperator{Name: "alice", NoExec: new(true)}}})
}

// The session without renewals has a relay that keeps it open. The renewed one has blocked streams in both directions.
func TestExecSessionOutlastsItsGrantOnlyIfRenewed(t *testing.T) {
	runWithExecCluster(t, testcluster.Options{}, func(t *testing.T, c *execCluster) {
		c.keepsStreamsOpen.Store(true)
		forbiddenResult := c.startEcho()
		forbidExec(c)
		reader, writer := io.Pipe()
		go func() {
			_, err := c.Client.Exec(t.Context(), webTask, client.ExecOptions{
				Command: []string{"cat"}, Stdin: bytes.NewReader(make([]byte, 5<<20)), Stdout: writer, Manager: c.Managers[1].Identity.Name,
			})
			writer.CloseWithError(err)
		}()
		time.Sleep(62 * time.Second)
		require.Error(t, <-forbiddenResult)
		require.EqualValues(t, 1, c.runtime.runningCount.Load(), "running processes")
		require.Zero(t, c.runtime.completedCount.Load(), "processes that have read all input")
		byteCount, err := io.Copy(io.Discard, reader)
		require.NoError(t, err)
		require.EqualValues(t, 5<<20, byteCount)
	})
}

func TestExecAvoidsAManagerThatRelaysNothing(t *testing.T) {
	runWithExecCluster(t, testcluster.Options{}, func(t *testing.T, c *execCluster) {
		c.configure(func() { c.editChunk = func(*workerpb.ExecChunk, bool) []*workerpb.ExecChunk { return nil } })
		startedAt := time.Now()
		exitCode, err := c.alice.Exec(t.Context(), webTask, client.ExecOptions{Command: []string{"cat"}, Stdin: strings.NewReader("")})
		require.NoError(t, err)
		require.Equal(t, 7, exitCode)
		require.Less(t, time.Since(startedAt), time.Second)
		require.EqualValues(t, 1, c.runtime.startedCount.Load())
	})
}

func TestExecProcessEndsWithItsAuthorization(t *testing.T) {
	suspend := func(c *execCluster) {
		c.Apply(&api.Operation{Kind: &api.Operation_SuspendOperator{SuspendOperator: &api.SuspendOperator{Name: "alice"}}})
	}
	for name, test := range map[string]struct {
		isRelayFaulty bool
		revoke        func(*execCluster)
		timeout       time.Duration
	}{
		"suspension":                  {false, suspend, 2 * time.Second},
		"suspension with a bad relay": {true, suspend, 2 * time.Second},
		"no-exec":                     {false, forbidExec, 2 * time.Second},
		"loss of the relay":           {false, func(c *execCluster) { c.Managers[0].Stop() }, 2 * time.Second},
		"loss of the lease":           {true, func(c *execCluster) { c.Managers[1].Stop(); c.Managers[2].Stop() }, 10 * time.Second},
		"stop of the agent":           {false, func(c *execCluster) { c.Workers[0].Stop() }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runWithExecCluster(t, testcluster.Options{}, func(t *testing.T, c *execCluster) {
				c.keepsStreamsOpen.Store(test.isRelayFaulty)
				result := c.startEcho()
				test.revoke(c)
				time.Sleep(test.timeout)
				require.Zero(t, c.runtime.runningCount.Load(), "running processes")
				require.Zero(t, c.runtime.completedCount.Load(), "processes that have seen the end of their input")
				require.Error(t, <-result)
			})
		})
	}
}

func TestFaultyManagerCannotReadOrReplayAnExecStream(t *testing.T) {
	runWithExecCluster(t, testcluster.Options{}, func(t *testing.T, c *execCluster) {
		var recorded []byte
		var operatorChunks []*workerpb.ExecChunk
		c.configure(func() {
			c.editChunk = func(chunk *workerpb.ExecChunk, isToWorker bool) []*workerpb.ExecChunk {
				if recorded = append(recorded, api.Encode(chunk)...); isToWorker {
					operatorChunks = append(operatorChunks, chunk)
				}
				return []*workerpb.ExecChunk{chunk}
			}
		})
		output, err := c.runEcho(strings.NewReader("secret-input"))
		require.NoError(t, err)
		require.Equal(t, "secret-input", output)
		c.configure(func() { c.editChunk = nil })
		require.NotEmpty(t, operatorChunks)
		require.NotContains(t, string(recorded), "secret-")

		stream := c.callWorkerAsManager()
		for _, chunk := range operatorChunks {
			stream.Send(chunk)
		}
		// The worker closes the stream.
		for err == nil {
			err = stream.Receive(&workerpb.ExecChunk{})
		}
		require.EqualValues(t, 1, c.runtime.startedCount.Load())
	})
}

func TestFaultyManagerCannotAlterAnExecStream(t *testing.T) {
	input := strings.Repeat("0123456789", 10_000)
	type chunks = []*workerpb.ExecChunk
	attacks := map[string]func(*workerpb.ExecChunk) chunks{
		"flip":     func(chunk *workerpb.ExecChunk) chunks { chunk.Data[100] ^= 1; return chunks{chunk} },
		"drop":     func(*workerpb.ExecChunk) chunks { return nil },
		"repeat":   func(chunk *workerpb.ExecChunk) chunks { return chunks{chunk, chunk} },
		"truncate": func(chunk *workerpb.ExecChunk) chunks { return chunks{chunk, {Error: io.EOF.Error()}} },
	}
	runWithExecCluster(t, testcluster.Options{}, func(t *testing.T, c *execCluster) {
		for name, attack := range attacks {
			for _, attacksInput := range []bool{true, false} {
				largeCount := 0
				c.runtime.completedCount.Store(0)
				c.configure(func() {
					c.editChunk = func(chunk *workerpb.ExecChunk, isToWorker bool) chunks {
						if len(chunk.Data) > 16_000 && isToWorker == attacksInput {
							if largeCount++; largeCount == 3 {
								return attack(chunk)
							}
						}
						return chunks{chunk}
					}
				})
				output, err := c.runEcho(strings.NewReader(input))
				require.Error(t, err, name)
				require.True(t, strings.HasPrefix(input, output), "%s: the output is no prefix of the input", name)
				if c.waitForProcesses(0); attacksInput {
					require.Zero(t, c.runtime.completedCount.Load(), "%s: processes that have seen the end of their input", name)
				}
			}
		}
	})
}

func TestFaultyManagerCannotOpenAnExecSession(t *testing.T) {
	runWithExecCluster(t, testcluster.Options{}, func(t *testing.T, c *execCluster) {
		clientKey, managerKey := certificate.GenerateKey(), certificate.GenerateKey()
		granted := c.commitGrant(clientKey, false)
		runWith := func(key *certificate.PrivateKey, receipt *api.Receipt) error {
			session, err := taskexec.Connect(taskexec.NewTunnel(t.Context(), c.callWorkerAsManager(), nil), key)
			require.NoError(t, err)
			_, err = session.Run(granted.Result.ExecGrant, &workerpb.ExecRequest{Grant: receipt}, taskexec.Streams{Input: strings.NewReader("")})
			return err
		}
		forgedResult, publicKey := granted.Result.CloneVT(), managerKey.Public()
		forgedResult.ExecGrant.Access.ClientKey = publicKey[:]
		forged := granted.Receipt.CloneVT()
		forged.Result = api.Encode(forgedResult)
		other := c.Apply(&api.Operation{Kind: &api.Operation_ScaleService{ScaleService: &api.ScaleService{Name: "web", Replicas: 1}}})

		require.ErrorContains(t, runWith(managerKey, nil), "exec grant")
		require.ErrorContains(t, runWith(managerKey, granted.Receipt), "another client key")
		require.ErrorContains(t, runWith(managerKey, forged), "exec grant")
		require.ErrorContains(t, runWith(managerKey, other.Receipt), "no exec grant")
		require.Zero(t, c.runtime.startedCount.Load())

		// Even the holder of the client key starts only the one process that an event records.
		require.NoError(t, runWith(clientKey, granted.Receipt))
		require.ErrorContains(t, runWith(clientKey, granted.Receipt), "already started")
		require.ErrorContains(t, runWith(clientKey, c.commitGrant(clientKey, true).Receipt), "is a renewal")
		require.EqualValues(t, 1, c.runtime.startedCount.Load())
	})
}

// permissiveAuthority lets a manager's imitation of a worker accept every grant.
type permissiveAuthority struct {
	managers *certificate.Managers
	calls    chan struct{}
}

func (a permissiveAuthority) GetManagers() (*certificate.Managers, int64, error) {
	a.calls <- struct{}{}
	return a.managers, 0, nil
}

func (permissiveAuthority) CheckAccess(*api.ExecGrant) error { return nil }

func TestFaultyManagerCannotImitateTheWorker(t *testing.T) {
	runWithExecCluster(t, testcluster.Options{}, func(t *testing.T, c *execCluster) {
		authority := permissiveAuthority{c.Trust.Current(), make(chan struct{}, 100)}
		imitation := &taskexec.Server{Key: certificate.GenerateKey(), Authority: authority, Runtime: c.runtime}
		c.configure(func() {
			c.interceptOperator = func(ctx context.Context, stream transport.Stream) {
				if stream.Receive(&workerpb.ExecOpening{}) == nil {
					_ = imitation.Serve(taskexec.NewTunnel(ctx, stream, nil))
				}
			}
		})
		_, err := c.runEcho(strings.NewReader("secret-input"))
		require.ErrorContains(t, err, "not that of the task's worker")
		require.Empty(t, authority.calls, "requests that the imitation has received")
	})
}

func TestManagerBoundsTheExecSessionsOfAKey(t *testing.T) {
	runWithExecCluster(t, testcluster.Options{}, func(t *testing.T, c *execCluster) {
		openTunnel := func(key *certificate.PrivateKey) (*taskexec.Tunnel, error) {
			tunnel, err := taskexec.DialTunnel(t.Context(), c.NewNetwork(), key, c.Managers[0].Identity, &workerpb.ExecOpening{Task: webTask}, nil)
			require.NoError(t, err)
			_, err = taskexec.Connect(tunnel, key)
			return tunnel, err
		}
		_, err := openTunnel(certificate.GenerateKey())
		require.ErrorContains(t, err, "not the key of an operator")
		time.Sleep(time.Second)
		for range 32 {
			_, err := openTunnel(c.aliceKey)
			require.NoError(t, err)
		}
		_, err = openTunnel(c.aliceKey)
		require.ErrorContains(t, err, "exec_sessions")
	})
}
