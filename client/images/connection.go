package images

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"sync/atomic"

	"github.com/docker/cli/cli/config"
	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/v1/remote"

	"github.com/quorate/quorate/internal/spec/registry"
)

// retriedStatuses omits the library's default 429. A pull limit lasts for hours, and each retry counts against it.
var retriedStatuses = []int{
	http.StatusRequestTimeout, http.StatusInternalServerError, http.StatusBadGateway, http.StatusServiceUnavailable,
	http.StatusGatewayTimeout,
}

// connection is this user's access to one registry.
type connection struct {
	*registry.Transport
	authenticator authn.Authenticator
	// hasResponse is set once the registry has responded to any request.
	hasResponse atomic.Bool
}

// connect finds the credentials for the registry of location, and sends no request. The caller calls CloseIdleConnections.
func connect(ctx context.Context, location name.Reference) (*connection, error) {
	authenticator, err := findAuthenticator(ctx, location.Context())
	if err != nil {
		return nil, err
	}
	return &connection{Transport: registry.NewTransport(location.Context().RegistryStr(), false), authenticator: authenticator}, nil
}

func (c *connection) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := c.Transport.RoundTrip(request)
	if err == nil {
		c.hasResponse.Store(true)
	}
	return response, err
}

func (c *connection) listOptions(ctx context.Context) []remote.Option {
	return []remote.Option{remote.WithContext(ctx), remote.WithAuth(c.authenticator), remote.WithTransport(c), remote.WithRetryStatusCodes(retriedStatuses...)}
}

// findAuthenticator returns the credentials that `docker pull` would use. Without Docker's config.json, it also reads Podman's.
func findAuthenticator(ctx context.Context, repository name.Repository) (authn.Authenticator, error) {
	file, err := config.Load(os.Getenv(config.EnvOverrideConfigDir))
	if err != nil {
		return nil, err
	}
	host := repository.RegistryStr()
	if host == name.DefaultRegistry {
		host = authn.DefaultAuthKey
	}
	entry, err := file.GetAuthConfig(host)
	if err != nil {
		return nil, err
	}
	credentials := authn.AuthConfig{
		Username: entry.Username, Password: entry.Password, Auth: entry.Auth, IdentityToken: entry.IdentityToken, RegistryToken: entry.RegistryToken,
	}
	if credentials != (authn.AuthConfig{}) {
		return authn.FromConfig(credentials), nil
	}
	if _, err := os.Stat(file.Filename); errors.Is(err, fs.ErrNotExist) {
		return authn.Resolve(ctx, authn.DefaultKeychain, repository)
	}
	return authn.Anonymous, nil
}
