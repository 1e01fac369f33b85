package manager_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/archive"
	"github.com/quorate/quorate/internal/manager/requestgroup"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// archiveNetwork passes each dialed archive stream through wrap, which may refuse it.
type archiveNetwork struct {
	transport.Network
	wrap func(address string, stream transport.Stream) (transport.Stream, error)
}

func (n archiveNetwork) Dial(ctx context.Context, address string, channel transport.Channel, key *certificate.PrivateKey) (transport.Stream, error) {
	stream, err := n.Network.Dial(ctx, address, channel, key)
	if err != nil || channel != transport.ChannelArchive {
		return stream, err
	}
	return n.wrap(address, stream)
}

// stallingStream turns each response into one that lacks the segment, and delivers it just before the timeout.
type stallingStream struct {
	transport.Stream
	isClosed, hasRequested atomic.Bool
}

func (s *stallingStream) Send(message api.Message) {
	if _, isRequest := message.(*statepb.SegmentRequest); isRequest {
		s.hasRequested.Store(true)
		message = &statepb.SegmentRequest{}
	}
	s.Stream.Send(message)
}

func (s *stallingStream) Receive(message api.Message) error {
	for start := time.Now(); s.hasRequested.Load() && !s.isClosed.Load() && time.Since(start) < requestgroup.Timeout-time.Second; {
		time.Sleep(100 * time.Millisecond)
	}
	return s.Stream.Receive(message)
}

func (s *stallingStream) Close() {
	s.isClosed.Store(true)
	s.Stream.Close()
}

func TestStallingPeerCannotDelayTheBackfillAfterHonestPeersFailedOnce(t *testing.T) {
	t.Parallel()
	const faulty, damaged, segmentCount = 0, 1, 6
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		var faultyAddress atomic.Value
		var honestDialCount atomic.Int32
		cluster := start(testcluster.Options{WrapNetwork: func(_ int, network transport.Network) transport.Network {
			return archiveNetwork{network, func(address string, stream transport.Stream) (transport.Stream, error) {
				if address == faultyAddress.Load() {
					return &stallingStream{Stream: stream}, nil
				}
				if honestDialCount.Add(1) <= 2 {
					stream.Close()
					return nil, errors.New("the first dial of an honest peer fails")
				}
				return stream, nil
			}}
		}})
		faultyAddress.Store(cluster.Managers[faulty].Identity.Address)
		listSegmentFiles := func() []string {
			paths, err := filepath.Glob(filepath.Join(cluster.Managers[damaged].DataDirectory, archive.DirectoryName, "*.segment"))
			require.NoError(t, err)
			return paths
		}
		cluster.Apply(newDeployOperation(0))
		scale := &api.Operation{Kind: &api.Operation_ScaleService{ScaleService: &api.ScaleService{Name: "web"}}}
		for len(listSegmentFiles()) < segmentCount {
			cluster.Apply(slices.Repeat([]*api.Operation{scale}, 4096)...)
		}
		paths := listSegmentFiles()
		for _, path := range paths {
			require.NoError(t, os.Remove(path))
		}
		// The periodic check finds the files missing.
		for deadline := time.Now().Add(time.Minute); honestDialCount.Load() < 2; time.Sleep(time.Second) {
			require.True(t, time.Now().Before(deadline), "the manager has not dialed its peers")
		}
		// The faulty peer takes 9 s for each response.
		for deadline := time.Now().Add(20 * time.Second); len(listSegmentFiles()) < len(paths); time.Sleep(time.Second) {
			require.True(t, time.Now().Before(deadline), "the archive has %d of %d segments", len(listSegmentFiles()), len(paths))
		}
	})
}
