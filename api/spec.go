package api

import (
	"cmp"
	"path"
	"strings"
)

// SecretsDirectory is the default directory of a container's secrets.
const SecretsDirectory = "/run/secrets"

// IsContainer reports whether the task is a container, and not a simulated task.
func (t *TaskSpec) IsContainer() bool { return t.GetRuntime() == Runtime_RUNTIME_CONTAINER }

// HasImageDigest reports whether the task's image ends in a SHA-256 digest.
func (t *TaskSpec) HasImageDigest() bool {
	const digestLength = 64
	name, digest, _ := strings.Cut(t.GetImage(), "@sha256:")
	return name != "" && len(digest) == digestLength && strings.Trim(digest, "0123456789abcdef") == ""
}

// GetPath returns the path of the secret's file in a container.
func (s *SecretReference) GetPath() string {
	return path.Join(cmp.Or(s.GetDirectory(), SecretsDirectory), cmp.Or(s.GetTarget(), s.GetName()))
}

// GetPath returns the path of the file in a container.
func (c *ConfigFile) GetPath() string { return path.Join("/", cmp.Or(c.GetTarget(), c.GetName())) }

// FormatName returns the name that users know the runtime by.
func (r Runtime) FormatName() string {
	if r == Runtime_RUNTIME_CONTAINER {
		return "container"
	}
	return "stand-in"
}

// SelectsContainers reports whether a deploy of t runs containers. current is the service's task spec until now, or nil.
func (t *TaskSpec) SelectsContainers(current *TaskSpec, containerWorkerCount uint64) bool {
	return t.IsContainer() || t != nil && t.Runtime == nil && (containerWorkerCount > 0 || current.IsContainer())
}

// RunsCode reports whether the task runs code that the operator chose, unlike a sleeping simulated task.
func (t *TaskSpec) RunsCode() bool { return t.IsContainer() || len(t.GetCommand()) > 0 }
