package oracle

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHistoriesWithDevicesExternalVolumesAndNestedPathsKeepTheirData(t *testing.T) {
	t.Parallel()
	for index := range (*historyCount + 4) / 5 {
		history := GenerateIdentityHistory(*firstSeed+index, 6)
		if violation := history.Run(NewStatistics()); violation != nil {
			t.Fatalf("-first-seed %d -histories 1: %s", *firstSeed+index, history.Shrink(violation.Kind).FormatTranscript())
		}
	}
}

func TestLevel5ConfusesDevicesExternalVolumesAndNestedPaths(t *testing.T) {
	t.Parallel()
	var descriptions strings.Builder
	for seed := range uint64(300) {
		if violation := GenerateIdentityHistory(seed, 5).Run(NewStatistics()); violation != nil {
			descriptions.WriteString(violation.Error() + "\n")
		}
	}
	for _, expected := range []string{`empty start: .*-disk`, "gets the cluster's own volume", "hides the files"} {
		require.Regexp(t, expected, descriptions.String())
	}
}
