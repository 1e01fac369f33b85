package localhttp

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var acceptRequest = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusNoContent) })

func TestGuardsCheckHostOriginAndToken(t *testing.T) {
	const token = "0123456789abcdef"
	handler := RequireLocalOrigin(RequireToken(token, acceptRequest))
	for _, testCase := range []struct {
		host, origin, authorization string
		expected                    int
	}{
		{"127.0.0.1:80", "", "Bearer " + token, http.StatusNoContent},
		{"LocalHost", "", "bearer  " + token, http.StatusNoContent},
		{"[::1]:9", "http://[::1]:9", "Bearer " + token, http.StatusNoContent},
		{"localhost:9", "", "", http.StatusUnauthorized},
		{"localhost:9", "", "Bearer " + token[1:], http.StatusUnauthorized},
		{"localhost:9", "", "Basic " + token, http.StatusUnauthorized},
		{"", "", "Bearer " + token, http.StatusForbidden},
		{"rebound.test:9", "http://rebound.test:9", "Bearer " + token, http.StatusForbidden},
		{"127.0.0.1.rebound.test", "", "Bearer " + token, http.StatusForbidden},
		{"localhost:9", "http://localhost:10", "Bearer " + token, http.StatusForbidden},
		{"localhost:9", "null", "Bearer " + token, http.StatusForbidden},
	} {
		request, response := httptest.NewRequest(http.MethodPost, "/", nil), httptest.NewRecorder()
		request.Host = testCase.host
		request.Header.Set("Authorization", testCase.authorization)
		if testCase.origin != "" {
			request.Header.Set("Origin", testCase.origin)
		}
		if handler.ServeHTTP(response, request); response.Code != testCase.expected {
			t.Errorf("%+v gives status %d", testCase, response.Code)
		}
	}
	request, response := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer ")
	if RequireToken("", acceptRequest).ServeHTTP(response, request); response.Code != http.StatusUnauthorized {
		t.Errorf("an empty token gives status %d", response.Code)
	}
}

func TestOnlyLoopbackHostsAreAccepted(t *testing.T) {
	for _, host := range []string{"", "0.0.0.0", "::", "192.0.2.1", "localhost.test", "127.1"} {
		if isLoopbackHost(host) {
			t.Errorf("host %q counts as loopback", host)
		}
	}
	if _, err := Listen(":invalid-port"); err == nil || !strings.Contains(err.Error(), "not on loopback") {
		t.Errorf("an address without a host gives %v", err)
	}
}

func TestServeGuardsRequestsAndStopsWithItsContext(t *testing.T) {
	listener, err := Listen("localhost:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- Serve(ctx, listener, acceptRequest, slog.Default()) }()
	for host, expected := range map[string]int{"localhost": http.StatusNoContent, "rebound.test": http.StatusForbidden} {
		request, _ := http.NewRequest(http.MethodGet, "http://"+listener.Addr().String(), nil)
		request.Host = host
		response, err := new(http.Transport{DisableKeepAlives: true}).RoundTrip(request)
		require.NoError(t, err)
		if response.Body.Close(); response.StatusCode != expected {
			t.Errorf("Host %q gives status %d", host, response.StatusCode)
		}
	}
	cancel()
	if err := <-stopped; err != nil {
		t.Error(err)
	}
}

func TestLoadOrCreateToken(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	created, createErr := LoadOrCreateToken(path)
	loaded, loadErr := LoadOrCreateToken(path)
	info, statErr := os.Stat(path)
	if createErr != nil || loadErr != nil || statErr != nil || loaded != created || info.Mode().Perm() != 0o600 {
		t.Fatalf("created %q (%v), loaded %q (%v), file %v (%v)", created, createErr, loaded, loadErr, info, statErr)
	}
	for content, accepted := range map[string]bool{"\ufeff" + created + "\r\n": true, "": false, "short": false, created + "\n" + created: false} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		if token, err := LoadOrCreateToken(path); (err == nil) != accepted || accepted && token != created {
			t.Errorf("content %q gives %q and error %v", content, token, err)
		}
	}
}
