package api

import "strings"

// RegistrySecretSuffix follows a service's name in that of the secret of --with-registry-auth. Each version of that secret holds
// the credentials of one registry.
const RegistrySecretSuffix = "-registry-auth"

// GetRegistryHost returns the registry of the task's image. The state machine depends on its results.
func (x *TaskSpec) GetRegistryHost() string {
	host, _, hasPath := strings.Cut(x.GetImage(), "/")
	if !hasPath || host == "index.docker.io" || (!strings.ContainsAny(host, ".:") && host != "localhost") {
		return "docker.io"
	}
	return host
}

// GetRepository returns the task's image without its tag and digest. The state machine depends on its results.
func (x *TaskSpec) GetRepository() string {
	image, _, _ := strings.Cut(x.GetImage(), "@")
	if colon := strings.LastIndexByte(image, ':'); colon > strings.LastIndexByte(image, '/') {
		return image[:colon]
	}
	return image
}
