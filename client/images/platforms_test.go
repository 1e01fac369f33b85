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

func TestPlatformsOfAnImageAreRecorded(t *testing.T) {
	registry := startRegistry(t)
	var entries []mutate.IndexAddendum
	for _, text := range []string{"linux/arm64", "linux/amd64", "linux/amd64/v3", "windows/386", "unknown/unknown"} {
		entries = append(entries, mutate.IndexAddendum{Add: buildDatabaseImage(text), Descriptor: v1.Descriptor{Platform: lo.Must(v1.ParsePlatform(text))}})
	}
	indexImage := lo.Must(registry.PushImage("db:1", mutate.AppendManifests(empty.Index, entries...)))
	singleImage := lo.Must(registry.PushImage("db:2", lo.Must(mutate.ConfigFile(empty.Image, &v1.ConfigFile{OS: "linux", Architecture: "arm64"}))))
	recordPlatforms := func(policy Policy, service, current *api.ServiceSpec) []string {
		pinner := Pinner{Policy: policy}
		require.Empty(t, pinner.RecordPlatforms(t.Context(), service, current), "notices")
		return service.GetPlacement().GetImagePlatforms().GetArchitectures()
	}

	current := parseService(indexImage, "")
	require.Equal(t, []string{"amd64", "arm64"}, recordPlatforms(ResolveAlways, current, nil), "an index")
	require.Equal(t, []string{"amd64", "arm64"}, recordPlatforms(ResolveNever, parseService(indexImage, ""), current), "an unchanged image")
	for policy, expected := range map[Policy][]string{ResolveAlways: {"arm64"}, ResolveNever: nil} {
		edited := current.CloneVT()
		edited.Task.Image = singleImage
		require.Equal(t, expected, recordPlatforms(policy, edited, current), "a new image with policy %d", policy)
	}
}
