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
	description, err := p.describeImageOnce(ctx, image, needsRegistry)
	if err != nil {
		return nil, fmt.Errorf("read the volumes of image %q: %w", image, err)
	}
	return description.volumes, nil
}

// imageDescription is what a deploy reads from the manifest and the configuration of an image.
type imageDescription struct {
	// volumes holds the sorted VOLUME paths, and architectures the result of listArchitectures.
	volumes, architectures []string
}

func (p *Pinner) describeImageOnce(ctx context.Context, image string, needsRegistry bool) (imageDescription, error) {
	read, _ := p.imageReaders.LoadOrStore(image, sync.OnceValues(func() (imageDescription, error) { return describeImage(ctx, image, needsRegistry) }))
	return read.(func() (imageDescription, error))()
}

// describeImage asks the registry of image. Without needsRegistry, the error may be errUnavailable.
func describeImage(ctx context.Context, image string, needsRegistry bool) (description imageDescription, _ error) {
	_, location, err := parseImage(image)
	if err != nil {
		return description, err
	}
	conn, err := connect(ctx, location)
	if err != nil {
		return description, err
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
	if err == nil {
		description, err = describeManifest(descriptor)
	}
	if err != nil && !needsRegistry && (!conn.hasResponse.Load() || isWithheld(err)) {
		return description, fmt.Errorf("%w: %w", errUnavailable, err)
	}
	return description, err
}

func describeManifest(descriptor *remote.Descriptor) (description imageDescription, _ error) {
	linuxImage, err := selectLinuxImage(descriptor)
	if linuxImage == nil || err != nil {
		return description, err
	}
	file, err := linuxImage.ConfigFile()
	if err != nil {
		return description, err
	}
	targets := map[string]bool{}
	for target := range file.Config.Volumes {
		targets[path.Join("/", target)] = true
	}
	description.volumes = slices.Sorted(maps.Keys(targets))
	description.architectures, err = listArchitectures(descriptor, file)
	return description, err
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
