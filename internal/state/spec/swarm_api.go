package spec

import (
	"errors"
	"fmt"
	"path"
	"strings"

	"github.com/quorate/quorate/api"
)

const permissionSwarmAPI = "swarm-api"

func checkSwarmAPI(task *api.TaskSpec) error {
	container := task.GetContainer()
	if !container.GetSwarmApi() {
		return nil
	}
	if len(task.GetNetworks()) == 0 {
		return errors.New("the Swarm API shows the services on the task's networks, and the task has none: add a network")
	}
	var targets []string
	for _, mount := range container.GetMounts() {
		targets = append(targets, mount.GetTarget())
	}
	for _, config := range container.GetConfigs() {
		targets = append(targets, config.GetPath())
	}
	for _, secret := range task.GetSecrets() {
		targets = append(targets, secret.GetDirectory())
	}
	for _, target := range targets {
		if strings.HasPrefix(path.Clean(target)+"/", api.SwarmAPIDirectory+"/") {
			return fmt.Errorf("the Swarm API mounts %s, so the target %s needs another path", api.SwarmAPIDirectory, Quote(target))
		}
	}
	return nil
}
