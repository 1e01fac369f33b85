package containers

import (
	"io"
	"net/http"
	"runtime"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/authn"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"

	"github.com/samber/lo"

	"github.com/quorate/quorate/internal/verify/dockertest"
)

// pushIndex returns the pinned name of an image whose containers print the architecture of their index entry.
func (f *fixture) pushIndex(nameAndTag string, architectures ...string) string {
	var index v1.ImageIndex = empty.Index
	for _, architecture := range architectures {
		index = mutate.AppendManifests(index, mutate.IndexAddendum{
			Add:        lo.Must(dockertest.BuildProgramImage(v1.Config{Cmd: []string{"print=" + architecture, "wait"}})),
			Descriptor: v1.Descriptor{Platform: &v1.Platform{OS: "linux", Architecture: architecture}},
		})
	}
	return lo.Must(f.registry.PushImage(nameAndTag, index))
}

func TestImageWithSeveralPlatformsRunsFromARegistryWithTLSAndTokens(t *testing.T) {
	f := newFixture(t, 1)
	var certificate []byte
	f.registry, certificate = dockertest.StartTLSRegistry(t)
	image := f.pushIndex("web:1", "mips64le", runtime.GOARCH)
	f.pushIndex("foreign:1", "mips64le")
	f.registry.UsesTokens.Store(true)
	f.registry.Credentials.Store(&authn.Basic{Username: "user", Password: "password"})

	const create = "service create --name web --with-registry-auth REGISTRY/web:1"
	f.expectFailure(create, `certificate signed by unknown authority`)
	f.writeFile(certificateFileName, string(certificate))
	f.expectFailure(create, `UNAUTHORIZED`)
	f.writeFile("config.json", `{"auths": {"REGISTRY": {"username": "user", "password": "password"}}}`)
	f.expectSuccess(create, "")
	f.expectSuccess("service inspect web", image)
	f.waitForOutput("service logs --raw web", "^"+runtime.GOARCH+"\n$")
	f.expectSuccess("secret create foreign-registry-auth config.json", "")
	f.expectSuccess("service create --detach --name foreign --registry-secret foreign-registry-auth REGISTRY/foreign:1", "")
	f.waitForOutput("service ps --no-trunc foreign", `the image has a build for linux/`+runtime.GOARCH)
	// Without the record of its platforms, the task is placed, and the engine refuses the image.
	f.expectSuccess("service create --detach --no-resolve-image --name unresolved --registry-secret foreign-registry-auth REGISTRY/foreign:1", "")
	f.waitForOutput("service ps --no-trunc unresolved", `no matching manifest`)

	// Only the secret that --with-registry-auth has written is removed.
	f.expectSuccess("service rm web foreign unresolved", "")
	f.expectSuccess("secret ls -q", `^foreign-registry-auth\n$`)
}

func TestGatewayResolvesATagBeforeItSigns(t *testing.T) {
	f := newFixture(t, 1)
	digest := f.pushImage("web:1", "signed")
	exited := make(chan struct{})
	t.Cleanup(func() { <-exited })
	go func() {
		defer close(exited)
		t.Log(f.runCommand("gateway --no-token --listen 127.0.0.1:7490"))
	}()
	putService := func(tag string) (statusCode int, body string) {
		spec := strings.NewReader(f.insertRegistry(`{"task": {"image": "REGISTRY/web:` + tag + `"}}`))
		response, err := http.DefaultClient.Do(lo.Must(http.NewRequest(http.MethodPut, "http://127.0.0.1:7490/v1/services/web", spec)))
		if err != nil {
			return 0, err.Error()
		}
		defer response.Body.Close()
		return response.StatusCode, string(lo.Must(io.ReadAll(response.Body)))
	}
	f.waitUntil("the refusal of a missing tag", func() bool {
		statusCode, body := putService("missing")
		return statusCode == http.StatusBadRequest && strings.Contains(body, "MANIFEST_UNKNOWN")
	})
	if statusCode, body := putService("1"); statusCode != http.StatusOK {
		t.Fatalf("the deploy gives status %d and %s", statusCode, body)
	}
	f.expectSuccess("service inspect web", "/web:1@"+digest)
	f.waitForOutput("service logs --raw web", `^signed\n$`)
}
