package docker

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/distribution/reference"
	"github.com/google/go-containerregistry/pkg/authn"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	imagespec "github.com/moby/docker-image-spec/specs-go/v1"
	"github.com/moby/moby/api/pkg/authconfig"
	imagetypes "github.com/moby/moby/api/types/image"
	"github.com/moby/moby/api/types/jsonstream"
	registrytypes "github.com/moby/moby/api/types/registry"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/spec/registry"
	"github.com/quorate/quorate/internal/worker/driver"
)

// localImage is an image that the engine has.
type localImage struct {
	id, reference string
	origin        imageOrigin
	config        *imagespec.DockerOCIImageConfig
	// layers holds diff IDs, which are the digests of the uncompressed layers.
	layers   []string
	platform v1.Platform
}

// imageOrigin says how an image has reached the engine.
type imageOrigin int

const (
	// originLocal is that of an image that was built or loaded on this machine.
	originLocal imageOrigin = iota
	originRegistry
	// originUnknown occurs with the containerd image store, which gives every image a repository digest.
	originUnknown
)

func findOrigin(inspected imagetypes.InspectResponse) imageOrigin {
	switch identity := inspected.Identity; {
	case len(inspected.RepoDigests) == 0:
		return originLocal
	case inspected.Descriptor == nil || identity != nil && len(identity.Pull) > 0:
		return originRegistry
	case identity != nil && len(identity.Build) > 0, len(inspected.Descriptor.Annotations) > 0:
		// A pull derives the descriptor from HTTP headers, so annotations are those of an archive or a build.
		return originLocal
	}
	return originUnknown
}

// ensureImageWithEitherCredentials repeats a failed ensureImage with the task's alternate credentials, if it has any.
func (d *Driver) ensureImageWithEitherCredentials(ctx context.Context, request driver.Task) (*localImage, error) {
	image, err := d.ensureImage(ctx, request)
	alternateIndex := len(request.Spec.Secrets)
	if err == nil || ctx.Err() != nil || len(request.Secrets) == alternateIndex {
		return image, err
	}
	request.Secrets = slices.Clone(request.Secrets)
	request.Secrets[request.Spec.FindCredentialsIndex()] = request.Secrets[alternateIndex]
	if image, alternateErr := d.ensureImage(ctx, request); alternateErr == nil {
		return image, nil
	}
	return nil, err
}

// ensureImage pulls the task's image, unless the engine has its digest and the registry has admitted the service to it
// before. The engine verifies what it pulls against the digest. As in Swarm, an unresolved tag is pulled for every task,
// and the engine's copy serves if that fails and allowsFallback agrees.
func (d *Driver) ensureImage(ctx context.Context, request driver.Task) (*localImage, error) {
	spec := request.Spec
	if !spec.HasImageDigest() && !spec.UnresolvedImage {
		return nil, fmt.Errorf("image %q has no digest", spec.Image)
	}
	name, err := registry.ParseImage(spec.Image)
	if err != nil {
		return nil, err
	}
	if request.ImageID != "" {
		return d.inspectRestartImage(ctx, name, request.ImageID)
	}
	var cached *localImage
	for {
		// The first inspection also waits for an engine that is restarting.
		cached, err = d.inspectImage(ctx, name)
		if ignoreNotFound(err) != nil {
			return nil, err
		}
		if cached != nil && d.imageAccess.getAccess(cached.id).admitsService(request.Service) && spec.HasImageDigest() {
			return cached, nil
		}
		if d.acquirePull(ctx, name.String()) {
			break
		}
	}
	defer d.releasePull(name.String())
	d.removeUnusedImages(ctx, request)
	// Without usable credentials, a public image can still be pulled.
	credentials, credentialsErr := encodeCredentials(name, request)
	pullErr := d.pullImage(ctx, name, credentials)
	image, err := d.inspectImage(ctx, name)
	if pullErr == nil && err == nil && spec.HasImageDigest() {
		// The engine pulls a digest whose manifest it has without asking the registry.
		if cached != nil || len(d.imageAccess.getAccess(image.id).Services) > 0 {
			pullErr = d.checkRegistryAccess(ctx, name, credentials)
		}
	}
	if pullErr == nil && err == nil {
		if err := d.checkLayerAccess(ctx, name, request, image); err != nil {
			if cached == nil || cached.id != image.id {
				d.removeRefusedImage(image)
			}
			return nil, fmt.Errorf("pull %s: %w", reference.FamiliarName(name), err)
		}
	}
	switch {
	case pullErr == nil && err == nil:
		return image, d.imageAccess.recordPull(ctx, completedPull{
			imageID: image.id, service: request.Service,
			isAnonymous: credentials == "", isDownload: cached == nil || cached.id != image.id,
		}, d.listImageIDs)
	case pullErr == nil || ignoreNotFound(err) != nil:
		return nil, err
	case err == nil && d.allowsFallback(ctx, request.Service, image) &&
		(image.origin == originLocal || d.checkLayerAccess(ctx, name, request, image) == nil):
		d.config.Logger.Warn("cannot pull an image; running the engine's copy", "image", spec.Image, "error", pullErr)
		return image, nil
	}
	return nil, fmt.Errorf("pull %s: %s", reference.FamiliarName(name), abbreviatePullError(describeEngineError(cmp.Or(credentialsErr, pullErr)), name))
}

