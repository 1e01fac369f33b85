package images

import (
	"cmp"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
)

func buildDatabaseImage(version string) v1.Image {
	return lo.Must(mutate.Config(empty.Image, v1.Config{Env: []string{version}, Volumes: map[string]struct{}{"/data/": {}, "/tmp": {}, "/var/cache/db": {}}}))
}

// parseService returns the service db with image. In text, GENERATED is the name of the volume for /data.
func parseService(image, text string) *api.ServiceSpec {
	service := &api.ServiceSpec{}
	lo.Must0(prototext.Unmarshal([]byte(strings.ReplaceAll(text, "GENERATED", api.FormatImageVolumeName("db", "/data"))), service))
	service.Name, service.Task = "db", cmp.Or(service.Task, &api.TaskSpec{})
	service.Task.Image = image
	return service
}

func protectVolumes(t *testing.T, service, current *api.ServiceSpec) ([]string, error) {
	var pinner Pinner
	require.NoError(t, pinner.PinImage(t.Context(), service.Task, current.GetTask()))
	return pinner.ProtectVolumes(t.Context(), service, current)
}

func TestVolumesOfAnImageAreProtected(t *testing.T) {
	registry := startRegistry(t)
	oldImage := lo.Must(registry.PushImage("db:1", buildDatabaseImage("1")))
	armIndex := mutate.AppendManifests(empty.Index, mutate.IndexAddendum{
		Add: buildDatabaseImage("2"), Descriptor: v1.Descriptor{Platform: &v1.Platform{OS: "linux", Architecture: "arm64"}},
	})
	image := lo.Must(registry.PushImage("db:2", armIndex))
	const (
		generated  = `task {container {mounts {source: "GENERATED" target: "/data"}}} `
		named      = `task {container {mounts {source: "rows" target: "/data"}}} `
		anonymous  = `task {container {mounts {target: "/data"}}} `
		disposable = `task {container {mounts {target: "/data" scope: MOUNT_SCOPE_DISPOSABLE}}} `
		plugin     = `task {container {mounts {target: "/data" volume_driver: "lvm" volume_options {key: "type" value: "thin"}}}} `
		shared     = `task {container {mounts {target: "/data" volume_driver: "ebs" scope: MOUNT_SCOPE_SHARED}}} `
		quota      = `task {container {mounts {target: "/data" volume_options {key: "size" value: "1G"}}}} `
		device     = `task {container {mounts {target: "/data" volume_options {key: "device" value: "tmpfs"}}}} `
	)
	addSource := strings.NewReplacer("target:", `source: "GENERATED" target:`).Replace
	for name, test := range map[string]struct{ currentImage, current, requested, expected string }{
		"no mount":             {expected: generated},
		"anonymous volume":     {requested: anonymous, expected: generated},
		"disposable":           {requested: disposable, expected: disposable},
		"job":                  {requested: "job: true", expected: "job: true"},
		"redeploy":             {image, generated, "", generated},
		"redeploy from before": {image, "", "", ""},
		"update from before":   {oldImage, "", "", generated},
		"removed mount":        {image, named, "", generated},
		"no longer disposable": {image, disposable, anonymous, generated},
		"no longer named":      {image, named, anonymous, generated},
		"no longer a job":      {image, "job: true", "", generated},
		"still anonymous":      {image, anonymous, anonymous, anonymous},
		"plugin with options":  {requested: plugin, expected: addSource(plugin)},
		"shared plugin":        {requested: shared, expected: addSource(shared)},
		"quota":                {requested: quota, expected: addSource(quota)},
		"device":               {requested: device, expected: device},
		"named volume":         {requested: named, expected: named},
	} {
		var current *api.ServiceSpec
		if test.currentImage != "" {
			current = parseService(test.currentImage, test.current)
		}
		service := parseService(registry.Address+"/db:2", test.requested)
		_, err := protectVolumes(t, service, current)
		require.NoError(t, err, name)
		require.True(t, service.EqualVT(parseService(image, test.expected)), "%s: %v", name, service)
	}
}

