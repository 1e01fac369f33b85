package docker

import (
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/v1/random"
	"github.com/moby/moby/api/types/image"
	registrytypes "github.com/moby/moby/api/types/registry"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/worker/driver"
)

var privateImageName = "private.test/bank@sha256:" + strings.Repeat("1", 64)

func createImageTask(taskID uint64, service, imageName string) driver.Task {
	request := createTask(taskID)
	request.Service, request.Spec.Image = service, imageName
	return request
}

// addPrivateImage adds an image that someone has pulled without the worker.
func (e *fakeEngine) addPrivateImage(layers ...string) {
	e.configure(func() {
		e.images[privateImageName] = image.InspectResponse{ID: "sha256:private", RepoDigests: []string{privateImageName}, RootFS: image.RootFS{Layers: layers}}
	})
}

func (e *fakeEngine) setPullStatus(status int) {
	e.configure(func() {
		e.routes["POST /images/create"] = func(*http.Request) (int, any) { return status, nil }
		e.routes["GET /distribution/"] = func(request *http.Request) (int, any) {
			isAnonymous := request.Header.Get("X-Registry-Auth") == ""
			return lo.Ternary(isAnonymous && strings.Contains(request.URL.Path, "private.test"), http.StatusUnauthorized, status), map[string]any{}
		}
	})
}

func TestImageThatSomeoneElseHasPulledRunsOnlyIfItsRegistryAgrees(t *testing.T) {
	e := newFakeEngine(t)
	e.addPrivateImage()
	request := createImageTask(1, "shop", privateImageName)
	require.ErrorContains(t, e.Prepare(t.Context(), request), "connection refused")
	request.Spec.Secrets, request.Secrets = []*api.SecretReference{{Name: "login", RegistryCredentials: true}}, [][]byte{[]byte("invalid")}
	require.ErrorContains(t, e.Prepare(t.Context(), request), "not a Docker config.json")
}

func TestServiceMayRunTheImageOfItsAdoptedContainer(t *testing.T) {
	e := newFakeEngine(t)
	e.addPrivateImage()
	e.setPullStatus(http.StatusOK)
	owner := createImageTask(1, "bank", privateImageName)
	owner.Spec.Secrets = []*api.SecretReference{{Name: "login", RegistryCredentials: true}}
	owner.Secrets = [][]byte{[]byte(`{"auths": {"private.test": {"username": "bank", "password": "token"}}}`)}
	e.launchTask(owner)
	e.launchTask(createTask(2))
	e.closeDriver()
	require.NoError(t, os.Remove(filepath.Join(e.config.Directory, "image-access.json")))
	e.setPullStatus(http.StatusUnauthorized)
	e.restartAgent()
	e.prepareTask(createImageTask(3, "bank", privateImageName))
	require.Error(t, e.Prepare(t.Context(), createImageTask(4, "shop", privateImageName)))
	e.prepareTask(createImageTask(5, "shop", localImageName))
}

func TestRegistryMustHaveTheLayersThatItsImageSharesWithAPrivateOne(t *testing.T) {
	e, registry, content := newFakeEngine(t), dockertest.StartRegistry(t), lo.Must(random.Image(64, 1))
	layer := lo.Must(content.Layers())[0]
	imageName, diffID := strings.Replace(lo.Must(registry.PushImage("shop:1", content)), ":1@", "@", 1), lo.Must(layer.DiffID()).String()
	e.addPrivateImage(diffID)
	e.setPullStatus(http.StatusOK)
	e.configure(func() {
		e.images[imageName] = image.InspectResponse{ID: "sha256:derived", RepoDigests: []string{imageName}, RootFS: image.RootFS{Layers: []string{diffID}}}
	})
	registry.BeforeRequest.Store(new(func(request *http.Request) {
		request.URL.Path = strings.Replace(request.URL.Path, lo.Must(layer.Digest()).Hex, strings.Repeat("0", 64), 1)
	}))
	require.ErrorContains(t, e.Prepare(t.Context(), createImageTask(1, "shop", imageName)), "another service's private image")
	registry.BeforeRequest.Store(nil)
	e.prepareTask(createImageTask(1, "shop", imageName))
}

func TestRegistryIsInsecureByNameOrAddress(t *testing.T) {
	config := &registrytypes.ServiceConfig{
		InsecureRegistryCIDRs: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/30")},
		IndexConfigs:          map[string]*registrytypes.IndexInfo{"127.0.0.8:5000": {}, "127.0.0.2:5000": {Secure: true}},
	}
	for host, expected := range map[string]bool{"127.0.0.1:5000": true, "127.0.0.8:5000": true, "127.0.0.8": false, "127.0.0.2:5000": false} {
		require.Equal(t, expected, isInsecureRegistry(t.Context(), config, host), host)
	}
}
