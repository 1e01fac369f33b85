package cli

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

func TestGatewayRequiresItsTokenByDefault(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	configPath := filepath.Join(t.TempDir(), "admin.yaml")
	if err := (client.Config{Key: cluster.AdminConfig.Key, Trust: cluster.Trust}).Save(configPath); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	output, stdout := io.Pipe()
	exitCode := make(chan int, 1)
	go func() {
		defer stdout.Close()
		exitCode <- Run(ctx, []string{"gateway", "--config", configPath, "--listen", "127.0.0.1:0", "--format", "json"}, nil, stdout, io.Discard)
	}()
	var started struct{ URL, Token string }
	if err := json.NewDecoder(output).Decode(&started); err != nil {
		t.Fatal(err)
	}
	for token, expected := range map[string]int{started.Token: http.StatusOK, "": http.StatusUnauthorized} {
		request, err := http.NewRequest(http.MethodGet, started.URL+"/v1/services", nil)
		if err != nil {
			t.Fatal(err)
		}
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
		if err != nil {
			t.Fatal(err)
		}
		if response.Body.Close(); response.StatusCode != expected {
			t.Errorf("token %q gives status %d, expected %d", token, response.StatusCode, expected)
		}
	}
	cancel()
	if code := <-exitCode; code != 0 {
		t.Errorf("the exit code is %d", code)
	}
}
