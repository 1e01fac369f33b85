package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const diskWarning = "the temporary files stay on the disk"

// runWallTimeJobs runs jobCount concurrent jobs with the sample's test testName, and returns their verbose output.
func runWallTimeJobs(t *testing.T, testName string, jobCount int) string {
	temporaryDirectory := t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)
	mode := runMode{buildMode: buildMode{module: sampleModule}, stage: wallTimeStage, packagePath: "sample"}
	jobs := slices.Repeat([]job{{runMode: mode, testNames: []string{testName}, coreCount: 1}}, jobCount)
	var output strings.Builder
	collected := newResults(&output, true)
	runJobs(jobs, options{testFlags: []string{"-count=1"}}, jobCount, collected)
	require.True(t, collected.printSummary(true), output.String())
	remainingFiles, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, remainingFiles)
	return output.String()
}

func TestEachJobOnWallTimeHasItsOwnFileSystemInMemory(t *testing.T) {
	if _, err := os.Stat("/dev/loop-control"); err != nil || os.Geteuid() != 0 {
		require.Contains(t, runWallTimeJobs(t, "TestPlain", 1), diskWarning)
		return
	}
	output := runWallTimeJobs(t, "TestOutcomeFileSystem", 2)
	require.Len(t, regexp.MustCompile(`"tmpfs tmpfs\\next4 /dev/loop\d+\\n"`).FindAllString(output, -1), 4, output)
}

func TestJobsRunOnTheDiskIfNoFileSystemCanBeCreated(t *testing.T) {
	programDirectory := t.TempDir()
	require.NoError(t, os.Symlink("/bin/false", filepath.Join(programDirectory, "mkfs.ext4")))
	t.Setenv("PATH", programDirectory+":"+os.Getenv("PATH"))
	require.Contains(t, runWallTimeJobs(t, "TestPlain", 1), diskWarning)
}

func TestJobWithTheDirectiveForTheDiskGetsNoFileSystemInMemory(t *testing.T) {
	temporaryDirectory := t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)
	planned := test{module: sampleModule, packagePath: "sample", name: "TestOutcomeFileSystem", traits: usesSystem | omitsRaceDetector | directives["//test:disk"]}
	collected := newResults(new(strings.Builder), true)
	runJobs(planJobs([]test{planned}, nil, 1), options{testFlags: []string{"-count=1"}}, 1, collected)
	require.DirExists(t, temporaryDirectory+"/created-by-each-job")
}
