package compose

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/compose-spec/compose-go/v2/loader"
	"github.com/compose-spec/compose-go/v2/types"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

// loadBesideFiles loads contents from a directory with two environment files and the stack file "extended.yml".
func loadBesideFiles(t *testing.T, contents ...string) (*Stack, error) {
	directory := t.TempDir()
	for name, content := range map[string]string{
		"first.env": "FIRST=1", "second.env": "SECOND=2", "extended.yml": "services: {base: {image: a, volumes: ['./data:/data:RO']}}",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	var files []File
	for _, content := range contents {
		files = append(files, File{Path: filepath.Join(directory, "stack.yml"), Content: []byte(content)})
	}
	return Load(t.Context(), "shop", files, []string{"MODE=readonly"})
}

func TestResetTagsApplyHoweverTheyAreWritten(t *testing.T) {
	const base = "services: {a: {image: a, env_file: [first.env], environment: {A: a}, ports: ['80:80']}}"
	for override, expected := range map[string]string{
		"services: {a: {env_file: !override [second.env]}}":                            "[A=a SECOND=2] 1",
		"services: {a: {env_file: !reset []}}":                                         "[A=a] 1",
		"services: {a: {environment: !override {B: b}}}":                               "[B=b FIRST=1] 1",
		"services: {a: {environment: {FIRST: !reset null}}}":                           "[A=a] 1",
		"x-a: &a {ports: !reset []}\nservices: {a: {<<: *a}}":                          "[A=a FIRST=1] 0",
		"x-a: &a {ports: !reset []}\nx-b: &b {user: b}\nservices: {a: {<<: [*b, *a]}}": "[A=a FIRST=1] 0",
		"x-a: &a {ports: !reset []}\nservices: {a: *a}":                                "[A=a FIRST=1] 0",
		"x-a: &a !override []\nservices: {a: {ports: *a}}":                             "[A=a FIRST=1] 0",
		"services: {a: {user: b}}\n---\nservices: {a: {ports: !reset []}}":             "[A=a FIRST=1] 0",
	} {
		stack, err := loadBesideFiles(t, base, override)
		require.NoError(t, err, override)
		require.Equal(t, expected, fmt.Sprint(stack.Services[0].Task.Env, len(stack.Services[0].Task.Ports)), override)
	}
}

func TestResetRemovesAKeyFromAList(t *testing.T) {
	const template = "services: {a: {image: a, labels: [%[1]sb=2], deploy: {labels: [%[1]sb=2]}, sysctls: [%[2]snet.core.somaxconn=2], extra_hosts: [%[3]s'b:10.0.0.2']}}"
	expected, err := loadBesideFiles(t, fmt.Sprintf(template, "", "", ""))
	require.NoError(t, err)
	actual, err := loadBesideFiles(t, fmt.Sprintf(template, "a=1, ", "net.ipv4.ip_forward=1, ", "'a:10.0.0.1', "),
		"x-a: &a {a: !reset null}\nservices: {a: {labels: *a, deploy: {labels: *a}, sysctls: {net.ipv4.ip_forward: !reset null}, extra_hosts: *a}}")
	require.NoError(t, err)
	require.True(t, actual.Services[0].EqualVT(expected.Services[0]), "%v", actual.Services[0])
}

func TestResetThatTheLibraryIgnoresIsAnError(t *testing.T) {
	for _, template := range []string{
		"services: {base: {image: a, environment: %s}, a: {extends: base, environment: {A: !reset null}}}",
		"services: {a: {image: a, environment: %s}}\n---\nservices: {a: {environment: {A: !reset null}}}",
	} {
		_, err := loadBesideFiles(t, fmt.Sprintf(template, "[A=1, B=2]"))
		require.ErrorContains(t, err, "services.a.environment.A: !reset", template)
		stack, err := loadBesideFiles(t, fmt.Sprintf(template, "{A: 1, B: 2}"))
		require.NoError(t, err, template)
		require.Equal(t, []string{"B=2"}, stack.Services[0].Task.Env, template)
	}
}

func TestResetOfEnvironmentOrEnvFileAgreesWithDockerCompose(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "first.env"), []byte("FIRST=1"), 0o600))
	const base = "services: {a: {image: a, env_file: [first.env], environment: {A: a}}}"
	for _, change := range []string{"environment: !override {B: b}", "environment: !override [B=b]", "environment: !reset {}", "env_file: !reset []"} {
		override := "services: {a: {" + change + "}}"
		project, err := loader.LoadWithContext(t.Context(), types.ConfigDetails{
			WorkingDir: directory, ConfigFiles: []types.ConfigFile{{Filename: "a.yml", Content: []byte(base)}, {Filename: "b.yml", Content: []byte(override)}},
		}, func(options *loader.Options) { options.SetProjectName("shop", true) })
		require.NoError(t, err)
		stack, err := loadBesideFiles(t, base, override)
		require.NoError(t, err)
		require.ElementsMatch(t, project.Services["a"].Environment.ToMapping().Values(), stack.Services[0].Task.Env, change)
	}
}

func TestAliasesOfResetTagsAreBounded(t *testing.T) {
	var content strings.Builder
	content.WriteString("x-0: &0 {a: !reset null}\n")
	for level := range 60 {
		fmt.Fprintf(&content, "x-%d: &%[1]d {a: *%d, b: *%[2]d}\n", level+1, level)
	}
	_, err := loadBesideFiles(t, content.String())
	require.ErrorContains(t, err, "with aliases expanded")
}

func TestUnknownMountOptionIsAnError(t *testing.T) {
	for service, option := range map[string]string{
		"{image: a, volumes: ['data:/data:readonly']}":   "readonly",
		"{image: a, volumes: ['data:/data/:nocopy,RO']}": "RO",
		"{image: a, volumes: ['/srv:/data:${MODE}']}":    "readonly",
		"{extends: {file: extended.yml, service: base}}": "RO",
		"{image: a, volumes: ['data:/data:ro,nocopy', '/srv:/srv:cached,rslave'], command: ['other:/data:x', '/bin:/srv:/opt']}": "",
	} {
		_, err := loadBesideFiles(t, "volumes: {data: {}}\nservices: {a: "+service+"}")
		if option == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, fmt.Sprintf("unknown option %q", option), service)
		}
	}
}

func TestSwarmRulesKeepATaskSpecThatNoFlagHasChanged(t *testing.T) {
	current := &api.TaskSpec{Image: "a", Container: &api.ContainerSpec{}, HealthCheck: &api.HealthCheck{}}
	service := &api.ServiceSpec{Task: current.CloneVT()}
	_, err := ApplySwarmRules(service, current)
	require.NoError(t, err)
	require.True(t, service.Task.EqualVT(current), "the task spec is %v", service.Task)
}
