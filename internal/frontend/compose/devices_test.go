package compose

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestStackFilesStateCanariesPrioritiesDevicesAndGPUs(t *testing.T) {
	runOverrideCases(t, []overrideCase{
		{"extension", "x-quorate: {canaries: 2, priority: low}", "", `priority: PRIORITY_LOW update { canaries: 2 } task { }`, ""},
		{"devices", "devices: ['/dev/fuse', '/dev/null:/dev/example:r', '/dev/zero:rw']", "", `task { container { devices { host_path: "/dev/fuse" }
			devices { host_path: "/dev/null" container_path: "/dev/example" permissions: "r" } devices { host_path: "/dev/zero" permissions: "rw" } } }`, ""},
		{"long syntax", "devices: [{source: /dev/fuse, target: /dev/fuse, permissions: rwm}]", "", `task { container { devices { host_path: "/dev/fuse" } } }`, ""},
		{"reservation", "deploy: {resources: {reservations: {devices: [{driver: nvidia, capabilities: [gpu], count: 2}]}}}", "", `task { gpus: 2 }`, ""},
		{"gpus", "gpus: [{count: 1}]", "", `task { gpus: 1 }`, ""},
	})
}

func TestUnsupportedDeviceRequestsNameTheRemedy(t *testing.T) {
	request := func(text string) string { return "deploy: {resources: {reservations: {devices: [" + text + "]}}}" }
	for keys, expected := range map[string]string{
		request("{capabilities: [gpu], count: all}"):                        "state the number of GPUs",
		request("{capabilities: [gpu], device_ids: ['0']}"):                 "device_ids is not supported",
		request("{capabilities: [tpu], count: 1}"):                          "expected [gpu]",
		request("{capabilities: [gpu], count: 1, driver: cdi}"):             "drivers other than nvidia",
		request("{capabilities: [gpu], count: 1, options: {a: b}}"):         "options, and drivers",
		request("{capabilities: [gpu], count: 1}") + ", gpus: [{count: 1}]": "requests devices 2 times",
		"devices: ['nvidia.com/gpu=all']":                                   "is not an absolute path",
		"devices: ['/dev/null:/dev/example:rx']":                            "each of r, w and m",
		"devices: ['/dev/null:/dev/example', '/dev/zero:/dev/example']":     `the target "/dev/example"`,
		"x-quorate: {priority: urgent}":                                     "high, low, normal",
		"x-quorate: {canaries: 1}, deploy: {mode: replicated-job}":          "a job has no canaries",
	} {
		_, err := loadBesideFiles(t, "services: {web: {image: a, "+keys+"}}")
		require.ErrorContains(t, err, expected, keys)
	}
	require.ErrorContains(t, CheckFeatureLevel(&api.ServiceSpec{Task: &api.TaskSpec{Gpus: 1}}, &api.ClusterInfo{FeatureLevel: 4}), "quorate feature-level 5")
}
