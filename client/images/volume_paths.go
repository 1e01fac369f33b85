package images

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"sync"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/remote"
)

// firstResponseTimeout bounds the wait for a registry that a deploy by digest must not depend on. Once it has
// responded, only the caller's context bounds the read.
const firstResponseTimeout = 3 * time.Second

// errUnavailable matches the failure to read an image that this client cannot expect to read, as when only workers
// reach its registry or have its credentials.
var errUnavailable = errors.New("the image is not available to this client")

func (p *Pinner) readVolumesOnce(ctx context.Context, image string, needsRegistry bool) ([]string, error) {
	read, _ := p.volumeReaders.LoadOrStore(image, sync.OnceValues(func() ([]string, error) { return readVolumes(ctx, image, needsRegistry) }))
	targets, err := read.(func() ([]string, error))()
	if err != nil {
		return nil, fmt.Errorf("read the volumes of image %q: %w", image, err)
	}
	return targets, nil
}

// readVolumes returns the sorted VOLUME paths of image. Without needsRegistry, the error may be errUnavailable.
func readVolumes(ctx context.Context, image string, needsRegistry bool) ([]string, error) {
	_, location, err := parseImage(image)
	if err != nil {
		return nil, err
	}
	conn, err := connect(ctx, location)
	if err != nil {
		return nil, err
	}
	defer conn.CloseIdleConnections()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(firstResponseTimeout, func() {
		if !needsRegistry && !conn.hasResponse.Load() {
			cancel(fmt.Errorf("the registry has not responded within %v", firstResponseTimeout))
		}
	}).Stop()
	descriptor, err := remote.Get(location, conn.listOptions(ctx)...)
	var targets []string
	if err == nil {
		targets, err = listVolumePaths(descriptor)
	}
	if err != nil && !needsRegistry && (!conn.hasResponse.Load() || isWithheld(err)) {
		return nil, fmt.Errorf("%w: %w", errUnavailable, err)
	}
	return targets, err
}

func listVolumePaths(descriptor *remote.Descriptor) ([]string, error) {
	linuxImage, err := selectLinuxImage(descriptor)
	if linuxImage == nil || err != nil {
		return nil, err
	}
	file, err := linuxImage.ConfigFile()
	if err != nil {
		return nil, err
	}
	targets := map[string]bool{}
	for target := range file.Config.Volumes {
		targets[path.Join("/", target)] = true
	}
	return slices.Sorted(maps.Keys(targets)), nil
}

// selectLinuxImage returns nil for an index without such an image. It prefers amd64, whose entry every mirror has.
func selectLinuxImage(descriptor *remote.Descriptor) (v1.Image, error) {
	image, err := descriptor.Image()
	if err == nil || !descriptor.MediaType.IsIndex() {
		return image, err
	}
	index, err := descriptor.ImageIndex()
	if err != nil {
		return nil, err
	}
	manifest, err := index.IndexManifest()
	if err != nil {
		return nil, err
	}
	for _, entry := range manifest.Manifests {
		if entry.Platform != nil && entry.Platform.OS == "linux" {
			return index.Image(entry.Digest)
		}
	}
	return nil, nil
}
