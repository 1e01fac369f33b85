package driver_test

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"

	"github.com/google/go-containerregistry/pkg/authn"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/random"
	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/client"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/driver/docker"
)

func TestDockerCachedPrivateImageRunsOnlyForServicesThatTheRegistryAdmits(t *testing.T) {
	f, registry := newParallelDockerFixture(t), dockertest.StartRegistry(t)
	registry.Credentials.Store(&authn.Basic{Username: "user", Password: "password"})
	image := lo.Must(registry.PushProgram("cached:1", v1.Config{Cmd: []string{"print=cached"}}))
	tag, _, _ := strings.Cut(image, "@")
	login := fmt.Sprintf(`{"auths": {%q: {"username": "user", "password": "password"}}}`, registry.Address)
	wrongLogin := strings.Replace(login, `"password"}`, `"wrong"}`, 1)
	var taskID uint64
	prepareTask := func(service, image string, logins ...string) error {
		spec := &api.TaskSpec{Image: image, UnresolvedImage: !strings.Contains(image, "@")}
		if len(logins) > 0 {
			spec.Secrets = []*api.SecretReference{{Name: "login", RegistryCredentials: true}}
		}
		taskID++
		task := createTask(taskID, spec, logins...)
		task.Service = service
		return f.Prepare(t.Context(), task)
	}
	require.NoError(t, prepareTask("owner", image, login))
	require.NoError(t, prepareTask("owner", tag, login))
	require.ErrorContains(t, prepareTask("other", image), "credentials")
	require.ErrorContains(t, prepareTask("other", image, wrongLogin), selectByImageStore("unauthorized", "401 Unauthorized"))
	require.ErrorContains(t, prepareTask("other", tag), "credentials")

	f.closeDriver()
	require.NoError(t, os.RemoveAll(f.directory))
	f.restartAgent()
	require.ErrorContains(t, prepareTask("other", image), "credentials", "without a record, the registry decides")
	require.NoError(t, prepareTask("owner", image, login))

	registry.Close()
	f.restartAgent()
	require.NoError(t, prepareTask("owner", image, login))
	require.ErrorContains(t, prepareTask("other", image), "connection refused")
	alias := registry.Address + "/alias:1"
	lo.Must(shared.engine.ImageTag(t.Context(), client.ImageTagOptions{Source: tag, Target: alias}))
	require.ErrorContains(t, prepareTask("other", alias), "connection refused")
}

func TestDockerPullTimeoutExcludesTheTimeInTheEngineQueue(t *testing.T) {
	// The test occupies the download slots of the shared engine, so it does not run in parallel.
	const pullTimeout, downloadSlotCount = 3 * time.Second, 3
	f, registry := newDockerFixture(t), dockertest.StartRegistry(t)
	if selectByImageStore(false, true) {
		t.Skip("the containerd store does not show that a pull waits behind that of another client")
	}
	blocking, queued := lo.Must(random.Image(64, downloadSlotCount)), lo.Must(random.Image(64, 1))
	blockingName, queuedName := lo.Must(registry.PushImage("blocking:1", blocking)), lo.Must(registry.PushImage("queued:1", queued))
	var blockedCount atomic.Int32
	released := make(chan struct{})
	releaseSlots := sync.OnceFunc(func() { close(released) })
	defer releaseSlots()
	registry.BeforeRequest.Store(new(func(request *http.Request) {
		isConfig := strings.HasSuffix(request.URL.Path, lo.Must(blocking.ConfigName()).Hex)
		if strings.Contains(request.URL.Path, "/blocking/blobs/") && !isConfig {
			blockedCount.Add(1)
			<-released
		}
	}))
	foreignPull := lo.Must(shared.engine.ImagePull(t.Context(), blockingName, client.ImagePullOptions{}))
	defer foreignPull.Close()
	f.waitUntil("all download slots are in use", func() bool { return blockedCount.Load() == downloadSlotCount })

	f.closeDriver()
	f.Driver = lo.Must(docker.Open(t.Context(), docker.Config{
		Directory: f.directory, Host: shared.engine.Host, SecretsDirectory: f.secretsDirectory, PullTimeout: pullTimeout,
	}))
	queuedResult := make(chan error, 1)
	go func() {
		queuedResult <- f.Prepare(t.Context(), createTask(1, &api.TaskSpec{Image: queuedName, Command: []string{"/absent"}}))
	}()
	for range 2 {
		require.ErrorContains(t, f.Prepare(t.Context(), createTask(2, &api.TaskSpec{Image: blockingName})), "no progress for 3s")
	}
	require.Empty(t, queuedResult, "the queued pull has ended")
	releaseSlots()
	require.NoError(t, <-queuedResult)
}

