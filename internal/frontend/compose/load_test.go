package compose

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"unicode/utf16"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

const samplePath = "testdata/shop.yml"

var sampleEnvironment = []string{"TAG=1.2", "PASSED_THROUGH=yes"}

func readSample(t testing.TB) []byte {
	t.Helper()
	content, err := os.ReadFile(samplePath)
	require.NoError(t, err)
	return content
}

func loadContents(t testing.TB, contents ...string) *Stack {
	t.Helper()
	var files []File
	for _, content := range contents {
		files = append(files, File{Path: samplePath, Content: []byte(content)})
	}
	stack, err := Load(t.Context(), "shop", files, sampleEnvironment)
	require.NoError(t, err)
	return stack
}

func attachDefaultNetwork(alias string) []*api.NetworkAttachment {
	return []*api.NetworkAttachment{{Name: "shop_default", Aliases: []string{alias}}}
}

// expectServices expects the default network of a service whose text names none.
func expectServices(t *testing.T, actual []*api.ServiceSpec, expectedTexts ...string) {
	t.Helper()
	if len(actual) != len(expectedTexts) {
		t.Fatalf("services are %v, expected %d", actual, len(expectedTexts))
	}
	for index, text := range expectedTexts {
		expected := &api.ServiceSpec{}
		require.NoError(t, prototext.Unmarshal([]byte(text), expected))
		if expected.Task.Networks == nil && !expected.Task.GetContainer().GetHostNetwork() {
			expected.Task.Networks = attachDefaultNetwork(strings.TrimPrefix(expected.Name, "shop_"))
		}
		if !actual[index].EqualVT(expected) {
			t.Errorf("service is\n%v\nexpected\n%v", actual[index], expected)
		}
	}
}

func TestLoadConvertsEverySupportedKey(t *testing.T) {
	stack := loadContents(t, string(readSample(t)))
	expectServices(t, stack.Services,
		`name: "shop_agent" stack: "shop" global: true task { image: "agent" }`,
		`name: "shop_db.primary" stack: "shop" max_disruptions: 1 update { progress_deadline_ms: 300000 }
		task {
			image: "postgres:17" command: ["postgres", "-c", "fsync=on"]
			env: ["PASSED_THROUGH=yes", "POSTGRES_DB=shop", "POSTGRES_USER="]
			health_check { tcp_port: 5432 interval_ms: 5000 }
			container { mounts { source: "shop_data" target: "/var/lib/postgresql/data" } } networks { name: "shop_front" aliases: "db.primary" }
		}`,
		`name: "shop_web" stack: "shop" replicas: 3 labels { key: "tier" value: "front" }
		task {
			image: "registry.example/shop:1.2" command: ["/usr/bin/server", "--listen", ":8080", "--greeting", "$HOME café"]
			env: ["EMPTY=", "MODE=production", "WORKERS=4"]
			secrets { name: "shop_api_key" target: "api_key" } secrets { name: "tls" target: "server.pem" mode: 0400 }
			health_check {
				command: ["/bin/sh", "-c", "curl -f http://localhost:8080/health || exit 1"]
				interval_ms: 10000 timeout_ms: 2000 retries: 5 start_period_ms: 60000
			}
			stop_grace_period_ms: 90000 cpu_millis: 100 memory_mib: 200
			entrypoint_length: 1 container { memory_limit_bytes: 1073741824 }
			networks { name: "shop_default" aliases: "web" } networks { name: "shop_front" aliases: "web" }
			ports { target: 8080 ingress: 80 } ports { target: 9090 published: 9090 protocol: "udp" }
		}
		placement { constraints: ["node.role == worker", "node.labels.disk != hdd"] spread: "node.labels.rack" max_replicas_per_worker: 1 }
		update { parallelism: 2 delay_ms: 1500 start_first: true monitor_ms: 30000 max_failure_ppm: 100000 failure_action: FAILURE_ACTION_ROLLBACK }
		restart { condition: RESTART_CONDITION_ON_FAILURE delay_ms: 500 max_attempts: 3 window_ms: 120000 }`,
	)
	if actual := fmt.Sprintf("%v %s", stack.Secrets[1], stack.Secrets[0].Value); actual != "{tls true [] [] false} example-value" {
		t.Errorf("secrets are %s", actual)
	}
	expectedNotices := []string{
		"unset variables were replaced by the empty string: DB_USER",
	}
	if !slices.Equal(stack.Notices, expectedNotices) {
		t.Errorf("notices are\n%s\nexpected\n%s", strings.Join(stack.Notices, "\n"), strings.Join(expectedNotices, "\n"))
	}
}

func encodeUTF16(text string, order binary.AppendByteOrder) string {
	var encoded []byte
	for _, unit := range utf16.Encode([]rune("\ufeff" + text)) {
		encoded = order.AppendUint16(encoded, unit)
	}
	return string(encoded)
}

