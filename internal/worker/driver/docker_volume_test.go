package driver_test

import (
	"encoding/json"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/moby/moby/client"
	"github.com/moby/moby/client/pkg/versions"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/spec/taskspec"
	"github.com/quorate/quorate/internal/verify/knownissue"
)

// These tests prune the shared engine, so none runs in parallel.

// writeAndStop leaves a file in the volume of mount, and no container.
func (f *fixture) writeAndStop(taskID uint64, mount *api.Mount) {
	spec := f.createSpec("write="+mount.Target+"/file", "print=ready", "wait")
	spec.Container = &api.ContainerSpec{Mounts: []*api.Mount{mount}}
	f.launchTask(taskID, taskspec.ExpandPlaceholders(spec, taskspec.Identity{TaskID: taskID}))
	f.waitForOutput(taskID, "ready")
	f.Stop(taskID)
	f.waitForExit(taskID)
	f.Remove(taskID)
	// Close waits for the removal.
	f.restartAgent()
}

func (f *fixture) pruneVolumes() (deletedNames []string) {
	// Earlier engines prune named volumes by default, and reject the option.
	options := client.VolumePruneOptions{All: versions.GreaterThanOrEqualTo(shared.engine.ClientVersion(), "1.42")}
	return lo.Must(shared.engine.VolumePrune(f.t.Context(), options)).Report.VolumesDeleted
}

func TestDockerPruneDeletesOnlyPerTaskVolumes(t *testing.T) {
	f := newDockerFixture(t)
	name := filepath.Base(f.secretsDirectory)
	data := &api.Mount{Source: name, Target: "/data"}
	f.writeAndStop(1, data)
	f.writeAndStop(3, &api.Mount{Source: name + "-cache", Target: "/data", Scope: api.MountScope_MOUNT_SCOPE_DISPOSABLE})
	f.perTaskVolumeMask = 1
	f.writeAndStop(2, &api.Mount{Source: name + "-{{.Task.ID}}", Target: "/data"})
	f.perTaskVolumeMask = 0
	deletedNames := f.pruneVolumes()
	require.Contains(t, deletedNames, name+"-2")
	require.NotContains(t, deletedNames, name+"-cache")
	require.NoError(t, shared.engine.Stop())
	require.NoError(t, shared.engine.Start())
	f.pruneVolumes()
	f.launchContainer(4, &api.ContainerSpec{Mounts: []*api.Mount{data}}, "read=/data/file")
	f.expectOutput(4, "written")
}

// An agent of 0.3.0 refuses a volume whose options differ from those of the spec.
func TestDockerVolumeHasOnlyTheOptionsOfItsSpecBelowLevel4(t *testing.T) {
	f := newDockerFixture(t)
	f.featureLevel = 3
	name := filepath.Base(f.secretsDirectory)
	f.writeAndStop(1, &api.Mount{Source: name, Target: "/data"})
	require.Empty(t, lo.Must(shared.engine.VolumeInspect(t.Context(), name, client.VolumeInspectOptions{})).Volume.Options)
}

func TestDockerPruneKeepsAVolumeOfAnEarlierRelease(t *testing.T) {
	f := newDockerFixture(t)
	name := filepath.Base(f.secretsDirectory)
	lo.Must(shared.engine.VolumeCreate(t.Context(), client.VolumeCreateOptions{Name: name, Labels: map[string]string{"quorate.owner": "earlier"}}))
	f.writeAndStop(1, &api.Mount{Source: name, Target: "/data"})
	f.pruneVolumes()
	_, err := shared.engine.VolumeInspect(t.Context(), name, client.VolumeInspectOptions{})
	knownissue.ExpectFailure(t, "LOSS-13", err)
}

func TestDockerKeepsTheDataAtAVolumePathOfTheImage(t *testing.T) {
	checkKeptImageVolumes(t, "volumes:1", "/data/")
}

func TestDockerKeepsTheDataOfAnAnonymousMountAtAVolumePath(t *testing.T) {
	checkKeptImageVolumes(t, "volumes:mounted", "/data", &api.Mount{Target: "/data"})
}

func TestDockerLimitsTheKeptVolumesOfARelativeVolumePath(t *testing.T) {
	checkKeptImageVolumes(t, "volumes:relative", "data")
}

// checkKeptImageVolumes runs four tasks with mounts, whose image declares /data as volumePath.
func checkKeptImageVolumes(t *testing.T, imageName, volumePath string, mounts ...*api.Mount) {
	f := newDockerFixture(t)
	image := lo.Must(shared.registry.PushProgram(imageName, v1.Config{Volumes: map[string]struct{}{volumePath: {}, "/empty": {}, "/tmp": {}, "/cache": {}}}))
	f.pruneVolumes()
	initialCount := len(lo.Must(shared.engine.VolumeList(t.Context(), client.VolumeListOptions{})).Items)
	for taskID := uint64(1); taskID <= 4; taskID++ {
		spec := f.createSpec("write=/data/file", "write=/tmp/file", "write=/cache/file")
		spec.Image, spec.Container = image, &api.ContainerSpec{Mounts: append(mounts, &api.Mount{Target: "/cache", Scope: api.MountScope_MOUNT_SCOPE_DISPOSABLE})}
		f.launchTask(taskID, spec)
		f.expectExit(taskID, 0, "")
		f.Remove(taskID)
		// Prepare waits for the removal of the container with that ID.
		require.NoError(t, f.Prepare(t.Context(), createTask(taskID, f.createSpec("wait"))))
	}
	volumes := lo.Must(shared.engine.VolumeList(t.Context(), client.VolumeListOptions{})).Items
	var kept []string
	for _, volume := range volumes {
		if target := volume.Labels["quorate.target"]; target != "" {
			kept = append(kept, volume.Labels["quorate.task"]+target)
			require.Contains(t, string(lo.Must(os.ReadFile(filepath.Join(volume.Mountpoint, "file")))), "written")
		}
	}
	// The fourth short run counts as a restart loop.
	require.ElementsMatch(t, []string{"1/data", "2/data", "3/data"}, kept)
	require.Len(t, volumes, initialCount+len(kept))
}

