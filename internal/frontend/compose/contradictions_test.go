package compose

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/compose-spec/compose-go/v2/template"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

const declarations = "volumes: {aa: {}, bb: {}}\nsecrets: {a: {file: first.env}, b: {file: second.env}}\nconfigs: {a: {file: first.env}, b: {file: second.env}}\n"

func TestContradictoryAndUnsupportedKeysAreRefused(t *testing.T) {
	for keys, expected := range map[string]string{
		"volumes: ['aa:/data', 'bb:/data']":                                                                           `volumes: two different entries have the target "/data"`,
		"volumes: ['aa:/${MODE}', {type: volume, source: bb, target: /readonly}]":                                     `the target "/readonly"`,
		"volumes: ['aa:/data', 'aa:/data:ro']":                                                                        `the target "/data"`,
		"secrets: [a, {source: b, target: /run/secrets/a}]":                                                           `secrets: two different entries have the target "/run/secrets/a"`,
		"configs: [{source: a, target: /c}, {source: b, target: /c}]":                                                 `configs: two different entries have the target "/c"`,
		"tmpfs: ['/a:size=1m', '/a:size=2m']":                                                                         `the target "/a"`,
		"ports: ['8080-8081:80-81', {published: 8080, target: 80, mode: host}]":                                       "the port 8080:80/tcp",
		"environment: [A=1, A=2]":                                                                                     `environment: two different entries have the key "A"`,
		"deploy: {labels: [a=1, a=2]}":                                                                                `deploy.labels: two different entries have the key "a"`,
		"healthcheck: {test: [CMD, a], disable: true}":                                                                "test contradicts disable",
		"cpus: 1, deploy: {resources: {limits: {cpus: '2'}}}":                                                         "cpus: 1 differs from deploy.resources.limits.cpus",
		"mem_limit: 8M, deploy: {resources: {limits: {memory: 9M}}}":                                                  "differs from deploy.resources.limits.memory",
		"pids_limit: 8, deploy: {resources: {limits: {pids: 9}}}":                                                     "differs from deploy.resources.limits.pids",
		"mem_reservation: 8M, deploy: {resources: {reservations: {memory: 9M}}}":                                      "differs from deploy.resources.reservations.memory",
		"device_cgroup_rules: ['c 1:3 mr']":                                                                           "device_cgroup_rules: generic resources, and rules",
		"gpus: all":                                                                                                   "gpus: the count is missing, all",
		"deploy: {resources: {reservations: {devices: [{capabilities: [gpu]}]}}}":                                     "reservations.devices: the count is missing",
		"deploy: {resources: {reservations: {generic_resources: [{discrete_resource_spec: {kind: gpu, value: 1}}]}}}": "generic_resources: generic resources",
		"tmpfs: ['/a:size=50%']":                                                                                      "is a percentage",
		"volumes: ['aa:/data', {type: volume, source: aa, target: /data}, '/b:/b', {type: bind, source: /b, target: /b}]": "",
		"secrets: [a, {source: a}], configs: [a, {source: a}]":                                                            "",
		"volumes: ['aa:/data', 'aa:/data'], environment: [A=1, A=1], ports: ['0.0.0.0:80:80', '[::]:80:80'], devices: []": "",
	} {
		_, err := loadBesideFiles(t, declarations+"services: {web: {image: a, "+keys+"}}")
		if expected == "" {
			require.NoError(t, err, keys)
		} else {
			require.ErrorContains(t, err, expected, keys)
		}
	}
}

func TestAnOverrideIsNoContradiction(t *testing.T) {
	runOverrideCases(t, []overrideCase{
		{"mount", "volumes: ['/a:/data']", "volumes: ['/b:/data']", `task { container { mounts { type: MOUNT_TYPE_BIND source: "/b" target: "/data" } } }`, ""},
		{"disabled check", "healthcheck: {test: [CMD, a]}", "healthcheck: {disable: true}", `task { health_check { disabled: true } }`, ""},
		{"enabled check", "healthcheck: {disable: true}", "healthcheck: {test: [CMD, a]}", `task { health_check { command: "a" } }`, ""},
	})
}

