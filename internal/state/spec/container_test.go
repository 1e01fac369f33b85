package spec

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestContainerFieldsAreValidated(t *testing.T) {
	for fields, expected := range map[string]string{
		`container {user: "app:app" cap_drop: "all" ulimits {name: "nofile" soft: 10 hard: -1}} stop_signal: "SIGRTMIN+3"`:     "",
		`container {mounts {source: "data-{{.Task.Slot}}" target: "/data"} mounts {target: "/cache"} configs {name: "a"}}`:     "",
		`secrets {name: "a"} secrets {name: "b" target: "a" directory: "/etc"} secrets {name: "a" registry_credentials: true}`: "",
		`ports {target: 1 ingress: 53} ports {target: 1 ingress: 53 protocol: "udp"} networks {name: "a" aliases: "b"}`:        "",

		`stop_signal: "SIGTREM"`:                                                          "stop signal",
		`runtime: 7`:                                                                      "unknown runtime",
		`command: "a" entrypoint_length: 2`:                                               "entrypoint_length 2",
		`container {memory_limit_bytes: 1000}`:                                            "below the minimum",
		`container {memory_limit_bytes: 18446744073709551615}`:                            "is above",
		`container {cpu_limit_millis: 1}`:                                                 "below the minimum",
		`container {cap_drop: "NET_ADMN"}`:                                                "unknown capability",
		`container {ulimits {name: "nofile" soft: -1 hard: 5}}`:                           "soft <= hard",
		`container {labels {key: "quorate.task"}}`:                                        "reserved prefix",
		`container {extra_hosts: "db"}`:                                                   "HOSTNAME:ADDRESS",
		`container {mounts {source: "/etc" target: "/a"}}`:                                "volume name",
		`container {mounts {target: "data"}}`:                                             "not an absolute path",
		`container {mounts {target: "/a/.."}}`:                                            "root directory",
		`container {mounts {type: MOUNT_TYPE_TMPFS source: "a" target: "/a"}}`:            "another mount type",
		`container {mounts {type: MOUNT_TYPE_BIND source: "/{{.Task.ID}}" target: "/a"}}`: "placeholder",
		`container {mounts {target: "/a/"} configs {name: "a"}}`:                          `have the target "/a"`,
		`container {configs {name: "a" mode: 04755}}`:                                     "above 0777",
		`container {host_network: true} networks {name: "a"}`:                             "host's network",
		`secrets {name: "a" directory: "etc"}`:                                            "not an absolute path",
		`networks {name: "a"} networks {name: "a"}`:                                       "attached twice",
		`ports {target: 1 ingress: 80} ports {target: 2 published: 80}`:                   "published twice",
		`ports {target: 1 ingress: 80 published: 81}`:                                     "list them separately",
	} {
		task := &api.TaskSpec{}
		require.NoError(t, prototext.Unmarshal([]byte(`image: "web" `+fields), task))
		_, err := NormalizeService(&api.ServiceSpec{Name: "web", Task: task})
		if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("%s gives %v, expected %q", fields, err, expected)
		}
	}
}
