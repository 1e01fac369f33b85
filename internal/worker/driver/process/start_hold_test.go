package process

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/worker/driver"
)

func TestNoTaskStartsWhileTheManagersMayMoveItForABlockedDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := lo.Must(Open(Config{Directory: t.TempDir(), SkipsScanIfEmpty: true}))
		defer func() { require.NoError(t, d.Close()) }()
		// The invalid signal ends a start before it creates a process.
		request, recoveredAt := driver.Task{Identity: driver.Identity{ID: 1}, Spec: &api.TaskSpec{StopSignal: "INVALID"}}, time.Now()
		for _, isDiskBlocked := range []bool{true, false} {
			d.startHold.SetLacksEngine(isDiskBlocked)
			require.Equal(t, driver.Status{TaskID: 1}, d.Start(request))
		}
		require.NoError(t, d.Prepare(t.Context(), request))
		require.Greater(t, time.Since(recoveredAt), streampb.HeartbeatInterval)
		require.True(t, d.Start(request).Exited)
	})
}
