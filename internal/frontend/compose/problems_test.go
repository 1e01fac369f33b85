package compose

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestOneLoadListsAllProblemsAndMissingObjects(t *testing.T) {
	_, err := Load(t.Context(), "shop", []File{{Path: "stack.yml", Content: []byte(`
services:
  a: {cpuset: "0", network_mode: none, volumes: ["/sys:/sys:ro"]}
  b: {image: web, privileged: true, networks: [proxy], secrets: [key], deploy: {placement: {constraints: [node.role == manager]}}}
  c: {image: web, cap_add: [NET_ADMIN]}
networks: {proxy: {external: true}}
secrets: {key: {external: true}}
`)}}, nil)
	list, isList := errors.AsType[*ProblemsError](err)
	require.True(t, isList, "%v", err)
	list.Problems = append(list.Problems, list.Stack.ListMissingObjects(&api.QueryResult{
		Cluster: &api.ClusterInfo{FeatureLevel: 5, Fleet: &api.FleetSummary{ContainerWorkers: 1}},
		Grants:  []*api.Grant{{Service: "shop_c", Permissions: []string{"capability:NET_ADMIN"}}},
	})...)
	expected := []string{
		"stack.yml: services.a.cpuset", "stack.yml: services.a.image", "stack.yml: services.a.network_mode", "managers run no tasks",
		`network "proxy"`, `secret "key"`, "grant add shop_a bind-read-only:/sys", "grant add shop_b privileged",
	}
	lines := list.ListLines()
	require.Len(t, lines, len(expected))
	for index, line := range lines {
		require.Contains(t, line, expected[index])
	}
}
