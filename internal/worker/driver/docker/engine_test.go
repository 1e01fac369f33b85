package docker

import (
	"net/http"
	"testing"

	"github.com/moby/moby/api/types/system"
	"github.com/stretchr/testify/require"
)

// setVersionResponse makes the engine respond to /version with status and the components in componentNames.
func (e *fakeEngine) setVersionResponse(status int, componentNames ...string) {
	var version system.VersionResponse
	for _, name := range componentNames {
		version.Components = append(version.Components, system.ComponentVersion{Name: name})
	}
	e.configure(func() { e.routes["GET /version"] = func(*http.Request) (int, any) { return status, version } })
}

func TestRuntimeCheckFailsWhileContainerdIsStopped(t *testing.T) {
	e := newFakeEngine(t)
	e.setVersionResponse(http.StatusOK, "Podman Engine")
	require.NoError(t, e.checkRuntime(t.Context()), "an engine with another runtime")
	e.setVersionResponse(http.StatusOK, "Engine", "containerd", "runc")
	require.NoError(t, e.checkRuntime(t.Context()))
	e.setVersionResponse(http.StatusOK, "Engine", "runc")
	require.ErrorContains(t, e.checkRuntime(t.Context()), "containerd")
	e.setVersionResponse(http.StatusOK, "Engine", "containerd", "runc")
	require.NoError(t, e.checkRuntime(t.Context()), "after the restart of containerd")
	e.setVersionResponse(http.StatusForbidden)
	require.NoError(t, e.checkRuntime(t.Context()), "a refused request")
}

func TestRuntimeCheckFailsIfContainerdStoppedBeforeTheAgentStarted(t *testing.T) {
	e := newFakeEngine(t)
	e.setVersionResponse(http.StatusOK, "Engine", "runc")
	e.restartAgent()
	require.ErrorContains(t, e.checkRuntime(t.Context()), "containerd")
}
