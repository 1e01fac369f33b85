package registry

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/samber/lo"
)

var errSent = errors.New("the request was sent")

// refusingTransport opens no connection.
type refusingTransport struct{}

func (refusingTransport) RoundTrip(*http.Request) (*http.Response, error) { return nil, errSent }

func TestOnlyLoopbackMayUsePlainHTTP(t *testing.T) {
	for url, isSent := range map[string]bool{
		"http://127.0.0.1:5000": true, "http://[::1]:5000": true, "http://localhost": true, "https://registry.test": true,
		"http://registry.test": false, "http://127.0.0.1.registry.test": false,
	} {
		_, err := tlsOnlyTransport{refusingTransport{}}.RoundTrip(lo.Must(http.NewRequest(http.MethodGet, url, nil))) //nolint:bodyclose // There is no response.
		if errors.Is(err, errSent) != isSent || !isSent && !strings.Contains(err.Error(), "HTTPS") {
			t.Errorf("%s gives %v", url, err)
		}
	}
}