// startVolumePlugin serves a volume driver that keeps each volume in a subdirectory of the returned directory.
func startVolumePlugin(t *testing.T, name string) (directory string) {
	return startScopedVolumePlugin(t, name, "local")
}

func startScopedVolumePlugin(t *testing.T, name, scope string) (directory string) {
	directory = t.TempDir()
	var createdNames sync.Map
	server := &http.Server{Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		var volume struct{ Name string }
		_ = json.NewDecoder(request.Body).Decode(&volume)
		path := filepath.Join(directory, volume.Name)
		body := map[string]any{"Implements": []string{"VolumeDriver"}, "Mountpoint": path, "Volume": volume}
		switch request.URL.Path {
		case "/VolumeDriver.Capabilities":
			body["Capabilities"] = map[string]string{"Scope": scope}
		case "/VolumeDriver.Create":
			createdNames.Store(volume.Name, true)
			lo.Must0(os.Mkdir(path, 0o700))
		case "/VolumeDriver.Remove":
			createdNames.Delete(volume.Name)
			lo.Must0(os.RemoveAll(path))
		case "/VolumeDriver.Get":
			if _, exists := createdNames.Load(volume.Name); !exists {
				body["Err"] = "no such volume"
			}
		}
		_ = json.NewEncoder(response).Encode(body)
	})}
	require.NoError(t, os.MkdirAll("/run/docker/plugins", 0o700))
	// The engine asks every plugin that it has used about each new volume, so the server lasts as long as the process.
	go server.Serve(lo.Must(net.Listen("unix", "/run/docker/plugins/"+name+".sock"))) //nolint:errcheck // It never ends.
	return directory
}

func TestDockerKeepsTheAnonymousPluginVolumeAtAVolumePath(t *testing.T) {
	f := newDockerFixture(t)
	pluginName := filepath.Base(f.secretsDirectory)
	directory, spec := startVolumePlugin(t, pluginName), f.createSpec("write=/data/file", "write=/other/scratch")
	spec.Image = lo.Must(shared.registry.PushProgram("volumes:plugin", v1.Config{Volumes: map[string]struct{}{"/data": {}}}))
	spec.Container = &api.ContainerSpec{Mounts: []*api.Mount{{Target: "/data", VolumeDriver: pluginName}, {Target: "/other", VolumeDriver: pluginName}}}
	f.launchTask(1, spec)
	f.expectExit(1, 0, "")
	f.Remove(1)
	// Prepare waits for the removal of the container with that ID.
	require.NoError(t, f.Prepare(t.Context(), createTask(1, f.createSpec("wait"))))
	files := lo.Must(filepath.Glob(directory + "/*/*"))
	require.Len(t, files, 1)
	require.Equal(t, "file", filepath.Base(files[0]))
	lo.Must(shared.engine.VolumeRemove(t.Context(), filepath.Base(filepath.Dir(files[0])), client.VolumeRemoveOptions{}))
}

func TestDockerAdoptedTaskHasItsWritableSources(t *testing.T) {
	f, hostDirectory := newDockerFixture(t), t.TempDir()
	name := filepath.Base(f.secretsDirectory)
	f.launchContainer(1, &api.ContainerSpec{Mounts: []*api.Mount{
		{Source: name, Target: "/data"},
		{Source: name + "-input", Target: "/input", ReadOnly: true},
		{Type: api.MountType_MOUNT_TYPE_BIND, Source: hostDirectory + "/", Target: "/host"},
	}}, "print=ready", "wait")
	f.waitForOutput(1, "ready")
	require.ElementsMatch(t, []string{name, hostDirectory}, lo.Must(f.Attach(f.recordStatus))[0].WritableSources)
	require.ElementsMatch(t, []string{name, hostDirectory}, f.restartAgent()[1].WritableSources)
}

func TestDockerAdoptedTaskKnowsWhetherItWritesASharedVolume(t *testing.T) {
	f := newDockerFixture(t)
	for id, scope := range map[uint64]api.MountScope{1: api.MountScope_MOUNT_SCOPE_SHARED, 2: api.MountScope_MOUNT_SCOPE_LOCAL} {
		mount := &api.Mount{Type: api.MountType_MOUNT_TYPE_BIND, Source: t.TempDir(), Target: "/host", Scope: scope}
		f.launchContainer(id, &api.ContainerSpec{Mounts: []*api.Mount{mount}}, "print=ready", "wait")
		f.waitForOutput(id, "ready")
	}
	records := f.restartAgent()
	require.True(t, records[1].WritesSharedVolume)
	require.False(t, records[2].WritesSharedVolume)
}
