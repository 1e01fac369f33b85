// The histories are single-threaded and share nothing, so the race detector would take minutes and show little.
//
//test:norace
package oracle

import (
	"flag"
	"go/build"
	"maps"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	historyCount   = flag.Uint64("histories", 3000, "the number of histories of each test, of which that of the controls runs a third")
	firstSeed      = flag.Uint64("first-seed", 0, "the seed of the first history")
	shrunkPattern  = flag.String("shrink", "", "a regular expression that selects the violations whose transcripts are printed")
	maxTranscripts = flag.Int("transcripts", 3, "the number of distinct violations whose shortest transcript is printed")
)

type finding struct {
	seed      uint64
	violation *Violation
}

// runHistories runs count histories on all cores, and returns their violations by seed.
func runHistories(mode Mode, count uint64) (findings []finding, statistics *Statistics) {
	var startedCount atomic.Uint64
	var mutex sync.Mutex
	var group sync.WaitGroup
	statistics = NewStatistics()
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() {
			for index := startedCount.Add(1) - 1; index < count; index = startedCount.Add(1) - 1 {
				own := NewStatistics()
				violation := GenerateHistory(*firstSeed+index, mode).Run(own)
				mutex.Lock()
				if statistics.Add(own); violation != nil {
					findings = append(findings, finding{*firstSeed + index, violation})
				}
				mutex.Unlock()
			}
		})
	}
	group.Wait()
	slices.SortFunc(findings, func(left, right finding) int { return int(left.seed) - int(right.seed) })
	return findings, statistics
}

// namePattern matches what distinguishes two violations with one cause: names, numbers and all but the first line.
var namePattern = regexp.MustCompile(`(?s)\n.*|\[.*?\]|\S*[0-9/"{]\S*|\b[a-dx-z]\b`)

// reportFindings fails the test, with the shortest transcript of each of the most frequent violations.
func reportFindings(t *testing.T, mode Mode, findings []finding) {
	t.Helper()
	const maxShrunkHistories = 2
	groups := map[string][]finding{}
	for _, f := range findings {
		key := namePattern.ReplaceAllString(f.violation.Error(), "")
		groups[key] = append(groups[key], f)
	}
	keys := slices.Sorted(maps.Keys(groups))
	slices.SortStableFunc(keys, func(left, right string) int { return len(groups[right]) - len(groups[left]) })
	transcriptCount := 0
	for _, key := range keys {
		group := groups[key]
		seed, transcript := group[0].seed, ""
		for _, f := range group[:min(len(group), maxShrunkHistories)] {
			if transcriptCount >= *maxTranscripts || !regexp.MustCompile(*shrunkPattern).MatchString(key) {
				break
			}
			if shrunk := GenerateHistory(f.seed, mode).Shrink(f.violation.Kind).FormatTranscript(); transcript == "" || len(shrunk) < len(transcript) {
				seed, transcript = f.seed, shrunk
			}
		}
		if transcript != "" {
			transcriptCount++
		}
		t.Errorf("%d histories, such as -first-seed %d -histories 1: %s\n%s", len(group), seed, key, transcript)
	}
}

// checkHistories also fails if a kind of step is rarely applied, because the histories then show nothing about it.
func checkHistories(t *testing.T, mode Mode, count uint64) {
	const minHistoryCount, historiesPerAppliedStep = 1000, 50
	t.Helper()
	findings, statistics := runHistories(mode, count)
	t.Logf("%d histories:\n%v", count, statistics)
	reportFindings(t, mode, findings)
	for _, name := range slices.Sorted(maps.Keys(stepFunctions)) {
		isControl := controlStepFunctions[name] != nil
		if mode == WithMoves && !slices.Contains(moveStepNames, name) || mode != WithMoves && (moveStepFunctions[name] != nil || isControl != (mode == WithControls)) {
			continue
		}
		appliedCount := uint64(statistics.steps[name][outcomeApplied] + statistics.steps[name][outcomeAppliedAfterRemedy])
		if count >= minHistoryCount && appliedCount < count/historiesPerAppliedStep && name != map[Mode]string{AtLevel5: "raise", AtLevel6: "raise", WithRaise: "replace store"}[mode] {
			t.Errorf("step %q was applied %d times in %d histories", name, appliedCount, count)
		}
	}
}

func TestHistoriesAtLevel5KeepTheirData(t *testing.T) { checkHistories(t, AtLevel5, *historyCount) }

func TestHistoriesWithARaiseKeepTheirData(t *testing.T) { checkHistories(t, WithRaise, *historyCount) }

func TestHistoriesWithControlsKeepTheirData(t *testing.T) {
	checkHistories(t, WithControls, (*historyCount+2)/3)
}

func TestHistoriesAtLevel6KeepTheirData(t *testing.T) { checkHistories(t, AtLevel6, *historyCount) }

func TestMovesLeaveNoReplicaDown(t *testing.T) { checkHistories(t, WithMoves, (*historyCount+2)/3) }

func TestMovesOfLevel5LeaveReplicasDownAndInterruptJobs(t *testing.T) {
	findings, _ := runHistories(WithMovesAtLevel5, 500)
	for _, expected := range []string{"cannot pull the image of its successor", "does not run again", "before its drain timeout"} {
		require.True(t, slices.ContainsFunc(findings, func(f finding) bool { return strings.Contains(f.violation.Description, expected) }), expected)
	}
}

func TestHistoryHasOneTranscript(t *testing.T) {
	for seed := range uint64(40) {
		history := GenerateHistory(seed, Mode(seed%2))
		require.Equal(t, history.FormatTranscript(), history.FormatTranscript(), "seed %d", seed)
	}
}

func TestShrinkKeepsTheViolationInFewerSteps(t *testing.T) {
	findings, _ := runHistories(AtLevel4, 40)
	require.NotEmpty(t, findings)
	originalCount, shrunkCount := 0, 0
	for _, f := range findings {
		history := GenerateHistory(f.seed, AtLevel4)
		shrunk := history.Shrink(f.violation.Kind)
		require.Equal(t, f.violation.Kind, shrunk.Run(NewStatistics()).Kind)
		originalCount, shrunkCount = originalCount+len(history.steps), shrunkCount+len(shrunk.steps)
	}
	require.Less(t, shrunkCount, originalCount/2)
}

func TestOracleImportsNoPartOfTheStateMachineOrTheAgent(t *testing.T) {
	const module = "github.com/quorate/quorate/"
	allowed := []string{"api", "certificate", "internal/secret", "internal/state", "internal/wire/statepb", "internal/wire/workerpb"}
	description, err := build.ImportDir(".", 0)
	require.NoError(t, err)
	for _, path := range description.Imports {
		if name, isOwn := strings.CutPrefix(path, module); isOwn {
			require.Contains(t, allowed, name)
		}
	}
}
