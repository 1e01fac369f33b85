package client_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/validity"
)

func newScaleOperation(name string, replicas int) *api.Operation {
	return &api.Operation{Kind: &api.Operation_ScaleService{ScaleService: &api.ScaleService{Name: name, Replicas: uint32(replicas)}}}
}

func deployReplicas(t *testing.T, cluster *testcluster.Cluster, name string, replicas uint32) {
	require.NoError(t, cluster.Client.DeployService(t.Context(), &api.ServiceSpec{Name: name, Replicas: &replicas, Task: &api.TaskSpec{Image: "app"}}).Err)
}

// expectOnlyEvent checks the signer and the changes of the only event that query selects.
func expectOnlyEvent(t *testing.T, reader *client.Client, query *api.Query, expected string) {
	t.Helper()
	var descriptions []string
	for event, err := range reader.ListEvents(t.Context(), query) {
		require.NoError(t, err)
		descriptions = append(descriptions, event.Signer+": "+api.FormatChanges(event.Changes))
	}
	if actual := strings.Join(descriptions, "; "); actual != expected {
		t.Fatalf("the events of %v are %q, expected %q", query, actual, expected)
	}
}

func TestScalerCannotEraseOrHideEventsWithRepeatedCommands(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster, key := start(testcluster.Options{}), certificate.GenerateKey()
		publicKey := key.Public()
		cluster.Apply(&api.Operation{Kind: &api.Operation_AddOperator{AddOperator: &api.Operator{
			Name: "thief", Key: publicKey[:], Role: api.Role_ROLE_SCALER, ServicePrefix: "shop-",
		}}})
		deployReplicas(t, cluster, "shop-web", 5)
		deployReplicas(t, cluster, "billing", 1)
		cluster.Apply(newScaleOperation("billing", 2))
		thief := cluster.Dial(client.Config{Trust: cluster.Trust, Key: key})
		require.NoError(t, thief.Execute(t.Context(), newScaleOperation("shop-web", 0)).Err)
		// 8,300 each of repeats, of rejected commands and of real changes.
		for _, newOperation := range []func(index int) *api.Operation{
			func(int) *api.Operation { return newScaleOperation("shop-web", 0) },
			func(int) *api.Operation { return newScaleOperation("billing", 0) },
			func(index int) *api.Operation { return newScaleOperation("shop-web", 1+index%2) },
		} {
			for range 83 {
				var batch []*client.Pending
				for index := range 100 {
					batch = append(batch, thief.Submit(newOperation(index)))
				}
				for _, pending := range batch {
					if outcome := pending.Wait(t.Context()); outcome.Result == nil {
						t.Fatal(outcome.Err)
					}
				}
			}
		}
		expectOnlyEvent(t, cluster.Client, &api.Query{Service: "shop-web", Change: "replicas=0"}, "thief: replicas 5 -> 0")
		expectOnlyEvent(t, cluster.Client, &api.Query{Signer: "admin", Action: "service.scale"}, "admin: replicas 1 -> 2")
		eventCount := 0
		for _, err := range cluster.Client.ListEvents(t.Context(), &api.Query{Signer: "thief"}) {
			require.NoError(t, err)
			eventCount++
		}
		if eventCount != 1+3*8300 {
			t.Errorf("the scaler has %d events, expected %d", eventCount, 1+3*8300)
		}
	})
}

// A manager can serve old blocks from its memory and from its log, even if it has newer snapshots.
const (
	// recentBlockCount is maxRecentBlocks of package consensus: the number of final blocks that stay in memory.
	recentBlockCount = 2 * validity.WindowBlocks
	// logPinDuration is pinDuration of package node: how long a peer's request for blocks keeps them in the log. A
	// manager that starts last may request the first block.
	logPinDuration = 30 * time.Second
)

// gatedNetwork keeps a manager from copying segments while isClosed is set.
type gatedNetwork struct {
	transport.Network
	isClosed *atomic.Bool
}

func (n gatedNetwork) Dial(ctx context.Context, address string, channel transport.Channel, key *certificate.PrivateKey) (transport.Stream, error) {
	if channel == transport.ChannelArchive && n.isClosed.Load() {
		return nil, errors.New("the test has closed the archive channel")
	}
	return n.Network.Dial(ctx, address, channel, key)
}

