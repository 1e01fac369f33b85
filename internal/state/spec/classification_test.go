package spec

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quorate/quorate/api"
)

// safeFields lists, by message, the fields of which no value lets a task affect its host or another tenant, beyond the
// resources that quotas count. A field of a message type stands only for itself: its own fields are listed too.
var safeFields = map[string]string{
	"ServiceSpec": "offline_restart auto_rebalance labels global replicas task placement update rollback restart max_disruptions job job_drain_timeout_ms schedule",
	"TaskSpec": `image command env working_directory secrets health_check stop_signal cpu_millis memory_mib ports
		force_update runtime unresolved_image entrypoint_length container networks gpus`,
	"ContainerSpec": `user groups hostname labels cpu_limit_millis memory_limit_bytes pids_limit ulimits cap_drop read_only
		no_new_privileges init tty open_stdin mounts configs extra_hosts dns_servers dns_search dns_options shm_size_bytes devices logging`,
	"Logging":           "options",
	"Device":            "container_path permissions",
	"Ulimit":            "soft",
	"Mount":             "target no_copy tmpfs_size_bytes tmpfs_mode scope instance instance_mode sharing_all",
	"ConfigFile":        "name target content uid gid mode",
	"NetworkAttachment": "aliases internal guest",
	"SecretReference":   "target version digest directory uid gid mode registry_credentials alternate_version alternate_digest",
	"Port":              "target",
	"HealthCheck": `command http_port http_path tcp_port interval_ms timeout_ms retries start_period_ms image_command
		disabled start_interval_ms`,
	"Placement":      "constraints spread max_replicas_per_worker image_platforms",
	"ImagePlatforms": "digest architectures",
	"UpdatePolicy":   "parallelism delay_ms start_first stop_first monitor_ms max_failure_ppm failure_action progress_deadline_ms canaries",
	"RestartPolicy":  "condition delay_ms max_attempts window_ms",
	"JobSchedule":    "expression time_zone overlap start_deadline_ms timeout_ms calendar",
	"Calendar":       "interval_ms minute_mask hour_mask day_mask weekday_mask month_mask utc_offsets_s transition_times_s",
	"Label":          "key value",
}

// scopedFields hold names that the signer's prefix must cover. Package state checks them.
var scopedFields = strings.Fields("ServiceSpec.name ServiceSpec.stack SecretReference.name NetworkAttachment.name Mount.volume")

// serviceGrantedFields are those of ListMissingServicePermissions.
var serviceGrantedFields = []string{"ServiceSpec.priority"}

// grantedFields has, for each field that can need a grant, a task in which it decides which permission is missing.
var grantedFields = map[string]struct{ task, permission string }{
	"TaskSpec.stop_grace_period_ms": {`stop_grace_period_ms: 3600001`, "long-stop"},
	"TaskSpec.stop_delay_ms":        {`stop_grace_period_ms: 3600000 stop_delay_ms: 1`, "long-stop"},
	"ContainerSpec.privileged":      {`container {privileged: true}`, "privileged"},
	"ContainerSpec.host_network":    {`container {host_network: true} ports {target: 22 published: 22}`, "host-network"},
	"ContainerSpec.host_pid":        {`container {host_pid: true}`, "host-pid"},
	"ContainerSpec.host_ipc":        {`container {host_ipc: true}`, "host-ipc"},
	"ContainerSpec.swarm_api":       {`container {swarm_api: true}`, "swarm-api"},
	"ContainerSpec.cap_add":         {`container {cap_add: "sys_nice"}`, "capability:SYS_NICE"},
	"ContainerSpec.sysctls":         {`container {sysctls {key: "net.ipv4.ip_forward"}}`, "sysctl:net.ipv4.ip_forward"},
	"Ulimit.name":                   {`container {ulimits {name: "rtprio" hard: 1}}`, "ulimit:rtprio"},
	"Ulimit.hard":                   {`container {ulimits {name: "memlock" hard: -1}}`, "ulimit:memlock"},
	"Port.ingress":                  {`ports {target: 80 ingress: 22}`, "port:22/tcp"},
	"Port.published":                {`ports {target: 80 published: 7400}`, "port:7400/tcp"},
	"Port.protocol":                 {`ports {target: 53 ingress: 53 protocol: "udp"}`, "port:53/udp"},
	"Mount.type":                    {`container {mounts {type: MOUNT_TYPE_BIND source: "/a"}}`, "bind:/a"},
	"Mount.source":                  {`container {mounts {type: MOUNT_TYPE_BIND source: "/a/../b"}}`, "bind:/b"},
	"Mount.read_only":               {`container {mounts {type: MOUNT_TYPE_BIND source: "/a" read_only: true}}`, "bind-read-only:/a"},
	"Mount.propagation": {
		`container {mounts {type: MOUNT_TYPE_BIND source: "/a" read_only: true propagation: "shared"}}`, "bind:/a",
	},
	"Logging.driver":       {`container {logging {driver: "syslog"}}`, "log-driver:syslog"},
	"Device.host_path":     {`container {devices {host_path: "/dev//fuse"}}`, "device:/dev/fuse"},
	"Mount.external":       {`container {mounts {source: "old" external: true}}`, "external-volume:old"},
	"Mount.volume_driver":  {`container {mounts {volume_driver: "nfs"}}`, "volume-driver:nfs"},
	"Mount.volume_options": {`container {mounts {volume_options {key: "device"}}}`, "volume-driver:local"},
}

