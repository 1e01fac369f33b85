package volumestore

import (
	"errors"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/knownissue"
)

func TestRetriedCreationRefusesAForeignVolume(t *testing.T) {
	control := newFixture(t)
	control.engine.names["data"], control.engine.foreignNames = true, map[string]bool{"data": true}
	require.Error(t, control.createCopy(1, pluginVolume), "without an outage of the plugin")

	f := newFixture(t)
	f.engine.createError = errors.New("the plugin does not respond")
	require.Error(t, f.createCopy(1, pluginVolume))
	f.engine.createError, f.engine.names["data"], f.engine.foreignNames = nil, true, map[string]bool{"data": true}
	knownissue.ExpectFailure(t, "LOSS-135", lo.Validate(f.createCopy(1, pluginVolume) != nil, "the copy is a volume that existed before its creation"))
}