func TestGeneratedMountIsNeitherKeptNorDroppedAgainstItsImage(t *testing.T) {
	registry := startRegistry(t)
	image, plainImage := lo.Must(registry.PushImage("db:1", buildDatabaseImage("1"))), lo.Must(registry.PushImage("db:2", empty.Image))
	const (
		generated = `task {container {mounts {source: "GENERATED" target: "/data"}}}`
		local     = `task {container {mounts {target: "/data" scope: MOUNT_SCOPE_LOCAL}}}`
		kept      = `task {container {mounts {source: "GENERATED" target: "/data" scope: MOUNT_SCOPE_LOCAL}}}`
	)
	for name, test := range map[string]struct {
		isEdit                                    bool
		image, requested, expected, expectedError string
	}{
		"stack with a plain image":  {image: plainImage, expectedError: "does not declare"},
		"update to a plain image":   {isEdit: true, image: plainImage, requested: generated, expectedError: "does not declare"},
		"stack that keeps the data": {image: plainImage, requested: local, expected: kept},
		"update that keeps it":      {isEdit: true, image: plainImage, requested: local, expected: kept},
		"removal":                   {isEdit: true, image: plainImage},
		"removal of a VOLUME path":  {isEdit: true, image: image, expectedError: "needs a mount"},
	} {
		t.Run(name, func(t *testing.T) {
			service, pinner := parseService(test.image, test.requested), Pinner{EditsCurrentSpec: test.isEdit}
			_, err := pinner.ProtectVolumes(t.Context(), service, parseService(image, generated))
			if test.expectedError != "" {
				require.ErrorIs(t, err, ErrAmbiguousVolume)
				require.ErrorContains(t, err, test.expectedError)
				return
			}
			require.NoError(t, err)
			require.True(t, service.EqualVT(parseService(test.image, test.expected)), service)
		})
	}
}

func TestChangeOfAGeneratedVolumesDriverIsRefused(t *testing.T) {
	const (
		plugin = `volume_driver: "lvm" `
		size   = `volume_options {key: "size" value: "1G"} `
		thin   = `volume_options {key: "type" value: "thin"} `
	)
	for name, test := range map[string]struct {
		current, requested string
		expected           error
	}{
		"added driver":     {"", `volume_driver: "nfs"`, ErrAmbiguousVolume},
		"removed driver":   {plugin, "", ErrAmbiguousVolume},
		"added option":     {"", size, ErrAmbiguousVolume},
		"removed option":   {plugin + size + thin, plugin + size, ErrAmbiguousVolume},
		"order of options": {plugin + size + thin, plugin + thin + size, nil},
		"default driver":   {"", `volume_driver: "local"`, nil},
		"default tag":      {plugin, `volume_driver: "lvm:latest"`, nil},
		"default size":     {"", `volume_options {key: "size" value: "0"}`, nil},
		"scope":            {"", "scope: MOUNT_SCOPE_LOCAL", nil},
		"disposable":       {"", plugin + "scope: MOUNT_SCOPE_DISPOSABLE", nil},
		"new name":         {"", plugin + `source: "rows"`, nil},
		"explicit name":    {plugin, `source: "GENERATED"`, nil},
		"external before":  {"external: true", plugin, nil},
	} {
		for _, isEdit := range []bool{false, true} {
			current := parseService("db:1", `task {container {mounts {source: "GENERATED" target: "/data" `+test.current+`}}}`)
			service := parseService("db:1", `task {container {mounts {target: "/data" `+test.requested+`}}}`)
			_, err := (&Pinner{EditsCurrentSpec: isEdit}).ProtectVolumes(t.Context(), service, current)
			require.ErrorIs(t, err, test.expected, name)
		}
	}
}

func TestAnonymousMountDoesNotReplaceAGeneratedVolume(t *testing.T) {
	const device = `volume_options {key: "device" value: "/mnt"} `
	for requested, expected := range map[string]error{
		device:                                   ErrAmbiguousVolume,
		"scope: MOUNT_SCOPE_SHARED":              ErrAmbiguousVolume,
		"read_only: true":                        ErrAmbiguousVolume,
		device + "scope: MOUNT_SCOPE_DISPOSABLE": nil,
		device + `source: "rows"`:                nil,
		`source: "GENERATED" read_only: true`:    nil,
		"type: MOUNT_TYPE_TMPFS":                 nil,
		`type: MOUNT_TYPE_BIND source: "/srv"`:   nil,
	} {
		for _, isEdit := range []bool{false, true} {
			current := parseService("db:1", `task {container {mounts {source: "GENERATED" target: "/data"}}}`)
			service := parseService("db:1", `task {container {mounts {target: "/data" `+requested+`}}}`)
			_, err := (&Pinner{EditsCurrentSpec: isEdit}).ProtectVolumes(t.Context(), service, current)
			require.ErrorIs(t, err, expected, requested)
		}
	}
}

