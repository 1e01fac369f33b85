package compose

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
)

func (c *serviceConverter) applySwarmAPI(task *api.TaskSpec, key, text string) {
	isEnabled, err := strconv.ParseBool(strings.ToLower(text))
	if err != nil {
		c.failKey(key, "%s is not true or false", spec.Quote(text))
	}
	if isEnabled {
		task.Container = cmp.Or(task.Container, &api.ContainerSpec{})
		task.Container.SwarmApi = true
	}
}
