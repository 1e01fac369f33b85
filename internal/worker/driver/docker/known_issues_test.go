package docker

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/moby/moby/api/types/image"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/knownissue"
)

func TestCompletionWithoutAnAgentOrWatcherOutlastsARestartOfTheEngine(t *testing.T) {
	e := newFakeEngine(t)
	c := e.launchTask(createTask(1))
	e.closeDriver()
	e.configure(func() { e.exitContainer(c, 0) })
	e.setStartTime(2)
	e.restartAgent()
	status := e.waitForExit(1)
	knownissue.ExpectFailure(t, "TASK-15", lo.Validate(status.ExitCode == 0, "the completed job has the status %+v", status))
}

func TestPulledImageOfTheContainerdStoreNeedsItsRegistry(t *testing.T) {
	e := newFakeEngine(t)
	cached := image.InspectResponse{ID: "sha256:private", RepoDigests: []string{privateImageName}}
	// Only that store returns a descriptor.
	require.NoError(t, json.Unmarshal([]byte(`{"Descriptor": {}}`), &cached))
	e.configure(func() { e.images[privateImageName] = cached })
	err := e.Prepare(t.Context(), createImageTask(1, "shop", privateImageName))
	knownissue.ExpectFailure(t, "SEC-3", lo.Validate(err != nil, "a service without credentials gets a container of the private image"))
}

func TestInterruptedStartOnTheHostNetworkIsNoFailure(t *testing.T) {
	e, request := newFakeEngine(t), createTask(1)
	request.Spec.Container.HostNetwork = true
	e.interceptRequests("/start", func(*http.Request) {
		e.setStartTime(2)
		panic(http.ErrAbortHandler)
	})
	e.launchTask(request)
	status := e.getStatus(1)
	if status.Started {
		status = e.waitForExit(1)
	}
	knownissue.ExpectFailure(t, "TASK-23", lo.Validate(!status.Exited, "the task never ran, and has the status %+v", status))
}
