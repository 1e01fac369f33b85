package api

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGetRegistryHost(t *testing.T) {
	for image, expected := range map[string]string{
		"web:1.2": "docker.io", "shop/web": "docker.io", "docker.io/shop/web": "docker.io", "index.docker.io/shop/web": "docker.io",
		"localhost/web": "localhost", "host:5000/web": "host:5000", "registry.example/shop/web:1": "registry.example",
	} {
		require.Equal(t, expected, (&TaskSpec{Image: image}).GetRegistryHost(), image)
	}
}
