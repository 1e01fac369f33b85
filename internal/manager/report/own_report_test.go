package report

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/validity"
)

func TestOwnReportLosesOnlyWhatNoBlockMayHold(t *testing.T) {
	unknownTunnel := &api.WorkerTunnel{}
	unknownTunnel.ProtoReflect().SetUnknown([]byte{15 << 3, 1})
	for name, test := range map[string]struct {
		featureLevel                        uint32
		tunnel                              *api.WorkerTunnel
		updateCount                         int
		expectedConditions, expectedUpdates int
	}{
		"valid":                   {state.FeatureLevel, &api.WorkerTunnel{}, 1, 1, 1},
		"unknown field":           {state.FeatureLevel, unknownTunnel, 1, 0, 1},
		"field of a later level":  {2, &api.WorkerTunnel{}, 1, 0, 1},
		"too many status updates": {state.FeatureLevel, nil, validity.MaxReportStatusUpdates + 1, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			body := &statepb.Report{
				Sequence: 1, ClockMs: 2, UnresponsiveWorkers: []uint32{3},
				WorkerConditions: []*statepb.WorkerCondition{{Tunnel: test.tunnel}},
				StatusUpdates:    slices.Repeat([]*statepb.TaskStatusUpdate{{TaskId: 4}}, test.updateCount),
			}
			encoded, removalCause := encodeOwnReport(0, body, test.featureLevel)
			require.Equal(t, test.expectedConditions == 0, removalCause != nil, "removal cause: %v", removalCause)
			decoded, err := decodeReport(encoded)
			require.NoError(t, err)
			require.True(t, decoded.EqualVT(body), "the body differs from its encoding")
			require.LessOrEqual(t, state.GetReportLevel(encoded.Report), test.featureLevel)
			require.Len(t, decoded.WorkerConditions, test.expectedConditions)
			require.Len(t, decoded.StatusUpdates, test.expectedUpdates)
			require.Equal(t, []uint32{3}, decoded.UnresponsiveWorkers)
		})
	}
}
