package compose

import (
	"fmt"

	"github.com/compose-spec/compose-go/v2/types"

	"github.com/quorate/quorate/api"
)

// MountScopes has the scopes that a mount can state, by name.
var MountScopes = map[string]api.MountScope{
	"local":      api.MountScope_MOUNT_SCOPE_LOCAL,
	"shared":     api.MountScope_MOUNT_SCOPE_SHARED,
	"disposable": api.MountScope_MOUNT_SCOPE_DISPOSABLE,
}

// convertScope reads the extension of a top-level volume, or of an entry of a service's volumes.
func (c *serviceConverter) convertScope(extensions types.Extensions) api.MountScope {
	const key = "volumes." + extensionKey
	if extensions[extensionKey] == nil {
		return api.MountScope_MOUNT_SCOPE_AUTO
	}
	settings, _ := extensions[extensionKey].(map[string]any)
	if len(settings) != 1 || settings["scope"] == nil {
		c.failKey(key, "expected a mapping whose only key is scope")
		return api.MountScope_MOUNT_SCOPE_AUTO
	}
	return convertChoice(c, key+".scope", fmt.Sprint(settings["scope"]), MountScopes)
}
