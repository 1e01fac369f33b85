package dockertest

import (
	"runtime"
	"testing"
	"testing/fstest"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/validate"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
)

func TestPushOfAnImageBuffersNoLayer(t *testing.T) {
	const fileBytes = 32 << 20
	files, registry := fstest.MapFS{"large": {Data: make([]byte, fileBytes)}}, StartRegistry(t)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	pinned, err := registry.PushImage("large:1", lo.Must(BuildImage(files, v1.Config{})))
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(fileBytes))
	require.NoError(t, validate.Image(lo.Must(remote.Image(lo.Must(name.ParseReference(pinned))))))
}
