package compose

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func loadWithIncludes(t *testing.T, content string) (*Stack, error) {
	directory := t.TempDir()
	for name, included := range map[string]string{
		"db.yml": "services: {db: {image: dev, networks: [back], volumes: ['data:/data']}}\n" +
			"networks: {back: {internal: true}}\nvolumes: {data: {name: pgdata}}",
		"production.yml": "services: {db: {image: production}}",
		"api.yml":        "include: [{path: [db.yml, production.yml]}]",
		"web.yml":        "include: [db.yml]",
		"a/app.yml":      "services: {a: {image: a}}\nsecrets: {password: {file: app.yml}}",
		"b/app.yml":      "services: {b: {image: b}}\nsecrets: {password: {file: app.yml}}",
		"same.yml":       "networks: {back: {internal: true}}",
		"bare.yml":       "volumes: {data: }",
	} {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(included), 0o600))
	}
	return Load(t.Context(), "shop", []File{{Path: filepath.Join(directory, "stack.yml"), Content: []byte(content)}}, nil)
}

func TestIncludedDeclarationsKeepTheirValues(t *testing.T) {
	for content, expectedImage := range map[string]string{
		"include: [db.yml]\nnetworks: {back: }\nvolumes: {data: }":     "dev",
		"include: [db.yml]\nnetworks: {back: {}}\nvolumes: {data: {}}": "dev",
		"include: [db.yml, same.yml]":                                  "dev",
		"include: [api.yml, web.yml]":                                  "production",
		"include: [db.yml]\nservices: {db: {image: own}}":              "own",
	} {
		stack, err := loadWithIncludes(t, content)
		require.NoError(t, err, content)
		task := stack.Services[0].Task
		require.Equal(t, []any{expectedImage, true, "pgdata"}, []any{task.Image, task.Networks[0].Internal, task.Container.Mounts[0].Source}, content)
	}
}

func TestContradictionBetweenIncludedFilesIsAnError(t *testing.T) {
	for content, key := range map[string]string{
		"include: [a/app.yml, b/app.yml]":   "secrets.password",
		"include: [db.yml, production.yml]": "services.db",
		"include: [db.yml, bare.yml]":       "volumes.data",
	} {
		_, err := loadWithIncludes(t, content)
		require.ErrorContains(t, err, key+": the included file", content)
	}
}
