package install

import (
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/release"
)

var (
	// subcommandPattern matches a line of Cobra's shell completion, and flagLinePattern the names of a flag in its help.
	subcommandPattern = regexp.MustCompile(`(?m)^([a-z][a-z-]*)\t`)
	flagLinePattern   = regexp.MustCompile(`(?m)^ +(?:(-\w), )?(--[a-z-]+)`)
)

// listFlags returns the long and short flag names in a command's help text.
func listFlags(help string) (names []string) {
	for _, match := range flagLinePattern.FindAllStringSubmatch(help, -1) {
		names = append(names, match[1:]...)
	}
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

// This test only compiles programs and reads their help. It thereby fills the build cache for the upgrade tests on wall time.
//
//test:deterministic
//test:norace
func TestEveryFlagOfEveryReleaseStillExists(t *testing.T) {
	t.Parallel()
	release.RunForEachRelease(t, compareFlags)
}

func compareFlags(t *testing.T, releaseDirectory string) {
	oldBinary := release.BuildProgram(t, releaseDirectory, "./cmd/quorate")
	runOldBinary := func(arguments ...[]string) string {
		return shell{t: t}.runProgram(oldBinary, slices.Concat(arguments...)...)
	}
	commands := [][]string{{}}
	for index := 0; index < len(commands); index++ {
		command := commands[index]
		oldFlags := listFlags(runOldBinary(command, []string{"--help"}))
		require.NotEmpty(t, oldFlags, "flags of %q in the release", command)
		newFlags := listFlags(string(runQuorate(t, slices.Concat(command, []string{"--help"})...)))
		missingFlags := slices.DeleteFunc(oldFlags, func(name string) bool { return slices.Contains(newFlags, name) })
		assert.Empty(t, missingFlags, "flags that the command %q has lost", command)

		completions := runOldBinary([]string{"__complete"}, command, []string{""})
		for _, match := range subcommandPattern.FindAllStringSubmatch(completions, -1) {
			if match[1] != "help" {
				commands = append(commands, slices.Concat(command, match[1:]))
			}
		}
	}
	require.Contains(t, commands, []string{"service", "create"})
}
