package images

import (
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestNewImageCannotHideTheFilesOfAnOuterMount(t *testing.T) {
	registry := startRegistry(t)
	pushImage := func(tag string, targets ...string) string {
		volumes := lo.SliceToMap(targets, func(target string) (string, struct{}) { return target, struct{}{} })
		return lo.Must(registry.PushImage("db:"+tag, lo.Must(mutate.Config(empty.Image, v1.Config{Env: []string{tag}, Volumes: volumes}))))
	}
	plainImage, innerImage, nextInnerImage := pushImage("1"), pushImage("2", "/app/db", "/tmp/app/db"), pushImage("3", "/app/db", "/tmp/app/db")
	formatMounts := func(mounts string) string { return `task {container {` + mounts + `}}` }
	const named, temporary = `mounts {source: "data" target: "/app"}`, `mounts {source: "data" target: "/tmp/app"}`
	for name, test := range map[string]struct {
		currentImage, current, addedMount string
		isJob, isRefused                  bool
	}{
		"named volume":            {currentImage: plainImage, current: named, isRefused: true},
		"host path":               {currentImage: plainImage, current: `mounts {type: MOUNT_TYPE_BIND source: "/srv" target: "/app/"}`, isRefused: true},
		"job":                     {currentImage: plainImage, current: named, isJob: true, isRefused: true},
		"temporary path":          {currentImage: plainImage, current: temporary, isRefused: true},
		"job that had the path":   {currentImage: innerImage, current: named, isJob: true},
		"earlier temporary path":  {currentImage: innerImage, current: temporary},
		"stated scope":            {currentImage: plainImage, current: named, addedMount: `mounts {target: "/app/db" scope: MOUNT_SCOPE_LOCAL}`},
		"volume for the path":     {currentImage: plainImage, current: named, addedMount: `mounts {source: "rows" target: "/app/db"}`},
		"disposable outer mount":  {currentImage: plainImage, current: `mounts {type: MOUNT_TYPE_TMPFS target: "/app"}`},
		"path with a like prefix": {currentImage: plainImage, current: `mounts {source: "data" target: "/app/d"}`},
	} {
		current, service := parseService(test.currentImage, formatMounts(test.current)), parseService(nextInnerImage, formatMounts(test.current+test.addedMount))
		current.Job, service.Job = test.isJob, test.isJob
		if _, err := protectVolumes(t, service, current); test.isRefused {
			require.ErrorIs(t, err, ErrAmbiguousVolume, name)
			require.ErrorContains(t, err, "would hide the files", name)
		} else {
			require.NoError(t, err, name)
		}
	}
}

func TestImageOfAJobCannotHideTheFilesOfANewMount(t *testing.T) {
	image := lo.Must(startRegistry(t).PushImage("db:1", lo.Must(mutate.Config(empty.Image, v1.Config{Volumes: map[string]struct{}{"/app/db": {}}}))))
	parseJob := func(mounts string) *api.ServiceSpec {
		return parseService(image, `job: true task {container {`+mounts+`}}`)
	}
	const named = `mounts {source: "data" target: "/app"}`
	for name, test := range map[string]struct {
		current, job *api.ServiceSpec
		isRefused    bool
	}{
		"new job":         {job: parseJob(named), isRefused: true},
		"added mount":     {current: parseJob(""), job: parseJob(named), isRefused: true},
		"other volume":    {current: parseJob(`mounts {source: "other" target: "/app"}`), job: parseJob(named), isRefused: true},
		"unchanged job":   {current: parseJob(named), job: parseJob(named)},
		"other path":      {job: parseJob(`mounts {source: "data" target: "/backup"}`)},
		"inner volume":    {job: parseJob(named + `mounts {source: "rows" target: "/app/db"}`)},
		"disposable path": {job: parseJob(named + `mounts {target: "/app/db" scope: MOUNT_SCOPE_DISPOSABLE}`)},
	} {
		if _, err := protectVolumes(t, test.job, test.current); test.isRefused {
			require.ErrorIs(t, err, ErrAmbiguousVolume, name)
		} else {
			require.NoError(t, err, name)
		}
	}
}
