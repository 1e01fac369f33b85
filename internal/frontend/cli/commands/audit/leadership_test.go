package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/wire/roundtrip"
)

func TestDriftNamesTheManagersThatCouldCauseIt(t *testing.T) {
	certified := roundtrip.Matrix{20_000, 40_000, 60_000, 30_000, 50_000, 35_000}
	for expected, measured := range map[string]roundtrip.Matrix{
		"^$": {23_000, 45_000, 0, 10_000, 50_000, 35_000},
		`: a-b from 20.0 ms to 60.0 ms\. a or b could`:       {60_000, 40_000, 60_000, 30_000, 50_000, 35_000},
		`a-b from .*, b-d from 50.0 ms to 60.0 ms\. b could`: {60_000, 40_000, 60_000, 30_000, 60_000, 35_000},
		`a-b from .*, c-d from 35.0 ms to 50.0 ms\.$`:        {60_000, 40_000, 60_000, 30_000, 50_000, 50_000},
	} {
		trips := roundTrips{names: [4]string{"a", "b", "c", "d"}, certified: certified, measured: measured}
		require.Regexp(t, expected, trips.describeRise())
	}
}
