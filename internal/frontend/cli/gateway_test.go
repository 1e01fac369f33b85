package cli

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

func TestGatewayRequiresItsTokenByDefault(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	configPath := filepath.Join(t.TempDir(), "admin.yaml")
	require.NoError(t, (client.Config{Key: cluster.AdminConfig.Key, Trust: cluster.Trust}).Save(configPath))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	output, stdout := io.Pipe()
	exitCode := make(chan int, 1)
	go func() {
		defer stdout.Close()
		exitCode <- Run(ctx, []string{"gateway", "--config", configPath, "--listen", "127.0.0.1:0", "--format", "json"}, nil, stdout, io.Discard)
	}()
	var started struct{ URL, Token string }
	require.NoError(t, json.NewDecoder(output).Decode(&started))
	for token, expected := range map[string]int{started.Token: http.StatusOK, "": http.StatusUnauthorized} {
		request, err := http.NewRequest(http.MethodGet, started.URL+"/v1/services", nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
		require.NoError(t, err)
		if response.Body.Close(); response.StatusCode != expected {
			t.Errorf("token %q gives status %d, expected %d", token, response.StatusCode, expected)
		}
	}
	cancel()
	if code := <-exitCode; code != 0 {
		t.Errorf("the exit code is %d", code)
	}
}