func TestFileGivesTheSameStackHoweverItWasSaved(t *testing.T) {
	clean := string(readSample(t))
	expected, windows := loadContents(t, clean), strings.ReplaceAll(clean, "\n", "\r\n")
	for name, content := range map[string]string{
		"CRLF":              windows,
		"byte order mark":   "\ufeff" + windows,
		"UTF-16LE":          encodeUTF16(windows, binary.LittleEndian),
		"UTF-16BE":          encodeUTF16(clean, binary.BigEndian),
		"document markers":  "# A comment.\n---\n" + clean + "...\n",
		"no final newline":  strings.TrimSpace(clean),
		"unit spellings":    strings.NewReplacer("200M", "200mb", "1m30s", "90s", `"0.1"`, "0.10").Replace(clean),
		"letter case":       strings.NewReplacer("mode: global", "mode: Global", "on-failure", "ON_FAILURE", "udp", "UDP").Replace(clean),
		"numbers as text":   strings.NewReplacer("replicas: 3", `replicas: "3"`, "retries: 5", "retries: ${RETRIES:-5}").Replace(clean),
		"without a version": strings.Replace(clean, `version: "3.8"`, "", 1),
	} {
		t.Run(name, func(t *testing.T) {
			actual := loadContents(t, content)
			if !slices.EqualFunc(actual.Services, expected.Services, (*api.ServiceSpec).EqualVT) || !slices.Equal(actual.Notices, expected.Notices) {
				t.Errorf("the stack is %v", actual)
			}
		})
	}
}

func TestEnvironmentFileWithAnyLineEndings(t *testing.T) {
	for _, content := range []string{
		"\ufeffA=1\r\n# comment\r\nB=\"two words\"\r\n", "# comment\rA=1\rB=\"two words\"\r", "A=1\r\r\nB=\"two words\"",
	} {
		path := filepath.Join(t.TempDir(), "web.env")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		stack := loadContents(t, "services: {web: {image: nginx, env_file: ["+path+"]}}")
		expectServices(t, stack.Services, `name: "shop_web" stack: "shop" task { image: "nginx" env: ["A=1", "B=\"two words\""] }`)
	}
}

func TestQuotedOperatorsAndNoBreakSpacesStayInTheCommand(t *testing.T) {
	stack := loadContents(t, "services: {web: {image: nginx, command: \"sh -c 'a && b'\u00a0c\"}}")
	expectServices(t, stack.Services, `name: "shop_web" stack: "shop" task { image: "nginx" command: ["sh", "-c", "a && b\u00a0c"] }`)
	if len(stack.Notices) != 1 || !strings.Contains(stack.Notices[0], "no-break space") {
		t.Errorf("notices are %q", stack.Notices)
	}
}

func TestLaterFileOverridesEarlierOne(t *testing.T) {
	stack := loadContents(t,
		"services: {web: {image: nginx, environment: [A=1, B=2], healthcheck: {test: [CMD, probe]}}, debug: {image: sh, profiles: [debug]}}",
		"services: {web: {environment: {B: 3}, deploy: {replicas: 0}, healthcheck: {disable: true}}}",
	)
	expectServices(t, stack.Services, `name: "shop_web" stack: "shop" replicas: 0 task { image: "nginx" env: ["A=1", "B=3"] health_check { disabled: true } }`)
	if !slices.Equal(stack.Notices, []string{"services with profiles are not deployed: debug"}) {
		t.Errorf("notices are %q", stack.Notices)
	}
}

