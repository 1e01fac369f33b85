package registry

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"strings"

	"github.com/google/go-containerregistry/pkg/v1/remote"
)

// Transport reaches one registry as the Docker Engine does, for the library that reads images.
//
// The library refuses redirects and token servers at private addresses, because the registry, which a deployer chooses,
// could otherwise send a worker or the gateway to an internal service. Transport keeps that rule for public registries.
// It permits what on-premises registries need: see followBlobRedirect and rewriteRealm.
type Transport struct {
	host       string
	isInsecure bool
	// base has the registry's certificates. It also serves its token server and its storage, as in Docker.
	base *http.Transport
}

// NewTransport returns a transport for the registry host, such as registry.example.com:5000. With isInsecure, it accepts
// plain HTTP and any certificate. Otherwise only loopback may use plain HTTP.
func NewTransport(host string, isInsecure bool) *Transport {
	base := remote.DefaultTransport.(*http.Transport).Clone()
	base.TLSClientConfig = &tls.Config{InsecureSkipVerify: isInsecure}
	loadCertificates(base.TLSClientConfig, host)
	return &Transport{host: host, isInsecure: isInsecure, base: base}
}

// CloseIdleConnections releases the connections that t keeps for later requests.
func (t *Transport) CloseIdleConnections() { t.base.CloseIdleConnections() }

// RoundTrip implements http.RoundTripper.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	var peer netip.AddrPort
	request = request.Clone(httptrace.WithClientTrace(request.Context(), &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) { peer, _ = netip.ParseAddrPort(info.Conn.RemoteAddr().String()) },
	}))
	restoreRealm(request)
	var transport http.RoundTripper = t.base
	if !t.isInsecure {
		transport = RequireTLS(transport)
	}
	response, err := transport.RoundTrip(request)
	if err != nil || request.URL.Host != t.host {
		return response, err
	}
	rewriteRealm(response)
	// Through a proxy, the registry's address is unknown.
	if proxy, _ := t.base.Proxy(request); proxy == nil && request.Method == http.MethodGet && strings.Contains(request.URL.Path, "/blobs/") {
		return t.followBlobRedirect(response, peer.Addr().Unmap())
	}
	return response, nil
}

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
