package images

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestSlowRegistryStillProtectsVolumes(t *testing.T) {
	registry := startRegistry(t)
	image := lo.Must(registry.PushImage("db:1", buildDatabaseImage("1")))
	registry.BeforeRequest.Store(new(func(request *http.Request) {
		if strings.Contains(request.URL.Path, "/blobs/") {
			time.Sleep(firstResponseTimeout + 200*time.Millisecond)
		}
	}))
	service := parseService(image, "")
	lo.Must(protectVolumes(t, service, nil))
	require.Equal(t, []string{"/data"}, listGeneratedTargets(service))
}

func TestLaterDeployProtectsVolumesUnlessItKeepsRunningTasks(t *testing.T) {
	image := lo.Must(startRegistry(t).PushImage("db:1", buildDatabaseImage("1")))
	for name, test := range map[string]struct {
		requested    string
		runningTasks uint32
		state        api.RolloutState
		expected     []string
	}{
		"unchanged":       {runningTasks: 1},
		"changed":         {requested: `task {env: "A=1"}`, runningTasks: 1, expected: []string{"/data"}},
		"no running task": {expected: []string{"/data"}},
		"paused update":   {runningTasks: 1, state: api.RolloutState_ROLLOUT_STATE_PAUSED, expected: []string{"/data"}},
	} {
		service := parseService(image, test.requested)
		deployed := &api.ServiceInfo{Spec: parseService(image, ""), RunningTasks: test.runningTasks, RolloutState: test.state}
		lo.Must((&Pinner{}).ProtectDeployedVolumes(t.Context(), service, deployed))
		require.Equal(t, test.expected, listGeneratedTargets(service), name)
	}
}

func TestCredentialsAreFoundAsDockerFindsThem(t *testing.T) {
	registry, directory := startRegistry(t), t.TempDir()
	t.Setenv("DOCKER_CONFIG", directory)
	t.Setenv("PATH", directory+":"+os.Getenv("PATH"))
	expectPassword := func(password string) {
		credentials, err := LoadCredentials(t.Context(), registry.Address+"/web:1")
		require.NoError(t, err)
		require.Contains(t, string(credentials), `"password":"`+password+`"`)
	}
	t.Setenv("DOCKER_AUTH_CONFIG", fmt.Sprintf(`{"auths": {%q: {"auth": %q}}}`, registry.Address, base64.StdEncoding.EncodeToString([]byte("user:variable"))))
	expectPassword("variable")
	t.Setenv("DOCKER_AUTH_CONFIG", "")
	for name, content := range map[string]string{
		"docker-credential-own":    "#!/bin/sh\necho '{\"Username\": \"user\", \"Secret\": \"helper\"}'",
		"docker-credential-locked": "#!/bin/sh\necho the keyring is locked; exit 1",
		"config.json":              fmt.Sprintf(`{"credsStore": "locked", "credHelpers": {%q: "own"}}`, registry.Address),
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o700))
	}
	expectPassword("helper")
}
