package docker

import (
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/worker/network/overlay"
)

func TestRecordOfAnAttachedTaskHasItsAddress(t *testing.T) {
	const address = 10<<24 | 2
	e := newFakeEngine(t)
	e.launchTask(createTask(1))
	require.Zero(t, e.restartAgent()[0].Address)
	e.Driver.mutex.Lock()
	e.tasks[1].Attachment = &overlay.Attachment{Address: overlay.ConvertAddress(address)}
	e.Driver.mutex.Unlock()
	require.EqualValues(t, address, lo.Must(e.Attach(e.recordStatus))[0].Address)
}
