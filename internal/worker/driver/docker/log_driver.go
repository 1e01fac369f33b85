package docker

import (
	"maps"
	"slices"

	"github.com/moby/moby/api/types/container"

	"github.com/quorate/quorate/api"
)

// convertLogging returns the engine's settings for logging, which may be nil. They always rotate the files that ReadLog
// depends on: those of a local driver, or else the engine's cache of what it sends to the driver. The engine accepts the limits of
// that cache, but applies its defaults of five files of 20 MB.
func convertLogging(logging *api.Logging) container.LogConfig {
	if logging == nil {
		logging = &api.Logging{Driver: "local"}
	}
	prefix := "cache-"
	if logging.WritesLocalFiles() {
		prefix = ""
	}
	options := map[string]string{prefix + "max-size": engineLogFileSize, prefix + "max-file": engineLogFileCount, prefix + "compress": "false"}
	if !logging.WritesLocalFiles() {
		// The engine's own default options could disable the cache.
		options["cache-disabled"] = "false"
	}
	maps.Copy(options, convertLabels(logging.Options))
	return container.LogConfig{Type: logging.ResolveDriver(), Config: options}
}

// hasLogServer reports whether the engine caches a line only after a server has taken it.
func hasLogServer(config container.LogConfig) bool {
	return !slices.Contains([]string{"local", "json-file", "journald", "none"}, config.Type) && config.Config["mode"] != "non-blocking"
}
