package compose

import (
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
