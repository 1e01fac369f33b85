package docker

import (
	"context"
	"fmt"
	"io"

	"github.com/distribution/reference"
	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/internal/spec/registry"
	"github.com/quorate/quorate/internal/worker/driver"
)

// dockerHub serves a manifest only to those who may read all its layers. Engines often reach it only through a mirror.
const dockerHub = "docker.io"

// checkLayerAccess verifies that the registry of imageName has each layer of image that the engine had cached from another
// service's private image. The engine downloads no layer that it has, so a registry of the deployer's own could name any.
func (d *Driver) checkLayerAccess(ctx context.Context, imageName reference.Named, request driver.Task, image *localImage) error {
	host := reference.Domain(imageName)
	layers := d.imageAccess.listForeignLayers(request.Service, host, image.layers)
	if len(layers) == 0 || host == dockerHub {
		return nil
	}
	downloadContext, cancel := context.WithTimeout(ctx, layerCheckTimeout)
	defer cancel()
	source, err := openRemoteImage(downloadContext, imageName, request, image.platform)
	for index := 0; err == nil && index < len(layers); index++ {
		err = verifyLayer(source, layers[index])
	}
	if err == nil {
		return nil
	}
	// The refused image would keep the layers, without a record, after the private one has been removed.
	removalContext, cancel := context.WithTimeout(d.ctx, requestTimeout)
	defer cancel()
	_, removalErr := d.getEngine().ImageRemove(removalContext, image.reference, client.ImageRemoveOptions{})
	if removalErr != nil {
		d.config.Logger.Warn("cannot remove a refused image", "image", image.reference, "error", removalErr)
	}
	return fmt.Errorf("it has layers of another service's private image, and the agent cannot download them: %w", err)
}

func openRemoteImage(ctx context.Context, imageName reference.Named, request driver.Task, platform v1.Platform) (v1.Image, error) {
	location, err := name.ParseReference(imageName.String())
	if err != nil {
		return nil, err
	}
	credentials, err := findCredentials(imageName, request)
	if err != nil {
		return nil, err
	}
	options := registry.ListOptions(ctx, remote.WithAuth(authn.FromConfig(credentials)))
	return remote.Image(location, append(options, remote.WithPlatform(platform))...)
}

// verifyLayer downloads the layer with diffID, and compares its hash. The registry chooses every other digest.
func verifyLayer(source v1.Image, diffID string) error {
	expected, err := v1.NewHash(diffID)
	if err != nil {
		return err
	}
	layer, err := source.LayerByDiffID(expected)
	if err != nil {
		return err
	}
	content, err := layer.Uncompressed()
	if err != nil {
		return err
	}
	defer content.Close()
	actual, _, err := v1.SHA256(io.LimitReader(content, maxLayerBytes))
	if err == nil && actual != expected {
		return fmt.Errorf("layer %.19s has the hash %.19s", diffID, actual.String())
	}
	return err
}
