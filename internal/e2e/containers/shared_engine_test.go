package containers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFixturesOnTheSharedEngineFindTheirOwnContainers(t *testing.T) {
	fixtures := map[string]*fixture{"first": newFixture(t, 1), "second": startFixture(t, 1)}
	for response, f := range fixtures {
		f.pushImage("web:1", response)
		f.expectSuccess("service create --name namesake REGISTRY/web:1", "")
	}
	for response, f := range fixtures {
		namespace := f.getContainerNetwork("namesake").namespace
		f.waitUntil("the task's server", func() bool { return canConnect(namespace, "127.0.0.1:80") })
		require.Contains(t, fetchTaskID(namespace, "127.0.0.1:80", time.Minute), response)
	}
}
