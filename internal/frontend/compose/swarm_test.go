package compose

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

// overrideCase gives the keys of the service web in a base file and an override, and the spec and notice that result.
type overrideCase struct{ name, base, override, expected, expectedNotice string }

func runOverrideCases(t *testing.T, cases []overrideCase) {
	for _, test := range cases {
		t.Run(test.name, func(t *testing.T) {
			stack := loadContents(t, "services: {web: {image: a, "+test.base+"}}", "services: {web: {"+test.override+"}}", `version: "3.8"`)
			expectServices(t, stack.Services, `name: "shop_web" stack: "shop" `+strings.Replace(test.expected, "task {", `task { image: "a"`, 1))
			if notices := strings.Join(stack.Notices, "\n"); !strings.Contains(notices, test.expectedNotice) || test.expectedNotice == "" && notices != "" {
				t.Errorf("notices are %q, expected %q", notices, test.expectedNotice)
			}
		})
	}
}

func TestKeysMeanWhatTheyMeanInSwarm(t *testing.T) {
	runOverrideCases(t, []overrideCase{
		{"parentheses", "command: echo --rule=Zone(east)", "", `task { command: ["echo", "--rule=Zone(east)"] }`, ""},
		{"shell operator", "command: a && b", "", `task { command: ["a", "&&", "b"] }`, "sh -c"},
		{"comment", "command: 'a #b'", "", `task { command: "a" }`, "starts a comment"},
		{"cleared entrypoint", "entrypoint: [''], command: a", "", `task { command: "a" entrypoint_length: 0 }`, ""},
		{"real-time signal", "stop_signal: SIGRTMIN+3", "", `task { stop_signal: "37" }`, ""},
		{"rollback of a rollback", "deploy: {rollback_config: {failure_action: rollback, monitor: 0s}}", "", `task {} rollback {}`, ""},
		{"restart", "restart: 'on-failure:3'", "", `task {} restart { condition: RESTART_CONDITION_ON_FAILURE max_attempts: 3 }`, ""},
		{"job", "deploy: {mode: global-job}", "", `task {} global: true job: true restart { condition: RESTART_CONDITION_ON_FAILURE }`, ""},
		{
			"created host path", "volumes: [{type: bind, source: /a, target: /b, bind: {create_host_path: true}}]", "",
			`task { container { mounts { type: MOUNT_TYPE_BIND source: "/a" target: "/b" } } }`, "volumes.bind.create_host_path",
		},
		{
			"existing host path", "volumes: ['/a:/a', {type: bind, source: /a, target: /b, bind: {create_host_path: false}}]", "",
			`task { container { mounts [{type: MOUNT_TYPE_BIND source: "/a" target: "/a"}, {type: MOUNT_TYPE_BIND source: "/a" target: "/b"}] } }`, "",
		},
		{"unpublished port", "ports: [80]", "", `task { ports { target: 80 } }`, ""},
		{"placeholder", "hostname: 'a{{.Task.Slot}}'", "", `task { container { hostname: "a{{.Task.Slot}}" } }`, ""},
		{
			"label placeholder", `environment: ['A={{index .Service.Labels "com.docker.stack.namespace"}}']`, "",
			`task { env: 'A={{"shop"}}' }`, "",
		},
		{"ignored key", "depends_on: [a], oom_score_adj: 1", "", `task {}`, "not enforced: depends_on (web); oom_score_adj (web)"},
		{"log driver", "logging: {driver: gelf, options: {b: 2, a: x}}", "",
			`task { container { logging { driver: "gelf" options {key: "a" value: "x"} options {key: "b" value: "2"} } } }`, ""},
		{
			"keys of single-host Compose", "mem_limit: 8M, cpus: 0.5, pids_limit: 7, network_mode: host, security_opt: ['no-new-privileges:true'], tmpfs: '/a:size=1k,mode=700', dns_search: b", "",
			`task { container { memory_limit_bytes: 8388608 cpu_limit_millis: 500 pids_limit: 7 host_network: true no_new_privileges: true dns_search: "b"
				mounts { type: MOUNT_TYPE_TMPFS target: "/a" tmpfs_size_bytes: 1024 tmpfs_mode: 0700 } } }`, "",
		},
	})
}

