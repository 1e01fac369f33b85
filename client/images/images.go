// Package images resolves the tag of a container image to its digest, so that a command names the exact code to run.
//
// It logs in to a registry as `docker pull` would, through ~/.docker/config.json or $DOCKER_CONFIG and its credential helpers,
// $DOCKER_AUTH_CONFIG, and the certificates in /etc/docker/certs.d.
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

// ResolveDigest returns image followed by the digest that its tag names now. For an image with several platforms, that
// is the digest of their index. An image that has a digest is returned without a request.
func ResolveDigest(ctx context.Context, image string) (string, error) {
	_, location, err := parseImage(image)
	if err != nil || strings.Contains(image, "@") {
		return image, err
	}
	conn, err := connect(ctx, location)
	if err != nil {
		return "", fmt.Errorf("resolve image %q: %w", image, err)
	}
	defer conn.CloseIdleConnections()
	options := conn.listOptions(ctx)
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

// LoadCredentials returns this user's credentials for the registry of image, as the value of a secret for
// api.SecretReference.RegistryCredentials. It returns nil if there are none.
func LoadCredentials(ctx context.Context, image string) ([]byte, error) {
	parsed, location, err := parseImage(image)
	if err != nil {
		return nil, err
	}
	authenticator, err := findAuthenticator(ctx, location.Context())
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
	conn, err := connect(ctx, location)
	if err != nil {
		return false
	}
	defer conn.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, firstResponseTimeout)
	defer cancel()
	_, err = remote.Head(otherLocation, conn.listOptions(ctx)...)
	return isWithheld(err)
}

// IsRateLimited reports whether err is a registry's refusal of too many requests.
func IsRateLimited(err error) bool {
	response, hasResponse := errors.AsType[*transport.Error](err)
	return hasResponse && response.StatusCode == http.StatusTooManyRequests
}

// isWithheld reports whether err is a registry's refusal to show an image to these credentials.
func isWithheld(err error) bool {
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
