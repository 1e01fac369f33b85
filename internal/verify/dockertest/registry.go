package dockertest

import (
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/samber/lo"

	"github.com/quorate/quorate/internal/worker/network/namespace"
)

// Registry is an image registry on loopback, where engines and clients accept plain HTTP. It needs no engine
// and no isolation.
type Registry struct {
	// Address is the host and port with which the names of its images start.
	Address string
	// Credentials, if set, are required of every request.
	Credentials atomic.Pointer[authn.Basic]
	// UsesTokens makes clients exchange Credentials for a bearer token.
	UsesTokens atomic.Bool
	// BeforeRequest, if set, is called with every request, and may block it.
	BeforeRequest atomic.Pointer[func(*http.Request)]

	server *httptest.Server
	// blobs keeps its files in directory.
	blobs     registry.BlobHandler
	directory string
}

// StartRegistry returns an empty registry that lasts until the end of the test.
func StartRegistry(t testing.TB) *Registry {
	r := NewRegistry()
	t.Cleanup(r.Close)
	return r
}

// StartTLSRegistry is StartRegistry with HTTPS. It also returns the registry's self-signed certificate, in PEM.
func StartTLSRegistry(t testing.TB) (*Registry, []byte) {
	r := newRegistry(httptest.NewTLSServer)
	t.Cleanup(r.Close)
	return r, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: r.server.Certificate().Raw})
}

// NewRegistry starts an empty registry.
func NewRegistry() *Registry { return newRegistry(httptest.NewServer) }

func newRegistry(startServer func(http.Handler) *httptest.Server) *Registry {
	directory := lo.Must(os.MkdirTemp("", "registry"))
	r := &Registry{blobs: registry.NewDiskBlobHandler(directory), directory: directory}
	handler := registry.New(registry.Logger(log.New(io.Discard, "", 0)), registry.WithBlobHandler(r.blobs))
	r.server = startServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if hook := r.BeforeRequest.Load(); hook != nil {
			(*hook)(request)
		}
		if r.authorizeRequest(response, request) {
			handler.ServeHTTP(response, request)
		}
	}))
	r.Address = r.server.Listener.Addr().String()
	return r
}

// authorizeRequest responds to request itself if it returns false.
func (r *Registry) authorizeRequest(response http.ResponseWriter, request *http.Request) bool {
	const token, tokenPath = "test-token", "/token"
	expected, usesTokens := r.Credentials.Load(), r.UsesTokens.Load()
	username, password, _ := request.BasicAuth()
	hasPassword, challenge := expected != nil && *expected == authn.Basic{Username: username, Password: password}, `Basic realm="test"`
	switch {
	case expected == nil, !usesTokens && hasPassword, usesTokens && request.Header.Get("Authorization") == "Bearer "+token:
		return true
	case hasPassword && request.URL.Path == tokenPath:
		_, _ = fmt.Fprintf(response, `{"token": %q}`, token)
		return false
	case usesTokens:
		challenge = fmt.Sprintf(`Bearer realm=%q,service="test"`, r.server.URL+tokenPath)
	}
	response.Header().Set("WWW-Authenticate", challenge)
	http.Error(response, `{"errors":[{"code":"UNAUTHORIZED","message":"authentication required"}]}`, http.StatusUnauthorized)
	return false
}

// ListenInNamespace makes the registry reachable at the same address in the network namespace at path, whose loopback
// interface must be up.
func (r *Registry) ListenInNamespace(path string) error {
	return RunInNetworkNamespace(path, func() error {
		listener, err := net.Listen("tcp", r.Address)
		if err == nil {
			// Serve returns when Close closes the listener.
			go func() { _ = r.server.Config.Serve(listener) }()
		}
		return err
	})
}

// RunInNetworkNamespace calls run on a thread in the network namespace at path. The sockets that run opens stay there.
func RunInNetworkNamespace(path string, run func() error) error {
	opened, err := namespace.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(opened.Run(run), opened.Close())
}

// Close stops the registry. It may be called again.
func (r *Registry) Close() {
	_ = r.server.Config.Close()
	r.server.Close()
	_ = os.RemoveAll(r.directory)
}

// Manifest is an image or an index.
type Manifest interface {
	remote.Taggable
	Digest() (v1.Hash, error)
}

// PushImage stores image under a name such as web:1, and returns its full name followed by its digest.
func (r *Registry) PushImage(nameAndTag string, image Manifest) (string, error) {
	tag, tagErr := name.NewTag(r.Address + "/" + nameAndTag)
	digest, digestErr := image.Digest()
	if err := errors.Join(tagErr, digestErr, r.storeLayers(image)); err != nil {
		return "", err
	}
	credentials := authn.Anonymous
	if required := r.Credentials.Load(); required != nil {
		credentials = required
	}
	return tag.String() + "@" + digest.String(), remote.Push(tag, image, remote.WithAuth(credentials), remote.WithTransport(r.server.Client().Transport))
}

// storeLayers writes the layers of an image to their files, so that the push uploads none. The library collects an upload in one
// growing buffer. Under the race detector, the garbage collector then stops all tests of the process for seconds, because it must
// wait for each copy of that buffer (TEST-28).
func (r *Registry) storeLayers(manifest Manifest) error {
	image, isImage := manifest.(v1.Image)
	if !isImage {
		return nil
	}
	layers, err := image.Layers()
	for _, layer := range layers {
		err = errors.Join(err, r.storeLayer(layer))
	}
	return err
}

func (r *Registry) storeLayer(layer v1.Layer) error {
	digest, err := layer.Digest()
	if err != nil {
		return err
	}
	content, err := layer.Compressed()
	if err != nil {
		return err
	}
	defer content.Close()
	return r.blobs.(registry.BlobPutHandler).Put(context.Background(), "", digest, content)
}
