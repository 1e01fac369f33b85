package overlay

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/worker/network/discovery"
	"github.com/quorate/quorate/internal/worker/network/peering"
)

var _ discovery.DataPath = (*Router)(nil)

func TestNewTaskWaitsForACurrentCopyOfItsNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &Router{
			routeTable: peering.NewTable(),
			changed:    wait.NewSignal(), selectionsChanged: wait.NewSignal(),
			tasks: map[uint64]*localTask{}, pending: inputs{tasks: map[uint64]*localTask{}},
		}
		require.Empty(t, r.TakeRefreshes())
		r.ApplyView(certificate.PublicKey{}, discovery.View{{Scope: "a"}: nil})
		version, startedAt := r.AddTask(1, &Attachment{Networks: []string{"a"}}), time.Now()
		refreshes := r.TakeRefreshes()
		require.Len(t, refreshes, 1)
		require.Equal(t, version, r.waitForRefreshes(t.Context(), r.tasks[1], version))
		require.Equal(t, refreshTimeout, time.Since(startedAt))

		time.AfterFunc(time.Second, func() {
			r.ApplyView(certificate.PublicKey{}, discovery.View{{Scope: "a"}: nil})
			close(refreshes[0].Done)
		})
		require.Greater(t, r.waitForRefreshes(t.Context(), r.tasks[1], version), version)
		require.Equal(t, refreshTimeout+time.Second, time.Since(startedAt))
	})
}
