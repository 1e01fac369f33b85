package registry

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"

	"github.com/google/go-containerregistry/pkg/v1/remote"
)

// retriedStatuses omits the library's default 429. A pull limit lasts for hours, and each retry counts against it.
var retriedStatuses = []int{
	http.StatusRequestTimeout, http.StatusInternalServerError, http.StatusBadGateway, http.StatusServiceUnavailable,
	http.StatusGatewayTimeout,
}

// ListOptions returns the options of a request to a registry. login supplies its credentials.
func ListOptions(ctx context.Context, login remote.Option) []remote.Option {
	return []remote.Option{
		login, remote.WithContext(ctx), remote.WithTransport(tlsOnlyTransport{remote.DefaultTransport}),
		remote.WithRetryStatusCodes(retriedStatuses...),
	}
}

// tlsOnlyTransport refuses the library's fallback to HTTP for private addresses, through which anyone on the path could
// choose the digest that the operator signs. As in Docker, loopback is exempt.
type tlsOnlyTransport struct{ http.RoundTripper }

func (t tlsOnlyTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	host := request.URL.Hostname()
	if address, _ := netip.ParseAddr(host); request.URL.Scheme != "https" && host != "localhost" && !address.IsLoopback() {
		return nil, fmt.Errorf("registry %s is not on loopback, so it must use HTTPS", request.URL.Host)
	}
	return t.RoundTripper.RoundTrip(request)
}
