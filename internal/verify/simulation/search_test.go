package simulation

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	searchCount  = flag.Uint64("searches", 1, "the number of searches, whose seeds start at -first-seed")
	searchLength = flag.Int("search-runs", 40, "the number of runs of each search")
	replayedPath = flag.String("path", "", "the run of a search to replay")
)

// runSearches makes the searches that the flags select, or replays one run.
func runSearches(t *testing.T, options Options) {
	options.Trace = getOptions().Trace
	if *replayedPath != "" {
		path, err := ParsePath(*replayedPath)
		require.NoError(t, err)
		options.Branches = path.Branches
		_, err = Run(path.Seed, options)
		require.NoError(t, err)
		return
	}
	runSearch := func(seed uint64) (Report, error) { return Search(seed, *searchLength, options) }
	totals := Sweep(*firstSeed, *searchCount, runSearch, func(_ uint64, err error) {
		t.Errorf("%v\nreplay: run %s with the same tags, and -path PATH -trace-events", err, t.Name())
	})
	for _, line := range totals.FormatLines() {
		t.Log(line)
	}
}

func TestSearchOfForkedSchedules(t *testing.T) { runSearches(t, Options{IsForked: true}) }

func TestBranchKeepsTheStartOfARunAndChangesItsEnd(t *testing.T) {
	runPath := func(path Path) Report {
		parsed, err := ParsePath(path.String())
		require.NoError(t, err)
		report, err := Run(parsed.Seed, Options{IsForked: true, Branches: parsed.Branches, recordsStates: true})
		require.NoError(t, err)
		return report
	}
	original := runPath(Path{Seed: 7})
	require.NotEmpty(t, original.states)
	start := original.states[:len(original.states)/2+1]
	path := Path{Seed: 7, Branches: []Branch{{EventCount: start[len(start)-1].eventCount, Seed: 1}}}
	branched := runPath(path)
	require.Equal(t, start, branched.states[:len(start)])
	require.NotEqual(t, original.Events, branched.Events)
	require.Equal(t, branched, runPath(path))
}

func TestForkedSchedules(t *testing.T) {
	options := getOptions()
	options.IsForked = true
	totals := sweepSeeds(t, (*seedCount+1)/2, options)
	// The oracle for evidence is only as good as the situations that it sees.
	for _, kind := range []string{"vote on a second fork of a view", "statement after a restart in its view", "forker: forks with different parents"} {
		require.GreaterOrEqual(t, totals[kind], totals["schedules"]/500, kind)
	}
}
