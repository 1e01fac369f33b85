package compose

import (
	"fmt"

	"github.com/compose-spec/compose-go/v2/types"

	"github.com/quorate/quorate/api"
)

func (c *serviceConverter) convertLogging(config *types.LoggingConfig) *api.Logging {
	if config == nil || config.Driver == "" && len(config.Options) == 0 {
		return nil
	}
	return &api.Logging{Driver: config.Driver, Options: c.convertOptions("logging.options", config.Options)}
}

// removeUnsupportedLogging keeps a file with a log driver deployable before the raise of the feature level.
func removeUnsupportedLogging(service *api.ServiceSpec, cluster *api.ClusterInfo) (notices []string) {
	container := service.GetTask().GetContainer()
	if container.GetLogging() == nil || cluster.GetFeatureLevel() >= api.LoggingFeatureLevel {
		return nil
	}
	container.Logging = nil
	return []string{fmt.Sprintf("log drivers have no effect until `quorate feature-level %d`", api.LoggingFeatureLevel)}
}
