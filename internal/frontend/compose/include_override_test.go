package compose

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOverridesAndRepetitionsOfIncludedFiles(t *testing.T) {
	directory := t.TempDir()
	contents := map[string]string{
		"db.yml":         "services: {db: {image: dev, volumes: ['data:/data'], ports: ['80:80']}}\nvolumes: {data: {name: pgdata}}",
		"base.yml":       "include: [db.yml]",
		"staging.yml":    "volumes: {data: {}}",
		"paths.yml":      "include: [{path: [base.yml, staging.yml]}]",
		"image.yml":      "services: {db: {image: production}}",
		"production.yml": "include: [image.yml]",
		"a.yml":          "include: [db.yml]\nvolumes: {data: }",
		"b.yml":          "include: [db.yml]\nvolumes: {data: }",
		"c.yml":          "include: [base.yml]\nvolumes: {data: }",
		"diamond.yml":    "include: [a.yml, base.yml, b.yml, c.yml]",
		"p.env":          "UNUSED=p",
		"q.env":          "UNUSED=q",
		"three.yml":      "include: [db.yml, {path: db.yml, env_file: p.env}, {path: db.yml, env_file: q.env}]",
	}
	for name, content := range contents {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	for name, test := range map[string]struct {
		paths                         []string
		expectedImage, expectedVolume string
	}{
		"later file replaces":         {[]string{"base.yml", "staging.yml"}, "dev", "shop_data"},
		"later path replaces":         {[]string{"paths.yml"}, "dev", "shop_data"},
		"include of a later file":     {[]string{"base.yml", "production.yml"}, "production", "pgdata"},
		"several includers repeat":    {[]string{"diamond.yml"}, "dev", "pgdata"},
		"later file includes as well": {[]string{"a.yml", "b.yml"}, "dev", "pgdata"},
		"three equal definitions":     {[]string{"three.yml"}, "dev", "pgdata"},
	} {
		t.Run(name, func(t *testing.T) {
			var files []File
			for _, path := range test.paths {
				files = append(files, File{Path: filepath.Join(directory, path), Content: []byte(contents[path])})
			}
			stack, err := Load(t.Context(), "shop", files, nil)
			require.NoError(t, err)
			task := stack.Services[0].Task
			require.Equal(t, []string{test.expectedImage, test.expectedVolume}, []string{task.Image, task.Container.Mounts[0].Source})
		})
	}
}

func TestSearchPathIsNotTakenForAMount(t *testing.T) {
	const services = "services:\n  a: {image: a, volumes: ['/srv:/app'], environment: {PYTHONPATH: '/lib:/app:.'}}\n"
	_, err := loadBesideFiles(t, services)
	require.NoError(t, err)
	_, err = loadBesideFiles(t, services+"  b: {image: b, x-mounts: &mounts ['/srv:/app:readonly'], volumes: *mounts}")
	require.ErrorContains(t, err, `unknown option "readonly"`)
}
