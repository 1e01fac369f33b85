package spec

import (
	"slices"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestShareEnvironmentKeepsOneCopyOfUnchangedVariables(t *testing.T) {
	previous := &api.TaskSpec{Env: strings.Fields("A=1 B=2 C=3 D=4")}
	for environment, expectedSharedCount := range map[string]int{"A=1 B=9 C=3 D=4": 3, "A=1 X=0 B=2 C=3 D=4": 4, "A=1 C=3 D=4": 3, "Y=1": 0, "": 0} {
		task := &api.TaskSpec{Env: strings.Fields(strings.Clone(environment))}
		ShareEnvironment(task, previous)
		ShareEnvironment(task, nil)
		require.Equal(t, strings.Fields(environment), task.Env)
		sharedCount := 0
		for _, variable := range task.Env {
			if slices.ContainsFunc(previous.Env, func(other string) bool { return unsafe.StringData(other) == unsafe.StringData(variable) }) {
				sharedCount++
			}
		}
		require.Equal(t, expectedSharedCount, sharedCount, environment)
	}
	ShareEnvironment(nil, previous)
}