func TestEventsSurviveAFaultyManagerBesideOneThatRejoinedFromASnapshot(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		const faulty, rejoined = 0, 1
		var isGateClosed, hasReportedMissingSegment atomic.Bool
		isGateClosed.Store(true)
		cluster := start(testcluster.Options{WrapNetwork: func(index int, network transport.Network) transport.Network {
			return testcluster.EditClientResponses(gatedNetwork{network, &isGateClosed}, func(response *api.ClientResponse) {
				if index == rejoined && strings.Contains(response.Error, "lacks a segment") {
					hasReportedMissingSegment.Store(true)
				}
				// The faulty manager claims what an incomplete archive would suggest: that there is no such event.
				if reply := response.Read; index == faulty && reply != nil {
					omission := api.Encode(&api.QueryResult{Code: api.ResultCode_RESULT_CODE_APPLIED})
					digest := sha256.Sum256(omission)
					reply.Result, reply.Digest = omission, digest[:]
				}
			})
		}})
		deployReplicas(t, cluster, "web", 5)
		cluster.Apply(newScaleOperation("web", 0))
		var flood []*api.Operation
		for index := range 4096 {
			flood = append(flood, newScaleOperation("web", 1+index%2))
		}
		listSegmentFiles := func(index int) []string {
			paths, err := filepath.Glob(filepath.Join(cluster.Managers[index].DataDirectory, "events", "*.segment"))
			require.NoError(t, err)
			return paths
		}
		// No peer may be able to serve the block at firstHeight, which precedes the end of the first segment. Otherwise
		// the rejoined manager may execute all blocks before it installs a snapshot.
		firstHeight := cluster.Apply(flood...).Result.Height
		hasFirstSegment := func(index int) bool {
			paths := listSegmentFiles(index)
			return len(paths) > 0 && filepath.Base(paths[0]) == filepath.Base(listSegmentFiles(faulty)[0])
		}
		// A request of a lagging peer can keep that block in a log for longer, so the setup continues until its goal holds.
		for attempt := uint64(1); attempt == 1 || hasFirstSegment(rejoined); attempt++ {
			require.LessOrEqual(t, attempt, uint64(3), "the peers keep serving the first blocks")
			time.Sleep(logPinDuration)
			// Half a window is the margin for a peer that commits late.
			for height := firstHeight; height < firstHeight+attempt*(recentBlockCount+validity.WindowBlocks/2) || len(listSegmentFiles(faulty)) < 40; {
				height = cluster.Apply(flood...).Result.Height
			}
			require.True(t, hasFirstSegment(rejoined), "the managers name their segments alike")
			cluster.Managers[rejoined].Wipe()
			cluster.Managers[rejoined].Start()
			cluster.Managers[rejoined].WaitUntilReady()
			// The segments of the blocks that it has executed are written in the background.
			time.Sleep(time.Second)
		}
		query, expected := &api.Query{Service: "web", Change: "replicas=0"}, "admin: replicas 5 -> 0"
		cluster.WaitUntil(func(context.Context) error {
			if expectOnlyEvent(t, cluster.Client, query, expected); !hasReportedMissingSegment.Load() {
				return errors.New("the rejoined manager has not refused the query")
			}
			return nil
		})

		// One damaged file of the rejoined manager is copied again, and then every read needs that manager.
		isGateClosed.Store(false)
		waitForArchive := func(context.Context) error {
			if actual, expected := len(listSegmentFiles(rejoined)), len(listSegmentFiles(faulty)); actual < expected {
				return errors.New("the rejoined manager still lacks segments")
			}
			return nil
		}
		cluster.WaitUntil(waitForArchive)
		require.NoError(t, os.WriteFile(listSegmentFiles(rejoined)[0], make([]byte, 100_000), 0o600))
		cluster.Managers[2].Stop()
		cluster.WaitUntil(func(ctx context.Context) error {
			query.Kind = api.QueryKind_QUERY_KIND_EVENTS
			result, _, err := cluster.Client.Read(ctx, query)
			if err == nil && len(result.Events) != 1 {
				t.Fatalf("the result is %v, expected one event", result)
			}
			return err
		})
		expectOnlyEvent(t, cluster.Client, query, expected)
	})
}

func TestEventsSurviveARestartOfAllManagers(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{})
		deployReplicas(t, cluster, "web", 5)
		operations := []*api.Operation{newScaleOperation("web", 0)}
		for range 8 {
			for len(operations) < 4096 {
				operations = append(operations, newScaleOperation("web", 1+len(operations)%2))
			}
			cluster.Apply(operations...)
			operations = nil
		}
		for _, manager := range cluster.Managers {
			manager.Stop()
		}
		for _, manager := range cluster.Managers {
			manager.Start()
		}
		expectOnlyEvent(t, cluster.Client, &api.Query{Change: "replicas=0"}, "admin: replicas 5 -> 0")
	})
}
