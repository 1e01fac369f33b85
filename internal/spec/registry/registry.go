// Package registry reads image references and registry credentials, so that clients and workers agree on their meaning.
package registry

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/distribution/reference"
	"github.com/google/go-containerregistry/pkg/authn"
)

// ParseImage returns the full reference that Docker would pull for image: one with a digest or, failing that, a tag.
func ParseImage(image string) (reference.Named, error) {
	parsed, err := reference.ParseDockerRef(image)
	if err != nil {
		return nil, fmt.Errorf("image %q: %w", image, err)
	}
	return parsed, nil
}

// credentialsFile is the part of Docker's config.json that holds credentials. The names of credential helpers are not
// read, because a worker must not run a program that a secret names.
type credentialsFile struct {
	Auths map[string]authn.AuthConfig `json:"auths"`
}

// EncodeCredentials returns a Docker config.json that holds credentials for the registry of image.
func EncodeCredentials(image reference.Named, credentials authn.AuthConfig) ([]byte, error) {
	return json.Marshal(credentialsFile{map[string]authn.AuthConfig{reference.Domain(image): credentials}})
}

// FindCredentials returns the entry of a Docker config.json for the registry of image. Its errors quote none of config.
func FindCredentials(config []byte, image reference.Named) (authn.AuthConfig, error) {
	var file credentialsFile
	if json.Unmarshal([]byte(strings.TrimPrefix(string(config), "\ufeff")), &file) != nil {
		return authn.AuthConfig{}, errors.New(`the registry credentials are not a Docker config.json with valid "auths"`)
	}
	for _, address := range slices.Sorted(maps.Keys(file.Auths)) {
		host, _, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(address, "https://"), "http://"), "/")
		if host == "index.docker.io" {
			host = "docker.io"
		}
		// An entry is empty if a credential helper holds its password.
		if strings.EqualFold(host, reference.Domain(image)) && file.Auths[address] != (authn.AuthConfig{}) {
			return file.Auths[address], nil
		}
	}
	return authn.AuthConfig{}, fmt.Errorf("the registry credentials have no entry for %s", reference.Domain(image))
}
