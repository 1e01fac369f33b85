package docker

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"net/http"
	"testing"
	"testing/fstest"

	"github.com/moby/moby/api/types/image"
	"github.com/stretchr/testify/require"
)

func TestOnlyALocalImageOfTheContainerdStoreRunsWithoutItsRegistry(t *testing.T) {
	const source = `{"annotations": {"containerd.io/distribution.source.private.test": "bank"}}`
	for name, test := range map[string]struct {
		inspection, exportedDescriptor string
		isLocal                        bool
	}{
		"pulled":                {`{"Descriptor": {}}`, source, false},
		"pulled, with identity": {`{"Descriptor": {}, "Identity": {"Pull": [{}]}}`, "{}", false},
		"unreadable export":     {`{"Descriptor": {}}`, "invalid", false},
		"built":                 {`{"Descriptor": {}}`, "{}", true},
		"built, with identity":  {`{"Descriptor": {}, "Identity": {"Build": [{}]}}`, "invalid", true},
		"loaded":                {`{"Descriptor": ` + source + `}`, source, true},
	} {
		t.Run(name, func(t *testing.T) {
			e, cached := newFakeEngine(t), image.InspectResponse{ID: "sha256:private", RepoDigests: []string{privateImageName}}
			require.NoError(t, json.Unmarshal([]byte(test.inspection), &cached))
			var archive bytes.Buffer
			writer := tar.NewWriter(&archive)
			require.NoError(t, writer.AddFS(fstest.MapFS{"blobs/layer": {}, "index.json": {Data: []byte(`{"manifests": [` + test.exportedDescriptor + `]}`)}}))
			require.NoError(t, writer.Close())
			e.configure(func() { e.images[privateImageName], e.imageArchive = cached, archive.Bytes() })
			for index, pullError := range []string{"connection refused", "pull access denied"} {
				e.configure(func() {
					e.routes["POST /images/create"] = func(*http.Request) (int, any) { return http.StatusInternalServerError, pullError }
				})
				if err := e.Prepare(t.Context(), createImageTask(uint64(index+1), "shop", privateImageName)); test.isLocal {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, pullError)
				}
			}
		})
	}
}

func TestPulledImageOfTheContainerdStoreNeedsItsRegistry(t *testing.T) {
	e := newFakeEngine(t)
	cached := image.InspectResponse{ID: "sha256:private", RepoDigests: []string{privateImageName}}
	// Only that store returns a descriptor.
	require.NoError(t, json.Unmarshal([]byte(`{"Descriptor": {}}`), &cached))
	e.configure(func() { e.images[privateImageName] = cached })
	err := e.Prepare(t.Context(), createImageTask(1, "shop", privateImageName))
	require.ErrorContains(t, err, "connection refused")
}
