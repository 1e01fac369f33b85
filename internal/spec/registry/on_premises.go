package registry

import (
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"regexp"
	"strings"
	"syscall"
)

// followBlobRedirect downloads a blob from the storage to which a registry on a private network or on loopback has
// redirected. That may be plain HTTP, because the library verifies a blob by its digest. It returns any other response
// as it is. registryAddress is the peer of the connection that response came from.
func (t *Transport) followBlobRedirect(response *http.Response, registryAddress netip.Addr) (*http.Response, error) {
	location, err := response.Location()
	if err != nil || response.StatusCode/100 != 3 || location.Host == t.host || !registryAddress.IsPrivate() && !registryAddress.IsLoopback() {
		return response, nil //nolint:nilerr // A response without a location is no redirect.
	}
	_ = response.Body.Close()
	storage := t.base.Clone()
	storage.DisableKeepAlives = true
	storage.DialContext = (&net.Dialer{Control: func(_, address string, _ syscall.RawConn) error {
		return checkStorageAddress(registryAddress, address)
	}}).DialContext
	// The request has none of the registry's credentials.
	request, err := http.NewRequestWithContext(response.Request.Context(), http.MethodGet, location.String(), nil)
	if err != nil {
		return nil, err
	}
	blob, err := (&http.Client{Transport: storage}).Do(request)
	if err != nil {
		return nil, err
	}
	if blob.StatusCode != http.StatusOK {
		// The library would quote the body, which the deployer may not be entitled to read.
		_ = blob.Body.Close()
		return nil, fmt.Errorf("the storage %s of registry %s responded with status %d", location.Host, t.host, blob.StatusCode)
	}
	return blob, nil
}

// checkStorageAddress keeps a registry from reaching what only this machine can: its loopback, and link-local services.
func checkStorageAddress(registryAddress netip.Addr, storageAddress string) error {
	parsed, err := netip.ParseAddrPort(storageAddress)
	if address := parsed.Addr().Unmap(); err == nil && (address.IsGlobalUnicast() || address.IsLoopback() && registryAddress.IsLoopback()) {
		return nil
	}
	return fmt.Errorf("the registry at %s redirects to %s, which is a loopback or link-local address", registryAddress, storageAddress)
}

var realmPattern = regexp.MustCompile(`(?i)\brealm="([^"#]*)"`)

// realmPortMarker starts the fragment in which rewriteRealm keeps the token server's port.
const realmPortMarker = "token-port="

// rewriteRealm lets the library accept a token server on another port of the registry's own host. It gives the realm the
// registry's port, and restoreRealm undoes that in the request for a token.
func rewriteRealm(response *http.Response) {
	registry, challenges := response.Request.URL, response.Header["Www-Authenticate"]
	for index, challenge := range challenges {
		match := realmPattern.FindStringSubmatch(challenge)
		if match == nil {
			continue
		}
		if realm, err := url.Parse(match[1]); err == nil && realm.Hostname() == registry.Hostname() && realm.Host != registry.Host {
			realm.Host, realm.Fragment = registry.Host, realmPortMarker+realm.Port()
			challenges[index] = strings.Replace(challenge, match[1], realm.String(), 1)
		}
	}
}

func restoreRealm(request *http.Request) {
	if port, found := strings.CutPrefix(request.URL.Fragment, realmPortMarker); found {
		request.Host = strings.TrimSuffix(net.JoinHostPort(request.URL.Hostname(), port), ":")
		request.URL.Host, request.URL.Fragment = request.Host, ""
	}
}
