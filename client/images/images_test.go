package images

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/v1/random"
	"github.com/google/go-containerregistry/pkg/v1/remote"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/dockertest"
)

// startRegistry also hides the user's own credentials.
func startRegistry(t *testing.T) *dockertest.Registry {
	for _, variable := range []string{"HOME", "DOCKER_CONFIG", "XDG_RUNTIME_DIR", "XDG_CONFIG_HOME"} {
		t.Setenv(variable, t.TempDir())
	}
	return dockertest.StartRegistry(t)
}

func TestPolicyDecidesWhetherAMovedTagIsFollowed(t *testing.T) {
	registry := startRegistry(t)
	pushImage := func(tag string) string {
		return lo.Must(registry.PushImage(tag, lo.Must(random.Image(1, 1))))
	}
	earlier, moved, other := pushImage("web:1"), pushImage("web:1"), pushImage("web:2")
	tag, otherTag := registry.Address+"/web:1", registry.Address+"/web:2"
	for _, test := range []struct {
		policy          Policy
		image, expected string
	}{
		{ResolveAlways, tag, moved}, {ResolveAlways, earlier, earlier},
		{ResolveChanged, tag, earlier}, {ResolveChanged, otherTag, other},
		{ResolveNever, tag, earlier}, {ResolveNever, otherTag, otherTag},
	} {
		task := &api.TaskSpec{Image: test.image}
		require.NoError(t, (&Pinner{Policy: test.policy}).PinImage(t.Context(), task, &api.TaskSpec{Image: earlier}))
		if task.Image != test.expected || task.UnresolvedImage == task.HasImageDigest() {
			t.Errorf("policy %d turns %s into %v, expected %s", test.policy, test.image, task, test.expected)
		}
	}

	var pinner Pinner
	for range 2 {
		task := &api.TaskSpec{Image: tag}
		if err := pinner.PinImage(t.Context(), task, nil); task.Image != moved {
			t.Errorf("within one deploy the image is %s with the error %v, expected %s", task.Image, err, moved)
		}
		pushImage("web:1")
	}
}

func TestImageWithSeveralPlatformsResolvesToItsIndex(t *testing.T) {
	image, index := startRegistry(t).Address+"/web", lo.Must(random.Index(1, 1, 2))
	require.NoError(t, remote.WriteIndex(lo.Must(name.NewTag(image+":latest")), index))
	if actual, err := ResolveDigest(t.Context(), image); actual != image+"@"+lo.Must(index.Digest()).String() {
		t.Errorf("the image is %s with the error %v", actual, err)
	}
}

func TestRateLimitIsReportedWithoutRetries(t *testing.T) {
	startRegistry(t)
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if strings.Contains(request.URL.Path, "/manifests/") {
			requestCount.Add(1)
			response.Header().Set("Retry-After", "3600")
			http.Error(response, `{"errors":[{"code":"TOOMANYREQUESTS","message":"pull rate limit"}]}`, http.StatusTooManyRequests)
		}
	}))
	defer server.Close()
	_, err := ResolveDigest(t.Context(), server.Listener.Addr().String()+"/web:1")
	require.ErrorContains(t, err, "pull rate limit")
	require.EqualValues(t, 2, requestCount.Load(), "expected one HEAD, and one GET for the text of the error")
}

func TestUnsupportedDigestAlgorithmIsNamed(t *testing.T) {
	_, err := ResolveDigest(t.Context(), "127.0.0.1:1/web@sha512:"+strings.Repeat("0", 128))
	require.ErrorContains(t, err, "uses sha512, expected sha256")
}