func TestDeliberateDifferencesFromDocker(t *testing.T) {
	runOverrideCases(t, []overrideCase{
		{"an empty value stays empty", "environment: [TAG=]", "", `task { env: "TAG=" }`, "stay empty"},
		{"a hyphen ends a variable name", "command: $TAG-slim", "", `task { command: "1.2-slim" }`, ""},
		{"a test replaces a test", "healthcheck: {test: [CMD, a]}", "healthcheck: {test: [CMD, b]}", `task { health_check { command: "b" } }`, ""},
		{"false and 0 override", "read_only: true, deploy: {update_config: {delay: 1s}}", "read_only: false, deploy: {update_config: {delay: 0s}}", `task {} update {}`, ""},
		{"both protocols stay", "ports: ['53:53']", "ports: ['53:53/udp']", `task { ports [{ target: 53 ingress: 53 }, { target: 53 ingress: 53 protocol: "udp" }] }`, ""},
		{"tags", "ports: ['1:1'], environment: [A=1, B=2], dns: [10.0.0.1]", "ports: !override ['2:2'], environment: {A: !reset null }, dns: !reset []", `task { env: "B=2" ports { target: 2 ingress: 2 } }`, ""},
		{"an unknown placeholder stays", "environment: ['A={{user}}']", "", `task { env: "A={{user}}" }`, "unexpanded"},
	})
}

func TestIncludeAndExtendsReadNoDotEnvFile(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "sub"), 0o700))
	for name, content := range map[string]string{
		".env": "TAG=leaked\n", "sub/.env": "TAG=leaked\n", "sub/app.env": "A=pa$word #9\n", "named.env": "# comment\rNAME=named\r",
		"sub/outer.yml": "include: [inner.yml]",
		"sub/inner.yml": "services: {web: {extends: {file: base.yml, service: base}, environment: [TAG]}}",
		"sub/base.yml":  "services: {base: {image: '$NAME:${TAG:-1}', env_file: app.env, command: a (b)}}",
		"sub/cycle.yml": "include: [cycle.yml]",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	path := filepath.Join(directory, "stack.yml")
	stack, err := Load(t.Context(), "shop", []File{{path, []byte("include: [{path: sub/outer.yml, env_file: named.env}]")}}, nil)
	require.NoError(t, err)
	expectServices(t, stack.Services, `name: "shop_web" stack: "shop" task { image: "named:1" env: "A=pa$word #9" command: ["a", "(b)"] }`)
	if _, err := Load(t.Context(), "shop", []File{{path, []byte("include: [sub/cycle.yml]")}}, nil); err == nil || !strings.Contains(err.Error(), "includes itself") {
		t.Errorf("an include cycle gives the error %v", err)
	}
}

func TestAdaptToCluster(t *testing.T) {
	const header = `name: "shop_web" stack: "shop" `
	for _, test := range []struct {
		cluster             *api.ClusterInfo
		expected            string
		expectedNoticeCount int
	}{
		{
			&api.ClusterInfo{FeatureLevel: 2, Fleet: &api.FleetSummary{ContainerWorkers: 1}},
			`entrypoint_length: 1 container { user: "u" } ports { target: 2 ingress: 1 } networks { name: "shop_default" aliases: "web" }`, 0,
		},
		{&api.ClusterInfo{FeatureLevel: 2}, `entrypoint_length: 1 container { user: "u" } ports { target: 2 published: 1 }`, 3},
	} {
		stack, expected := loadContents(t, "services: {web: {image: a, entrypoint: b, user: u, ports: ['1:2']}}"), &api.ServiceSpec{}
		require.NoError(t, prototext.Unmarshal([]byte(header+`task { image: "a" command: "b" `+test.expected+"}"), expected))
		if notices := stack.AdaptToCluster(nil, test.cluster); len(notices) != test.expectedNoticeCount || !stack.Services[0].EqualVT(expected) {
			t.Errorf("cluster %v gives %v and the notices %q", test.cluster, stack.Services[0], notices)
		}
	}
}

func TestServiceWhoseSuccessIsADependencyIsAJob(t *testing.T) {
	const content = `services:
  app: {image: app, depends_on: {db: {condition: service_healthy}, migrate: {condition: service_completed_successfully}}}
  db: {image: db}
  migrate: {image: app}`
	stack, err := Load(t.Context(), "shop", []File{{"stack.yml", []byte(content)}}, nil)
	require.NoError(t, err)
	for _, service := range stack.Services {
		require.Equal(t, service.Name == "shop_migrate", service.Job, service.Name)
	}
}