func collectFields(message protoreflect.MessageDescriptor, names map[string]bool) {
	for index := range message.Fields().Len() {
		field := message.Fields().Get(index)
		names[string(message.Name())+"."+string(field.Name())] = true
		if field.Message() != nil {
			collectFields(field.Message(), names)
		}
	}
}

func TestEverySpecFieldIsClassified(t *testing.T) {
	classified := slices.AppendSeq(slices.Concat(scopedFields, serviceGrantedFields), maps.Keys(grantedFields))
	for message, fields := range safeFields {
		for _, field := range strings.Fields(fields) {
			classified = append(classified, message+"."+field)
		}
	}
	names := map[string]bool{}
	collectFields((&api.ServiceSpec{}).ProtoReflect().Descriptor(), names)
	for name := range names {
		if !slices.Contains(classified, name) {
			t.Errorf("%s is in none of safeFields, scopedFields and grantedFields: can it affect the host or another tenant?", name)
		}
	}
	require.Len(t, classified, len(names), "classified fields, of which none may be repeated or unknown")
}

func parseTask(t *testing.T, text string) *api.TaskSpec {
	t.Helper()
	task := &api.TaskSpec{}
	require.NoError(t, prototext.Unmarshal([]byte(text), task))
	return task
}

func TestGrantedFieldsNeedExactlyTheirPermission(t *testing.T) {
	for field, example := range grantedFields {
		task := parseTask(t, example.task)
		require.Equal(t, []string{example.permission}, ListMissingPermissions(task, nil), field)
		granted, err := NormalizePermissions([]string{example.permission})
		require.NoError(t, err, field)
		require.Empty(t, ListMissingPermissions(task, granted), field)
	}
}

func TestCommonSettingsNeedNoGrant(t *testing.T) {
	task := parseTask(t, `
		stop_grace_period_ms: 600000
		ports {target: 22 ingress: 2222} ports {target: 80 ingress: 80} ports {target: 443 published: 443} ports {target: 25}
		container {
			sysctls {key: "net.core.somaxconn" value: "1024"}
			ulimits {name: "nofile" hard: 65536} ulimits {name: "core" hard: -1} ulimits {name: "memlock" hard: 65536}
		}`)
	require.Empty(t, ListMissingPermissions(task, nil))
}

func TestPortPermissionsAreValidated(t *testing.T) {
	normalized, err := NormalizePermissions([]string{"port:22", "port:022/tcp", "port:53/udp"})
	require.NoError(t, err)
	require.Equal(t, []string{"port:22/tcp", "port:53/udp"}, normalized)
	for _, permission := range []string{"port", "port:0", "port:65536", "port:22/sctp", "ulimit:speed", "sysctl:", "long-stop:1"} {
		_, err := NormalizePermissions([]string{permission})
		require.Error(t, err, permission)
	}
}

func TestScopeCoversWholeParts(t *testing.T) {
	for prefix, expected := range map[string]string{
		"":      "team team-a team_a team.a team2 team2-a tea team{{.Task.Slot}}",
		"team":  "team team-a team_a team.a",
		"team-": "team-a",
		"te":    "",
	} {
		names := strings.Fields("team team-a team_a team.a team2 team2-a tea team{{.Task.Slot}}")
		covered := slices.DeleteFunc(names, func(name string) bool { return !Scope{Prefix: prefix}.Covers(name) })
		require.Equal(t, expected, strings.Join(covered, " "), "names of the prefix %q", prefix)
	}
}

func TestScopeDoesNotCoverAHostPathByAPartOfThePath(t *testing.T) {
	for name, expected := range map[string]bool{
		"team_data": true, "team:/srv/db": true, "team:/srv/db@team_db": true, "data@team-db": true, "team_data@shop": true,
		"shop_data": false, "shop:/srv/team": false, "shop:/srv/mail@team.example": false, ":/srv/mail@team": false,
	} {
		require.Equal(t, expected, Scope{Prefix: "team"}.CoversVolume(name), "volume %q", name)
	}
}
