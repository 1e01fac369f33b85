package registry

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	memoryregistry "github.com/google/go-containerregistry/pkg/registry"
	"github.com/google/go-containerregistry/pkg/v1/random"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
)

// startServer listens on the loopback address host.
func startServer(t *testing.T, host string, handler http.HandlerFunc) *httptest.Server {
	server := &httptest.Server{Listener: lo.Must(net.Listen("tcp", host+":0")), Config: &http.Server{Handler: handler}}
	server.Start()
	t.Cleanup(server.Close)
	return server
}

func TestRegistryMayUseItsOwnStorageAndTokenServer(t *testing.T) {
	backend := memoryregistry.New()
	upload := startServer(t, "127.0.0.1", backend.ServeHTTP)
	lo.Must0(remote.Write(lo.Must(name.ParseReference(upload.Listener.Addr().String()+"/web:1")), lo.Must(random.Image(1, 1))))
	storage := startServer(t, "127.0.0.2", func(response http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "" {
			t.Error("the storage got the registry's token")
		}
		backend.ServeHTTP(response, request)
	})
	tokens := startServer(t, "127.0.0.1", func(response http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprint(response, `{"token": "a"}`) })
	host := startServer(t, "127.0.0.1", func(response http.ResponseWriter, request *http.Request) {
		switch {
		case request.Header.Get("Authorization") != "Bearer a":
			response.Header().Set("WWW-Authenticate", `Bearer realm="`+tokens.URL+`/token",service="test"`)
			response.WriteHeader(http.StatusUnauthorized)
		case strings.Contains(request.URL.Path, "/blobs/"):
			http.Redirect(response, request, storage.URL+request.URL.Path, http.StatusTemporaryRedirect)
		default:
			backend.ServeHTTP(response, request)
		}
	}).Listener.Addr().String()
	image, err := remote.Image(lo.Must(name.ParseReference(host+"/web:1")), remote.WithTransport(NewTransport(host, false)))
	require.NoError(t, err)
	_, err = image.ConfigFile()
	require.NoError(t, err)
}

// The check opens no connection.
func TestStorageOfARegistryIsNotLocalToTheReader(t *testing.T) {
	for address, isPermitted := range map[string]bool{"10.0.0.2:80": true, "192.0.2.1:443": true, "127.0.0.1:80": false, "0.0.0.0:80": false, "[fe80::1]:80": false} {
		require.Equal(t, isPermitted, checkStorageAddress(netip.MustParseAddr("10.0.0.1"), address) == nil, address)
	}
}

func TestTransportUsesTheCertificatesOfTheEngine(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS = &tls.Config{ClientAuth: tls.RequireAnyClientCert}
	server.StartTLS()
	defer server.Close()
	defer func(directory string) { certificatesDirectory = directory }(certificatesDirectory)
	certificatesDirectory = t.TempDir()
	host := server.Listener.Addr().String()
	require.NoError(t, os.Mkdir(filepath.Join(certificatesDirectory, host), 0o700))
	certificate := &pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}
	key := &pem.Block{Type: "PRIVATE KEY", Bytes: lo.Must(x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey))}
	for fileName, block := range map[string]*pem.Block{"ca.crt": certificate, "client.cert": certificate, "client.key": key} {
		require.NoError(t, os.WriteFile(filepath.Join(certificatesDirectory, host, fileName), pem.EncodeToMemory(block), 0o600))
	}
	response, err := (&http.Client{Transport: NewTransport(host, false)}).Get(server.URL)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
}