func TestErrorNamesFileKeyAndCause(t *testing.T) {
	inService := func(keys string) string { return "services:\n  web: {image: nginx, " + keys + "}" }
	for _, test := range []struct{ content, key, cause string }{
		{"", "", "empty"},
		{"services:\n\tweb: {}", "", "line 2 is indented with a tab"},
		{"```yaml\nservices: {}\n```", "", "line 1 is a Markdown fence"},
		{"services:\n  web:\n    image:\u00a0a\n    user: b", "", "line 3 has a no-break space"},
		{"version: 3.8\n" + inService(""), "version", "must be a string"},
		{"services: {}", "services", "0 services"},
		{"services: {web: {build: .}}", "services.web.image", "builds no images"},
		{"services: {web: {image: a}, web: {image: b}}", "web", "already defined"},
		{"services: {web: {image: '${IMAGE:?set it}'}}", "services.web.image", "set it"},
		{inService(`command: echo "a`), "services.web.command", "quote is not closed"},
		{inService("stop_signal: SIGTREM"), "services.web.stop_signal", "SIGTREM"},
		{inService("security_opt: ['seccomp:strict.json']"), "services.web.security_opt", "cannot be enforced"},
		{inService("network_mode: none"), "services.web.network_mode", "cannot be enforced"},
		{inService("cpuset: '0'"), "services.web.cpuset", "cannot be enforced"},
		{inService("runtime: runsc"), "services.web.runtime", "cannot be enforced"},
		{inService("blkio_config: {weight: 10}"), "services.web.blkio_config", "cannot be enforced"},
		{inService("ports: ['127.0.0.1:80:80']"), "services.web.ports.host_ip", "cannot be enforced"},
		{inService("volumes: [{type: volume, target: /a, volume: {subpath: b}}]"), "services.web.volumes.volume.subpath", "cannot be enforced"},
		{inService("") + "\nnetworks: {default: {driver_opts: {encrypted: ''}}}", "services.web.networks", "the cluster's tunnel"},
		{inService("") + "\nconfigs: {a: {file: a, template_driver: golang}}", "configs.a.template_driver", "another content"},
		{inService("configs: [a]") + "\nconfigs: {a: {external: true}}", "services.web.configs", "external"},
		{inService("networks: [absent]"), "services.web.networks", "not declared"},
		{inService("volumes: [{type: volume, target: /a, x-quorate: {scope: nearby}}]"), "services.web.volumes.x-quorate.scope", "is not one of"},
		{inService("volumes: [{type: volume, target: /a, x-quorate: {disposable: true}}]"), "services.web.volumes.x-quorate", "unknown key"},
		{inService("volumes: ['absent:/a']"), "services.web.volumes", "not declared"},
		{inService("imgae: x"), "services.web", "imgae"},
		{inService("deploy: {placement: {constraints: [node.role == manager]}}"), "services.web.deploy.placement.constraints", "label a worker"},
		{inService("deploy: {placement: {constraints: [disk=ssd]}}"), "services.web.deploy.placement.constraints", "ATTRIBUTE==VALUE"},
		{inService("deploy: {replicas: many}"), "services.web.deploy.replicas", "many"},
		{inService("deploy: {replicas: -1}"), "services.web.deploy.replicas", "-1 is negative"},
		{inService("deploy: {replicas: 4294967297}"), "services.web.deploy.replicas", "too large"},
		{inService("deploy: {mode: global, replicas: 2}"), "services.web.deploy.replicas", "global"},
		{inService("deploy: {mode: job}"), "services.web.deploy.mode", "global, global-job, replicated"},
		{inService("deploy: {update_config: {max_failure_ratio: 30}}"), "services.web.deploy.update_config.max_failure_ratio", "between 0 and 1"},
		{inService("deploy: {update_config: {delay: soon}}"), "services.web.deploy.update_config.delay", "soon"},
		{inService("deploy: {restart_policy: {condition: always}}"), "services.web.deploy.restart_policy.condition", "any, none, on-failure"},
		{inService("deploy: {resources: {reservations: {memory: lots}}}"), "services.web.deploy.resources.reservations.memory", "lots"},
		{inService("stop_grace_period: 2000h"), "services.web.stop_grace_period", "limit of 1193h"},
		{inService("healthcheck: {test: [curl, localhost]}"), "services.web.healthcheck.test", "CMD-SHELL"},
		{inService("ports: ['8000-9010:80']"), "services.web.ports", "8000-9010"},
		{inService("ports: ['80:80', '80:81']"), "services.web", "published twice"},
		{inService("secrets: [absent]"), "services.web.secrets", "not declared"},
		{inService("env_file: absent.env"), "absent.env", "no such file"},
		{inService("x-quorate: {health_port: 80}"), "services.web.x-quorate.health_port", "unknown key"},
		{inService("") + "\nsecrets: {key: {file: absent.txt}}", "secrets.key", "no such file"},
		{inService("") + "\nsecrets: {key: {environment: UNSET}}", "secrets.key", "UNSET is unset"},
	} {
		_, err := Load(t.Context(), "shop", []File{{Path: "stack.yml", Content: []byte(test.content)}}, nil)
		if err == nil || !strings.HasPrefix(err.Error(), "stack.yml: ") || !strings.Contains(err.Error(), test.key) || !strings.Contains(err.Error(), test.cause) {
			t.Errorf("%s\nerror is %v, expected key %q and cause %q", test.content, err, test.key, test.cause)
		}
	}
}

func TestExponentialAliasesAreRefused(t *testing.T) {
	content := bytes.NewBufferString("services: {web: {image: nginx}}\nx-0: &a0 [x, x]\n")
	for level := 1; level < 50; level++ {
		fmt.Fprintf(content, "x-%d: &a%[1]d [*a%d, *a%[2]d]\n", level, level-1)
	}
	if _, err := Load(t.Context(), "shop", []File{{Path: "stack.yml", Content: content.Bytes()}}, nil); err == nil {
		t.Fatal("the file was accepted")
	}
}
