package backfill

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/manager/archive"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/manager/statestore"
)

func TestDamagedSegmentThatNobodyReadsCountsAsMissing(t *testing.T) {
	chain, directory := managertest.NewChain(t), t.TempDir()
	writer := archive.New(directory)
	spec := &api.ServiceSpec{Name: "web", Task: &api.TaskSpec{Image: "nginx"}}
	chain.Apply(&api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}})
	scale := &api.Operation{Kind: &api.Operation_ScaleService{ScaleService: &api.ScaleService{Name: "web"}}}
	for len(slices.Collect(chain.State.ListSegments())) < 3 {
		writer.Add(chain.Apply(slices.Repeat([]*api.Operation{scale}, 4096)...).SealedSegments)
	}
	require.NoError(t, writer.Flush())
	paths, err := filepath.Glob(filepath.Join(directory, "*.segment"))
	require.NoError(t, err)

	synctest.Test(t, func(t *testing.T) {
		// A negative offset counts from the end.
		flipByte := func(path string, offset int) {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			content[(offset+len(content))%len(content)] ^= 1
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
		b := New(Config{CheckReady: func() error { return nil }, States: statestore.New(), Archive: archive.New(directory), Logger: slog.New(slog.DiscardHandler)})
		require.Positive(t, b.CountMissingSegments(), "without a state")
		b.config.States.Publish(&statestore.Committed{State: chain.State})
		require.Positive(t, b.CountMissingSegments(), "before the verification")

		flipByte(paths[0], 1000)
		flipByte(paths[1], -10)
		go b.runVerifier(t.Context())
		time.Sleep(time.Second)
		require.EqualValues(t, 2, b.CountMissingSegments(), "damage in a filter and in a body, from before the start")

		flipByte(paths[2], -10)
		time.Sleep(verificationInterval + time.Minute)
		require.EqualValues(t, 3, b.CountMissingSegments(), "damage after the start")
	})
}

func TestSegmentsCountAsMissingUntilTheManagerHasCaughtUp(t *testing.T) {
	chain, directory := managertest.NewChain(t), t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		var isReady atomic.Bool
		b := New(Config{States: statestore.New(), Archive: archive.New(directory), CheckReady: func() error {
			if !isReady.Load() {
				return errors.New("the manager is catching up")
			}
			return nil
		}})
		b.config.States.Publish(&statestore.Committed{State: chain.State})
		go b.runVerifier(t.Context())
		for _, expected := range []int64{1, 0, 1} {
			isReady.Store(expected == 0)
			time.Sleep(time.Minute)
			require.Equal(t, expected, b.CountMissingSegments())
		}
	})
}