func TestFailedUpdateMayReturnToTheVolumeDriverThatWorked(t *testing.T) {
	const paused, completed = api.RolloutState_ROLLOUT_STATE_PAUSED, api.RolloutState_ROLLOUT_STATE_COMPLETED
	parseMount := func(text string) *api.ServiceSpec {
		return parseService("db:1", `task {container {mounts {target: "/data" `+text+`}}}`)
	}
	for name, test := range map[string]struct {
		requested    string
		state        api.RolloutState
		updatedTasks uint32
		expected     error
	}{
		"working driver":   {"", paused, 0, nil},
		"current driver":   {`volume_driver: "nfs"`, paused, 0, nil},
		"third driver":     {`volume_driver: "lvm"`, paused, 0, ErrAmbiguousVolume},
		"completed update": {"", completed, 0, ErrAmbiguousVolume},
		"running task":     {"", paused, 1, ErrAmbiguousVolume},
	} {
		current := &api.ServiceInfo{Spec: parseMount(`source: "GENERATED" volume_driver: "nfs"`), RolloutState: test.state, UpdatedTasks: test.updatedTasks}
		for _, text := range []string{`source: "GENERATED"`, `source: "other" volume_driver: "lvm"`} {
			current.Revisions = append(current.Revisions, &api.Revision{Spec: parseMount(text), Outcome: api.RevisionOutcome_REVISION_OUTCOME_SUCCEEDED})
		}
		service := parseMount(test.requested)
		ReuseWorkingVolumes(service, current)
		_, err := (&Pinner{EditsCurrentSpec: true}).ProtectVolumes(t.Context(), service, current.Spec)
		require.ErrorIs(t, err, test.expected, name)
		require.Equal(t, []string{"/data"}, listGeneratedTargets(service), name)
	}
}

func TestRenameDoesNotAbandonAGeneratedVolume(t *testing.T) {
	removed := parseService("db:1@sha256:0", `task {container {mounts {source: "GENERATED" target: "/data"}}}`)
	for _, test := range []struct {
		image, source string
		expected      error
	}{
		{"db:2", api.FormatImageVolumeName("database", "/data"), ErrAmbiguousVolume},
		{"db:1", "", ErrAmbiguousVolume},
		{"db:1", api.FormatImageVolumeName("db", "/data"), nil},
		{"db:1", "rows", nil},
		{"web:1", "", nil},
	} {
		created := &api.ServiceSpec{Name: "database", Task: &api.TaskSpec{Image: test.image}}
		if test.source != "" {
			created.Task.Container = &api.ContainerSpec{Mounts: []*api.Mount{{Source: test.source, Target: "/data"}}}
		}
		require.ErrorIs(t, CheckRename(removed, created), test.expected, test)
	}
}

func TestOnlyADeployByDigestProceedsWithoutTheVolumesOfItsImage(t *testing.T) {
	registry := startRegistry(t)
	image := lo.Must(registry.PushImage("db:1", buildDatabaseImage("1")))
	var requestCount atomic.Int32
	registry.BeforeRequest.Store(new(func(request *http.Request) {
		requestCount.Add(1)
		request.URL.Path = strings.Replace(request.URL.Path, "/blobs/", "/absent/", 1)
	}))
	_, err := protectVolumes(t, parseService(image, ""), parseService(image, ""))
	require.NoError(t, err)
	require.Zero(t, requestCount.Load(), "requests for an unchanged image")

	_, err = protectVolumes(t, parseService(registry.Address+"/db:1", ""), nil)
	require.ErrorContains(t, err, "read the volumes")
	notices, err := protectVolumes(t, parseService(image, ""), nil)
	require.NoError(t, err)
	require.Contains(t, strings.Join(notices, ""), "is lost with its task")
}

func TestVolumesOfAnUnresolvedImageAreProtected(t *testing.T) {
	registry, pinner := startRegistry(t), Pinner{Policy: ResolveNever}
	lo.Must(registry.PushImage("db:1", buildDatabaseImage("1")))
	service := parseService(registry.Address+"/db:1", "")
	require.NoError(t, pinner.PinImage(t.Context(), service.Task, nil))
	lo.Must(pinner.ProtectVolumes(t.Context(), service, nil))
	var violation error
	if findMount(service, "/data") == nil {
		violation = errors.New("the VOLUME path /data has no named volume, so its data is removed with each task")
	}
	knownissue.ExpectFailure(t, "LOSS-27", violation)
}
