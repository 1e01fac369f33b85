package specflags

import (
	"errors"
	"path"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/flagvalue"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/frontend/compose"
)

var deviceValue = flagvalue.Type[*api.Device]{Name: "device", Parse: parseDevice}

func parseDevice(text string) (*api.Device, error) {
	parts := strings.Split(text, ":")
	if len(parts) > 3 || !path.IsAbs(parts[0]) {
		return nil, errors.New("expected HOST[:CONTAINER[:rwm]] with absolute paths, such as /dev/fuse")
	}
	parts = append(parts, "", "")
	return compose.NewDevice(parts[0], parts[1], parts[2]), nil
}

func (e *Editor) defineDeviceFlags() {
	defineAddition(e, deviceValue.KeyedBy((*api.Device).GetPath), "device", "device of the worker's host, HOST[:CONTAINER[:rwm]], which needs a grant",
		func(s *api.ServiceSpec, v *api.Device) {
			getContainer(s).Devices = lists.Set(getContainer(s).Devices, v, (*api.Device).GetPath)
		})
	defineRemoval(e, deviceValue, "device", "remove a device by its path in the container, or else on the host", func(s *api.ServiceSpec, v *api.Device) bool {
		devices := &getContainer(s).Devices
		return lists.Remove(devices, v.GetPath(), (*api.Device).GetPath) || v.ContainerPath == "" && lists.Remove(devices, v.HostPath, (*api.Device).GetHostPath)
	})
	defineEdit(e, flagvalue.Count, "gpus", "GPUs that each task has to itself", func(s *api.ServiceSpec, v uint32) { s.Task.Gpus = v })
}
