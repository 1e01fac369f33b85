package registry

import (
	"fmt"
	"net/http"
	"net/netip"
)

// RequireTLS returns a transport that refuses plain HTTP, except on loopback.
func RequireTLS(transport http.RoundTripper) http.RoundTripper { return tlsOnlyTransport{transport} }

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
