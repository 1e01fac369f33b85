package docker

import (
	"archive/tar"
	"context"
	"fmt"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"
)

// sourceAnnotationPrefix begins the label that containerd gives each manifest that it has pulled or pushed. Before API
// 1.53, the engine shows it only in the index of an exported image.
const sourceAnnotationPrefix = "containerd.io/distribution.source."

// allowsFallback reports whether service may run image although its pull has failed. It resolves image.origin if that
// decides.
func (d *Driver) allowsFallback(ctx context.Context, service string, image *localImage) bool {
	switch access := d.imageAccess.getAccess(image.id); {
	case access.admitsService(service):
		return true
	case len(access.Services) > 0:
		return false
	case image.origin == originUnknown:
		image.origin = d.resolveOrigin(ctx, image.id)
	}
	// This worker has not pulled the image. If someone else has, only its registry can say that it is not private.
	return image.origin == originLocal
}

// resolveOrigin caches the result of readExportedOrigin. It returns originUnknown after an error.
func (d *Driver) resolveOrigin(ctx context.Context, imageID string) imageOrigin {
	if origin, found := d.exportedOrigins.Load(imageID); found {
		return origin.(imageOrigin)
	}
	origin, err := d.readExportedOrigin(ctx, imageID)
	if err != nil {
		d.config.Logger.Warn("cannot export an image to check whether it was built on this machine", "image", imageID, "error", err)
		return originUnknown
	}
	d.exportedOrigins.Store(imageID, origin)
	return origin
}

// readExportedOrigin reads and discards all layers of the image, because they precede the index.
func (d *Driver) readExportedOrigin(ctx context.Context, imageID string) (imageOrigin, error) {
	ctx, cancel := context.WithTimeout(ctx, layerCheckTimeout)
	defer cancel()
	exported, err := d.getEngine().ImageSave(ctx, []string{imageID})
	if err != nil {
		return originUnknown, err
	}
	defer exported.Close()
	archive := tar.NewReader(exported)
	for header := new(tar.Header); header.Name != "index.json"; {
		if header, err = archive.Next(); err != nil {
			return originUnknown, fmt.Errorf("find index.json: %w", err)
		}
	}
	index, err := v1.ParseIndexManifest(archive)
	if err != nil {
		return originUnknown, err
	}
	for _, manifest := range index.Manifests {
		for key := range manifest.Annotations {
			if strings.HasPrefix(key, sourceAnnotationPrefix) {
				return originRegistry, nil
			}
		}
	}
	return originLocal, nil
}
