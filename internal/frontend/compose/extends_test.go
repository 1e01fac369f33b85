package compose

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestResetInAnExtendedFileIsAppliedOrRefused(t *testing.T) {
	const (
		reference = "extends: {file: '${DIRECTORY}/base.yml', service: base}"
		root      = "root: {image: a, environment: [A=1, B=2], deploy: {labels: [c.d=1]}, sysctls: [net.core.somaxconn=1], extra_hosts: ['db:10.0.0.1']}"
		reset     = "environment: {A: !reset null}"
		refusal   = "base.yml: services.base.environment.A: !reset"
	)
	for name, test := range map[string]struct{ services, baseServices, expectedError, expectedEnvironment string }{
		"list":                {baseServices: root + ", base: {extends: root, " + reset + "}", expectedError: refusal},
		"label":               {baseServices: root + ", base: {extends: root, deploy: {labels: {c.d: !reset null}}}", expectedError: "services.base.deploy.labels.c.d: !reset"},
		"sysctl":              {baseServices: root + ", base: {extends: root, sysctls: {net.core.somaxconn: !reset null}}", expectedError: "somaxconn: !reset"},
		"host":                {baseServices: root + ", base: {extends: root, extra_hosts: {db: !reset null}}", expectedError: "extra_hosts.db: !reset"},
		"list in third file":  {baseServices: "base: {extends: {file: third.yml, service: root}, " + reset + "}", expectedError: refusal},
		"tag in third file":   {baseServices: "base: {extends: {file: third.yml, service: reset}}", expectedError: "third.yml: services.reset.environment.A: !reset"},
		"later document":      {baseServices: "base: {image: a, environment: [A=1]}}\n---\nservices: {base: {" + reset + "}", expectedError: refusal},
		"mapping":             {baseServices: "root: {image: a, environment: {A: 1, B: 2}}, base: {extends: root, " + reset + "}", expectedEnvironment: "B=2"},
		"tag without a value": {baseServices: "base: {image: a, " + reset + "}"},
		"unused service":      {baseServices: root + ", base: {extends: root}, other: {extends: root, " + reset + "}", expectedEnvironment: "A=1 B=2"},
		"unused absent file":  {baseServices: "base: {image: a}, other: {extends: {file: absent.yml, service: a}}"},
		"set again in a list": {
			services: "a: {" + reference + ", environment: [A=3]}", baseServices: root + ", base: {extends: root, " + reset + "}", expectedEnvironment: "A=3 B=2",
		},
		"set again by a local service": {
			services: "a: {extends: b}, b: {" + reference + ", environment: {A: 3}}", baseServices: root + ", base: {extends: root, " + reset + "}", expectedEnvironment: "A=3 B=2",
		},
		"set again in the extended file": {baseServices: "base: {extends: {file: third.yml, service: reset}, environment: {A: 3}}", expectedEnvironment: "A=3 B=2"},
		"list replaced": {
			services: "a: {" + reference + ", environment: !override [C=3]}", baseServices: root + ", base: {extends: root, " + reset + "}", expectedEnvironment: "C=3",
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			require.NoError(t, os.Mkdir(filepath.Join(directory, "common"), 0o700))
			for fileName, services := range map[string]string{"base.yml": test.baseServices, "third.yml": root + ", reset: {extends: root, " + reset + "}"} {
				require.NoError(t, os.WriteFile(filepath.Join(directory, "common", fileName), []byte("version: '3'\nservices: {"+services+"}"), 0o600))
			}
			if test.services == "" {
				test.services = "a: {" + reference + ", ports: ['${PORT}:80']}"
			}
			file := File{Path: filepath.Join(directory, "stack.yml"), Content: []byte("services: {" + test.services + "}")}
			stack, err := Load(t.Context(), "shop", []File{file}, []string{"DIRECTORY=common", "PORT=8080"})
			if test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
				return
			}
			require.NoError(t, err)
			require.Equal(t, test.expectedEnvironment, strings.Join(stack.Services[0].Task.Env, " "))
		})
	}
}

func TestEmptyKeyKeepsTheValueOfAnExtendedFile(t *testing.T) {
	const base = "image: a, ports: ['80:80'], depends_on: [b], env_file: a.env, build: ."
	for _, reset := range []string{"", ", environment: {B: !reset null}"} {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, "a.env"), []byte("A=1"), 0o600))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "base.yml"), []byte("services: {base: {"+base+reset+"}}"), 0o600))
		for _, emptyKey := range []string{"ports: ", "depends_on: ", "env_file: ", "build: "} {
			content := "services: {b: {image: b}, a: {extends: {file: base.yml, service: base}, " + emptyKey + "}}"
			stack, err := Load(t.Context(), "shop", []File{{Path: filepath.Join(directory, "stack.yml"), Content: []byte(content)}}, nil)
			require.NoError(t, err, emptyKey+reset)
			require.Equal(t, []string{"A=1"}, stack.Services[0].Task.Env, emptyKey+reset)
		}
	}
}

func TestResetOfANetworkOrDependencyIsAppliedOrRefused(t *testing.T) {
	const template = "networks: {b: {}, c: {}}\nservices: {b: {image: b}, c: {image: c}, base: {image: a, %[1]s: %[2]s}, a: {extends: base, %[1]s: %[3]s}}"
	for key, entry := range map[string]string{"networks": "{}", "depends_on": "{condition: service_started}"} {
		_, err := loadBesideFiles(t, fmt.Sprintf(template, key, "[b, c]", "{b: !reset null}"))
		require.ErrorContains(t, err, "services.a."+key+".b: !reset")
		_, err = loadBesideFiles(t, fmt.Sprintf(template, key, "[b, c]", "!override [c]"))
		require.NoError(t, err, key)
		_, err = loadBesideFiles(t, fmt.Sprintf(template, key, "{b: "+entry+", c: "+entry+"}", "{b: !reset null}"))
		require.NoError(t, err, key)
	}
	_, err := loadBesideFiles(t, "networks: {b: {}}\nservices: {a: {image: a, networks: {b: !reset null}}}\n---\nservices: {a: {networks: [b]}}")
	require.NoError(t, err, "a later document sets the network again")
}