func TestDockerRemovesItsOwnUnusedImagesOnlyWhenTheDiskIsFull(t *testing.T) {
	f, registry := newParallelDockerFixture(t), dockertest.StartRegistry(t)
	images := map[string]string{}
	for _, name := range []string{"unused", "running", "foreign", "second", "third"} {
		images[name] = lo.Must(registry.PushProgram(name+":1", v1.Config{Cmd: []string{"print=" + f.directory + name, "wait"}}))
	}
	retiredRegistry := dockertest.StartRegistry(t)
	images["last copy"] = lo.Must(retiredRegistry.PushProgram("app:1", v1.Config{Cmd: []string{"print=" + f.directory, "wait"}}))
	isCached := func(name string) bool {
		_, err := shared.engine.ImageInspect(t.Context(), strings.Replace(images[name], ":1@", "@", 1))
		return err == nil
	}
	prepareTask := func(taskID uint64, name string) {
		require.NoError(t, f.Prepare(t.Context(), createTask(taskID, &api.TaskSpec{Image: images[name]})))
	}
	restartAgent := func(maxDiskPercent float64) {
		f.openDriver = func() driver.Driver {
			return lo.Must(docker.Open(t.Context(), docker.Config{
				Directory: f.directory, Host: shared.engine.Host, SecretsDirectory: f.secretsDirectory, MaxDiskPercent: maxDiskPercent,
			}))
		}
		f.restartAgent()
	}
	restartAgent(100)
	require.NoError(t, lo.Must(shared.engine.ImagePull(t.Context(), images["foreign"], client.ImagePullOptions{})).Wait(t.Context()))
	f.launchTask(1, &api.TaskSpec{Image: images["running"]})
	prepareTask(2, "unused")
	prepareTask(3, "foreign")
	prepareTask(6, "last copy")
	retiredRegistry.Close()
	restartAgent(100)
	f.waitUntil("the removal of the prepared containers", func() bool {
		listed := lo.Must(shared.engine.ContainerList(t.Context(), client.ContainerListOptions{All: true}))
		return !slices.ContainsFunc(listed.Items, func(summary container.Summary) bool {
			isOwn := strings.HasPrefix(summary.Image, registry.Address) || strings.HasPrefix(summary.Image, retiredRegistry.Address)
			return isOwn && summary.State != container.StateRunning
		})
	})
	prepareTask(4, "second")
	require.True(t, isCached("unused"), "with free space")

	restartAgent(1e-9)
	prepareTask(5, "third")
	require.Equal(t, []bool{false, true, true}, []bool{isCached("unused"), isCached("running"), isCached("foreign")})
	require.True(t, isCached("last copy"), "an image that no registry serves")
}

func TestDockerAnotherRegistryMustHaveTheCachedLayersOfAPrivateImage(t *testing.T) {
	f, private, other := newParallelDockerFixture(t), dockertest.StartRegistry(t), dockertest.StartRegistry(t)
	private.Credentials.Store(&authn.Basic{Username: "user", Password: "password"})
	files := fstest.MapFS{"private": {Data: []byte(f.directory)}}
	original := lo.Must(dockertest.BuildImage(files, v1.Config{Cmd: []string{"/private"}}))
	derived := lo.Must(mutate.Config(original, v1.Config{Cmd: []string{"/derived"}}))
	owner := createTask(1, &api.TaskSpec{
		Image: lo.Must(private.PushImage("private:1", original)), Secrets: []*api.SecretReference{{Name: "login", RegistryCredentials: true}},
	}, fmt.Sprintf(`{"auths": {%q: {"username": "user", "password": "password"}}}`, private.Address))
	owner.Service = "owner"
	require.NoError(t, f.Prepare(t.Context(), owner))

	images := []string{lo.Must(other.PushImage("copy:1", original)), lo.Must(other.PushImage("derived:1", derived))}
	layerDigest := lo.Must(lo.Must(original.Layers())[0].Digest()).String()
	other.BeforeRequest.Store(new(func(request *http.Request) {
		request.URL.Path = strings.Replace(request.URL.Path, layerDigest, "sha256:"+strings.Repeat("0", 64), 1)
	}))
	for _, image := range slices.Concat(images, images) {
		require.ErrorContains(t, f.Prepare(t.Context(), createTask(2, &api.TaskSpec{Image: image})), "another service's private image")
	}
	other.BeforeRequest.Store(nil)
	require.NoError(t, f.Prepare(t.Context(), createTask(2, &api.TaskSpec{Image: images[1]})), "a common base layer")
}