// checkRegistryAccess makes the engine request the manifest of an image from its registry.
func (d *Driver) checkRegistryAccess(ctx context.Context, name reference.Named, credentials string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_, err := d.getEngine().DistributionInspect(ctx, name.String(), client.DistributionInspectOptions{EncodedRegistryAuth: credentials})
	return err
}

func (d *Driver) listImageIDs(ctx context.Context) (imageIDs []string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	listed, err := d.getEngine().ImageList(ctx, client.ImageListOptions{All: true})
	for _, image := range listed.Items {
		imageIDs = append(imageIDs, image.ID)
	}
	return imageIDs, err
}

// resolutionPrefixPattern matches the containerd store's repetition of the image's name.
var resolutionPrefixPattern = regexp.MustCompile(`^(unknown: )?failed to resolve reference "[^"]*": `)

// abbreviatePullError leaves room for the cause in a task's status message.
func abbreviatePullError(message string, name reference.Named) string {
	message = resolutionPrefixPattern.ReplaceAllString(message, "")
	if digested, hasDigest := name.(reference.Digested); hasDigest {
		encoded := digested.Digest().Encoded()
		return strings.ReplaceAll(message, encoded, encoded[:12])
	}
	return message
}

func (d *Driver) inspectImage(ctx context.Context, name reference.Named) (*localImage, error) {
	return d.inspectReference(ctx, reference.FamiliarString(name))
}

// inspectReference takes a name or the ID of an image.
func (d *Driver) inspectReference(ctx context.Context, familiarName string) (*localImage, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	deadline := time.Now().Add(d.config.EngineTimeout)
	for {
		inspected, err := d.getEngine().ImageInspect(ctx, familiarName)
		if err == nil {
			return &localImage{
				id: inspected.ID, reference: familiarName, origin: findOrigin(inspected.InspectResponse),
				config: cmp.Or(inspected.Config, &imagespec.DockerOCIImageConfig{}), layers: inspected.RootFS.Layers,
				platform: v1.Platform{OS: inspected.Os, Architecture: inspected.Architecture, Variant: inspected.Variant},
			}, nil
		}
		if !client.IsErrConnectionFailed(err) || time.Now().After(deadline) || wait.Sleep(ctx, retryInterval) != nil {
			return nil, err
		}
	}
}

// acquirePull reports whether the caller may pull an image. If another task is pulling it, it waits for that one or for
// ctx and returns false, so that the replicas of a service cost the registry one pull.
func (d *Driver) acquirePull(ctx context.Context, name string) bool {
	d.mutex.Lock()
	finished, isInProgress := d.pulls[name]
	if !isInProgress {
		d.pulls[name] = make(chan struct{})
	}
	d.mutex.Unlock()
	if isInProgress {
		select {
		case <-finished:
		case <-ctx.Done():
		}
	}
	return !isInProgress
}

func (d *Driver) releasePull(name string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	close(d.pulls[name])
	delete(d.pulls, name)
}

func (d *Driver) pullImage(ctx context.Context, name reference.Named, credentials string) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	infoCtx, cancelInfo := context.WithTimeout(ctx, requestTimeout)
	defer cancelInfo()
	engine, err := d.getEngine().Info(infoCtx, client.InfoOptions{})
	if err != nil {
		return err
	}
	pull := d.pullWatchdog.watchPull(hasContainerdStore(&engine.Info), cancel)
	defer pull.stopWatching()
	// The engine may drop the message that a layer is queued. A second request joins the downloads of the first, and gets
	// the newest status of each.
	defer time.AfterFunc(d.pullWatchdog.timeout/3, func() {
		if pull.hasUnconfirmedLayer() {
			_ = d.requestPull(ctx, name, credentials, pull.recordRepeatedMessage)
		}
	}).Stop()
	return d.requestPull(ctx, name, credentials, pull.recordMessage)
}

func (d *Driver) requestPull(ctx context.Context, name reference.Named, credentials string, onMessage func(jsonstream.Message)) error {
	response, err := d.getEngine().ImagePull(ctx, name.String(), client.ImagePullOptions{RegistryAuth: credentials})
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer response.Close()
	for message, err := range response.JSONMessages(ctx) {
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		// A pull that fails after its first message still has the HTTP status 200.
		if message.Error != nil {
			return message.Error
		}
		onMessage(message)
	}
	return nil
}

// findCredentials returns the task's credentials for its image, which are zero for an anonymous pull.
func findCredentials(name reference.Named, request driver.Task) (authn.AuthConfig, error) {
	index := request.Spec.FindCredentialsIndex()
	if index < 0 {
		return authn.AuthConfig{}, nil
	}
	return registry.FindCredentials(request.Secrets[index], name)
}

// encodeCredentials returns the X-Registry-Auth header for the task's image, which is empty for an anonymous pull.
func encodeCredentials(name reference.Named, request driver.Task) (string, error) {
	found, err := findCredentials(name, request)
	if err != nil || found == (authn.AuthConfig{}) {
		return "", err
	}
	return authconfig.Encode(registrytypes.AuthConfig{
		Username: found.Username, Password: found.Password, IdentityToken: found.IdentityToken, RegistryToken: found.RegistryToken,
		ServerAddress: reference.Domain(name),
	})
}