// writeFiles returns the directory that has contentsByName.
func writeFiles(t *testing.T, contentsByName map[string]string) string {
	directory := t.TempDir()
	for name, content := range contentsByName {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	return directory
}

func TestDuplicateTargetOfAnExtendedServiceIsRefused(t *testing.T) {
	directory := writeFiles(t, map[string]string{"base.yml": "services: {base: {image: a, volumes: ['/a:/data', '/b:/data']}}"})
	_, err := Load(t.Context(), "shop", []File{{filepath.Join(directory, "stack.yml"), []byte("services: {web: {extends: {file: base.yml, service: base}}}")}}, nil)
	require.ErrorContains(t, err, "base.yml: services.base.volumes: two different entries")
}

func TestInterpolationBalancesBraces(t *testing.T) {
	lookUp := func(name string) (string, bool) { return map[string]string{"SET": "v"}[name], name != "UNSET" }
	for text, expected := range map[string]string{
		`{"tags":${UNSET:-{}},"id":"${SET}"}`:    `{"tags":{},"id":"v"}`,
		`{"tags":${SET:-{}},"limits":{"cpu":1}}`: `{"tags":v,"limits":{"cpu":1}}`,
		"${SET:-{{.Node.Hostname}}}":             "v",
		"${UNSET-{{.Node.Hostname}}}":            "{{.Node.Hostname}}",
		"${UNSET:-{}} ${SET:+{}} ${SET:?{}}":     "{} {} v",
		"${UNSET:-${EMPTY:-${SET}}}-${EMPTY-a}":  "v-",
		"${UNSET:-one\ntwo}":                     "one\ntwo",
		"${UNSET:-{}":                            "{",
		"$$SET $SET$ $1 ${UNSET+a}${EMPTY+b}":    "$SET v$ $1 b",
	} {
		actual, err := interpolate(text, lookUp, func(name string) { t.Errorf("%q reports the unset variable %s", text, name) })
		require.NoError(t, err, text)
		require.Equal(t, expected, actual, text)
	}
	for _, text := range []string{"${", "${}", "${A", "${A B}", "${A:-{} ${B}", "${EMPTY:?reason}", strings.Repeat("${UNSET:-", 99) + strings.Repeat("}", 99)} {
		_, err := interpolate(text, lookUp, func(string) {})
		require.Error(t, err, text)
	}
}

func TestInterpolationAgreesWithTheLibraryWithoutLiteralBraces(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	lookUp := func(name string) (string, bool) {
		return map[string]string{"SET": "v$A"}[name], name == "SET" || name == "EMPTY"
	}
	choose := func(choices string) string { return strings.Fields(choices)[random.IntN(len(strings.Fields(choices)))] }
	var generate func(depth int) string
	generate = func(depth int) (text string) {
		for range random.IntN(4) {
			if text += choose("a $$ $SET. $UNSET. $. ${SET} ${EMPTY} - : ? +"); depth > 0 && random.IntN(2) == 0 {
				text += "${" + choose("SET EMPTY UNSET") + choose(":- - :+ + :? ?") + generate(depth-1) + "}"
			}
		}
		return text
	}
	disableLibraryLog()
	for range 2000 {
		text := generate(2)
		expected, expectedErr := template.Substitute(text, lookUp)
		actual, err := interpolate(text, lookUp, func(string) {})
		require.Equal(t, expectedErr == nil, err == nil, "%q gives %v, expected %v", text, err, expectedErr)
		require.True(t, err != nil || actual == expected, "%q gives %q, expected %q", text, actual, expected)
	}
}

func TestNamesThatStartWithXAreNoExtensions(t *testing.T) {
	stack, err := loadBesideFiles(t, `
services: {labels: {image: a, networks: [x-ray], extra_hosts: {x-ray: 192.0.2.1}, volumes: ['x-ray:/data'], x-quorate: {max_disruptions: 2}}}
networks: {x-ray: {}}
volumes: {x-ray: {driver_opts: {x-ray: "1"}}}
secrets: {x-ray: {file: first.env, labels: {x-ray: "1"}}}`)
	require.NoError(t, err)
	task := stack.Services[0].Task
	require.Equal(t, "shop_x-ray", task.Networks[0].Name)
	require.Equal(t, []string{"x-ray:192.0.2.1"}, task.Container.ExtraHosts)
	require.Equal(t, "1", api.GetLabel(task.Container.Mounts[0].VolumeOptions, "x-ray"))
	require.Equal(t, "1", api.GetLabel(stack.Secrets[0].Labels, "x-ray"))
	require.EqualValues(t, 2, stack.Services[0].MaxDisruptions)
}

func TestMergedDocumentDeploysTheSameStack(t *testing.T) {
	directory := writeFiles(t, map[string]string{"web.env": "FROM_FILE=ab$cd9\n"})
	source := File{filepath.Join(directory, "stack.yml"), []byte(`services: {web: {image: a, env_file: web.env, command: [echo, $$HOME],
environment: {ESCAPED: xy$$z1, CALLER: null, COPY: $CALLER}, labels: {ab: c$$d}, extra_hosts: ['db:192.0.2.9', 'cache:[::1]', 'db:192.0.2.1']}}`)}
	environment := []string{"CALLER=p$w"}
	expected, err := Load(t.Context(), "shop", []File{source}, environment)
	require.NoError(t, err)
	require.Equal(t, []string{"db:192.0.2.9", "cache:::1", "db:192.0.2.1"}, expected.Services[0].Task.Container.ExtraHosts)
	for _, skipInterpolation := range []bool{false, true} {
		document, _, err := Merge(t.Context(), []File{source}, environment, skipInterpolation)
		require.NoError(t, err)
		actual, err := Load(t.Context(), "shop", []File{{source.Path, document}}, environment)
		require.NoError(t, err)
		require.True(t, actual.Services[0].EqualVT(expected.Services[0]), "%s", document)
	}
}

func TestExtraHostOfTwoFilesIsListedOnce(t *testing.T) {
	files := []File{
		{"base.yml", []byte("services: {web: {image: a, extra_hosts: ['db:192.0.2.1']}}")},
		{"override.yml", []byte("services: {web: {extra_hosts: {cache: 192.0.2.2, db: 192.0.2.1}}}")},
	}
	document, _, err := Merge(t.Context(), files, nil, false)
	require.NoError(t, err)
	for _, input := range [][]File{files, {{"merged.yml", document}}} {
		stack, err := Load(t.Context(), "shop", input, nil)
		require.NoError(t, err)
		require.Equal(t, []string{"db:192.0.2.1", "cache:192.0.2.2"}, stack.Services[0].Task.Container.ExtraHosts)
	}
}

func TestSecretReadsAVariableOfItsInclude(t *testing.T) {
	directory := writeFiles(t, map[string]string{"sub.env": "TOKEN=value", "sub.yml": "services: {web: {image: a}}\nsecrets: {key: {environment: TOKEN}}"})
	stack, err := Load(t.Context(), "shop", []File{{filepath.Join(directory, "stack.yml"), []byte("include: [{path: sub.yml, env_file: sub.env}]")}}, nil)
	require.NoError(t, err)
	require.Equal(t, "value", string(stack.Secrets[0].Value))
}

func TestDecimalModeHasANotice(t *testing.T) {
	for keys, expected := range map[string]string{
		"secrets: [{source: a, mode: 400}]":                                "400 means 0620",
		"configs: [{source: a, mode: 444}]":                                "444 means 0674",
		"volumes: [{type: tmpfs, target: /a, tmpfs: {mode: 1777}}]":        "1777 means 03361",
		"volumes: [{type: tmpfs, target: /a, tmpfs: {mode: '${A-1023}'}}]": "",
		"secrets: [{source: a, mode: 0400}, {source: b, mode: 0640}]":      "",
	} {
		stack, err := loadBesideFiles(t, declarations+"services: {web: {image: a, "+keys+"}}")
		require.NoError(t, err, keys)
		require.Contains(t, strings.Join(stack.Notices, ""), expected, keys)
		require.Equal(t, expected == "", len(stack.Notices) == 0, keys)
	}
}

func TestHideValuesKeepsWhatChanges(t *testing.T) {
	build := func(value string) *api.ServiceSpec {
		mount := &api.Mount{VolumeOptions: []*api.Label{{Key: "o", Value: value}}}
		return &api.ServiceSpec{Task: &api.TaskSpec{Env: []string{"A=" + value}, Container: &api.ContainerSpec{Mounts: []*api.Mount{mount}}}}
	}
	plan := &Plan{Changes: []Change{{Fields: compareSpecs(build("old"), build("new"))}}}
	plan.HideValues()
	require.Equal(t, []FieldChange{
		{"task.container.mounts[0].volume_options[0].value", hiddenValue, hiddenValue}, {"task.env.A", hiddenValue, hiddenValue},
	}, plan.Changes[0].Fields)
}
