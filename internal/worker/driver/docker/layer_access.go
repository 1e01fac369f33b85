package docker

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"net/netip"
	"net/url"
	"slices"

	"github.com/distribution/reference"
	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	registrytypes "github.com/moby/moby/api/types/registry"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/internal/spec/registry"
	"github.com/quorate/quorate/internal/worker/driver"
)

// The engine downloads no layer that it has, so a manifest from a deployer's own registry could name any cached layer.

// dockerHub serves a manifest only to those who may read all its layers. Engines often reach it only through a mirror.
const dockerHub = "docker.io"

// checkLayerAccess verifies that the registry of imageName has each layer of image that the engine may have taken from
// a private image of another registry.
func (d *Driver) checkLayerAccess(ctx context.Context, imageName reference.Named, request driver.Task, image *localImage) error {
	host := reference.Domain(imageName)
	if host == dockerHub || d.imageAccess.getAccess(image.id).admitsService(request.Service) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, layerCheckTimeout)
	defer cancel()
	foreignLayers, err := d.listForeignLayers(ctx, host, request.Service, image)
	if err != nil || len(foreignLayers) == 0 {
		return err
	}
	remoteImage, openErr := d.openRemoteImage(ctx, imageName, request, image.platform)
	for _, diffID := range slices.Sorted(maps.Keys(foreignLayers)) {
		err := openErr
		if err == nil {
			err = verifyLayer(remoteImage, diffID)
		}
		if err != nil && slices.ContainsFunc(foreignLayers[diffID], func(source layerSource) bool { return !d.isPublic(ctx, source) }) {
			return fmt.Errorf("it has layers of another service's private image, and the agent cannot download them: %w", err)
		}
	}
	return nil
}

// layerSource is the repository digest of a cached image. It is empty if the image is known to be private.
type layerSource string

// isPublic asks the registry of an image that someone else has pulled.
func (d *Driver) isPublic(ctx context.Context, source layerSource) bool {
	ctx, cancel := context.WithTimeout(ctx, slowRequestTimeout)
	defer cancel()
	imageName, err := registry.ParseImage(string(source))
	return err == nil && d.checkRegistryAccess(ctx, imageName, "") == nil
}

// removeRefusedImage keeps the layers of a private image from outlasting it under the name of image.
func (d *Driver) removeRefusedImage(image *localImage) {
	ctx, cancel := context.WithTimeout(d.ctx, requestTimeout)
	defer cancel()
	if _, err := d.getEngine().ImageRemove(ctx, image.reference, client.ImageRemoveOptions{}); err != nil {
		d.config.Logger.Warn("cannot remove a refused image", "image", image.reference, "error", err)
	}
}

// listForeignLayers returns the layers that image shares with images from other registries than host, and with no image
// to which service is admitted. host itself serves a manifest only to those who may read its layers.
func (d *Driver) listForeignLayers(ctx context.Context, host, service string, image *localImage) (map[string][]layerSource, error) {
	imageIDs, err := d.listImageIDs(ctx)
	if err != nil {
		return nil, err
	}
	foreignLayers, isAdmitted := map[string][]layerSource{}, map[string]bool{}
	for _, imageID := range imageIDs {
		inspected, err := d.getEngine().ImageInspect(ctx, imageID)
		if ignoreNotFound(err) != nil {
			return nil, err
		}
		access := d.imageAccess.peekAccess(imageID)
		sources := listForeignSources(host, access, inspected.RepoDigests)
		for _, diffID := range inspected.RootFS.Layers {
			isAdmitted[diffID] = isAdmitted[diffID] || access.admitsService(service)
			if len(sources) > 0 && slices.Contains(image.layers, diffID) {
				foreignLayers[diffID] = append(foreignLayers[diffID], sources...)
			}
		}
	}
	maps.DeleteFunc(foreignLayers, func(diffID string, _ []layerSource) bool { return isAdmitted[diffID] })
	return foreignLayers, nil
}

// listForeignSources returns nothing for a cached image that is local, or only from host.
func listForeignSources(host string, access imageAccess, repositoryDigests []string) (sources []layerSource) {
	for _, repositoryDigest := range repositoryDigests {
		if parsed, err := registry.ParseImage(repositoryDigest); err != nil || reference.Domain(parsed) != host {
			sources = append(sources, layerSource(repositoryDigest))
		}
	}
	if len(access.Services) > 0 && (len(sources) > 0 || len(repositoryDigests) == 0) {
		return []layerSource{""}
	}
	return sources
}

// openRemoteImage reaches the registry of imageName as the engine does: without TLS or its verification if the engine
// lists it as insecure, and otherwise also with the engine's certificate authorities and client certificates.
func (d *Driver) openRemoteImage(ctx context.Context, imageName reference.Named, request driver.Task, platform v1.Platform) (v1.Image, error) {
	// As in the pull, unusable credentials count as none.
	credentials, _ := findCredentials(imageName, request)
	engine, err := d.getEngine().Info(ctx, client.InfoOptions{})
	if err != nil {
		return nil, err
	}
	host := reference.Domain(imageName)
	isInsecure := isInsecureRegistry(ctx, engine.Info.RegistryConfig, host)
	transport := registry.NewTransport(host, isInsecure)
	context.AfterFunc(ctx, transport.CloseIdleConnections)
	var nameOptions []name.Option
	if isInsecure {
		nameOptions = append(nameOptions, name.Insecure)
	}
	location, err := name.ParseReference(imageName.String(), nameOptions...)
	if err != nil {
		return nil, err
	}
	return remote.Image(location, remote.WithContext(ctx), remote.WithAuth(authn.FromConfig(credentials)),
		remote.WithTransport(transport), remote.WithPlatform(platform))
}

// isInsecureRegistry reports whether the engine's config names host as insecure, or a range with one of its addresses.
// By default it has the ranges of loopback.
func isInsecureRegistry(ctx context.Context, config *registrytypes.ServiceConfig, host string) bool {
	if config == nil {
		return false
	}
	if index := config.IndexConfigs[host]; index != nil {
		return !index.Secure
	}
	// The download reports a name that does not resolve.
	addresses, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", (&url.URL{Host: host}).Hostname())
	return slices.ContainsFunc(config.InsecureRegistryCIDRs, func(prefix netip.Prefix) bool {
		return slices.ContainsFunc(addresses, func(address netip.Addr) bool { return prefix.Contains(address.Unmap()) })
	})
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
