// Package images resolves the tag of a container image to its digest, so that a command names the exact code to run.
//
// It logs in to a registry as `docker pull` would, through ~/.docker/config.json or $DOCKER_CONFIG and its credential helpers.
package images

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/distribution/reference"
	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/remote/transport"

	"github.com/quorate/quorate/internal/spec/registry"
)

// retriedStatuses omits the library's default 429. A pull limit lasts for hours, and each retry counts against it.
var retriedStatuses = []int{
	http.StatusRequestTimeout, http.StatusInternalServerError, http.StatusBadGateway, http.StatusServiceUnavailable,
	http.StatusGatewayTimeout,
}

// ResolveDigest returns image followed by the digest that its tag names now. For an image with several platforms, that
// is the digest of their index. An image that has a digest is returned without a request.
func ResolveDigest(ctx context.Context, image string) (string, error) {
	_, location, err := parseImage(image)
	if err != nil || strings.Contains(image, "@") {
		return image, err
	}
	options := listRemoteOptions(ctx)
	// HEAD does not count against pull limits, but its errors have no text, and a registry may omit the digest.
	descriptor, err := remote.Head(location, options...)
	if err != nil {
		manifest, err := remote.Get(location, options...)
		if err != nil {
			return "", fmt.Errorf("resolve image %q: %w", image, err)
		}
		descriptor = &manifest.Descriptor
	}
	pinned := image + "@" + descriptor.Digest.String()
	if _, _, err := parseImage(pinned); err != nil {
		return "", err
	}
	return pinned, nil
}

func listRemoteOptions(ctx context.Context) []remote.Option {
	return []remote.Option{
		remote.WithContext(ctx), remote.WithAuthFromKeychain(authn.DefaultKeychain), remote.WithTransport(registry.RequireTLS(remote.DefaultTransport)),
		remote.WithRetryStatusCodes(retriedStatuses...),
	}
}

// LoadCredentials returns this user's credentials for the registry of image, as the value of a secret for
// api.SecretReference.RegistryCredentials. It returns nil if there are none.
func LoadCredentials(ctx context.Context, image string) ([]byte, error) {
	parsed, location, err := parseImage(image)
	if err != nil {
		return nil, err
	}
	authenticator, err := authn.Resolve(ctx, authn.DefaultKeychain, location.Context())
	if err != nil || authenticator == authn.Anonymous {
		return nil, err
	}
	credentials, err := authn.Authorization(ctx, authenticator)
	if err != nil {
		return nil, err
	}
	return registry.EncodeCredentials(parsed, *credentials)
}

// AreCredentialsRefused reports whether the registry withholds otherImage from the credentials that LoadCredentials returns for image.
// It is true, without a request, for an image of another registry, and false if the registry does not respond.
func AreCredentialsRefused(ctx context.Context, image, otherImage string) bool {
	_, location, err := parseImage(image)
	_, otherLocation, otherErr := parseImage(otherImage)
	if err != nil || otherErr != nil || location.Context().RegistryStr() != otherLocation.Context().RegistryStr() {
		return true
	}
	authenticator, err := authn.Resolve(ctx, authn.DefaultKeychain, location.Context())
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, optionalReadTimeout)
	defer cancel()
	_, err = remote.Head(otherLocation, remote.WithContext(ctx), remote.WithAuth(authenticator), remote.WithTransport(registry.RequireTLS(remote.DefaultTransport)))
	response, hasResponse := errors.AsType[*transport.Error](err)
	return hasResponse && slices.Contains([]int{http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound}, response.StatusCode)
}

func parseImage(image string) (reference.Named, name.Reference, error) {
	parsed, err := registry.ParseImage(image)
	if err != nil {
		return nil, nil, err
	}
	if digested, hasDigest := parsed.(reference.Digested); hasDigest && digested.Digest().Algorithm() != "sha256" {
		algorithm := digested.Digest().Algorithm()
		return nil, nil, fmt.Errorf("the digest of image %q uses %s, expected sha256", reference.FamiliarName(parsed), algorithm)
	}
	location, err := name.ParseReference(parsed.String())
	return parsed, location, err
}
