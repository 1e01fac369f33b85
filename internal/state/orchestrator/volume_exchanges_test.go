package orchestrator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

const exchangeMessage = "other settings that the command passes to this service"

// makeStacklessSpec returns the service name without a stack, with a generated volume for /data.
func makeStacklessSpec(name, image, statedName string, variables ...string) *api.ServiceSpec {
	service := addMount(setImage(image, makeMountingSpec(name, 1)), &api.Mount{Source: api.FormatImageVolumeName(name, "/data"), Target: "/data"})
	if service.Task.Env = variables; statedName != "" {
		service.Task.Container.Mounts[0].Volume = api.FormatImageVolumeName(statedName, "/data")
	}
	return service
}

func addLabel(key, value string, service *api.ServiceSpec) *api.ServiceSpec {
	service.Labels = append(service.Labels, &api.Label{Key: key, Value: value})
	return service
}

func TestRenameWithoutAStackCannotSilentlyStartOnAnEmptyGeneratedVolume(t *testing.T) {
	database, names := listSpecs(makeStacklessSpec("db", "postgres", "")), []string{"db"}
	runIdentityCases(t, map[string]identityCase{
		"same image": {
			existing: database, removed: names, deployed: listSpecs(makeStacklessSpec("orders", "postgres", "")),
			message: "with this image's repository has left", remedy: listSpecs(makeStacklessSpec("orders", "postgres", "db")), keepsData: true,
		},
		"another image": {
			existing: database, removed: names, deployed: listSpecs(makeStacklessSpec("orders", "postgis", "")),
			message: "has left for this path", remedy: listSpecs(makeStacklessSpec("orders", "postgis", "db")), keepsData: true,
		},
		"unrelated service": {
			existing: database, removed: names, deployed: listSpecs(makeStacklessSpec("users", "postgres", "")),
			message: "could mean volume", remedy: listSpecs(makeStacklessSpec("users", "postgres", "users")),
		},
		"in the removing command": {
			existing: database, pruned: names, deployed: listSpecs(makeStacklessSpec("orders", "postgres", "")),
			message: "could mean volume", remedy: listSpecs(makeStacklessSpec("orders", "postgres", "db")), keepsData: true,
		},
		"another image without the path, beside another mount": {
			existing: database, pruned: names, message: `service "orders": it has no mount`, keepsData: true,
			deployed: listSpecs(addMount(makeMountingSpec("cache", 1), &api.Mount{Source: "cache", Target: "/data"}), setImage("postgis", makeMountingSpec("orders", 1))),
			remedy:   listSpecs(makeStacklessSpec("orders", "postgis", "db"), addMount(makeMountingSpec("cache", 1), &api.Mount{Source: "cache", Target: "/data"})),
		},
		"beside the first": {existing: database, deployed: listSpecs(makeStacklessSpec("users", "postgres", ""))},
		"named volume":     {existing: database, removed: names, deployed: listSpecs(addMount(setImage("postgres", makeMountingSpec("users", 1)), &api.Mount{Source: "users", Target: "/data"}))},
	})
}

// Each case changes a subset of the stack, the name, the repository and the path of a removed service.
func TestSuccessorWithTwoAttributesOfARemovedServiceMustStateItsVolume(t *testing.T) {
	cases := map[string]identityCase{}
	for mask := 1; mask < 16; mask++ {
		attributes, changedCount := [4]string{"shop", "db", "postgres", "/data"}, 0
		for index, changed := range [4]string{"store", "orders", "postgis", "/var/db"} {
			if mask>>index&1 != 0 {
				attributes[index], changedCount = changed, changedCount+1
			}
		}
		if attributes[0] == "shop" && attributes[1] != "db" && attributes[3] == "/data" {
			// Feature level 5 rejects these too.
			continue
		}
		test := identityCase{
			existing: listSpecs(makeImageVolumeSpec("shop", "db", "postgres", "", "/data")), removed: []string{"shop_db"},
			deployed: listSpecs(makeImageVolumeSpec(attributes[0], attributes[1], attributes[2], "", attributes[3])),
		}
		// A change of only the repository keeps the volume.
		if changedCount <= 2 && mask != 1<<2 {
			test.message, test.keepsData = api.FormatImageVolumeName("shop_db", "/data"), true
			test.remedy = listSpecs(makeImageVolumeSpec(attributes[0], attributes[1], attributes[2], "shop_db", "/data"))
		}
		cases[fmt.Sprint(attributes)] = test
	}
	runIdentityCases(t, cases)
}

func TestCommonVariableCannotHideAnExchangeOfGeneratedVolumes(t *testing.T) {
	test := identityCase{
		existing: listSpecs(makeRoleSpec("a", "", "ROLE=orders"), makeRoleSpec("b", "", "ROLE=users")),
		deployed: listSpecs(makeRoleSpec("b", "", "ROLE=orders", "TZ=UTC"), makeRoleSpec("a", "", "ROLE=users", "TZ=UTC")),
		remedy:   listSpecs(makeRoleSpec("b", "shop_a", "ROLE=orders", "TZ=UTC"), makeRoleSpec("a", "shop_b", "ROLE=users", "TZ=UTC")),
		message:  exchangeMessage, keepsData: true,
	}
	recreated := test
	recreated.removed = []string{"shop_a", "shop_b"}
	runIdentityCases(t, map[string]identityCase{"update": test, "after a removal": recreated})
}

func TestServicesWithEqualTasksCannotSilentlyExchangeGeneratedVolumes(t *testing.T) {
	makeSpec := func(name, statedName, role string) *api.ServiceSpec {
		return addLabel("role", role, makeRoleSpec(name, statedName))
	}
	pair := listSpecs(makeSpec("a", "", "orders"), makeSpec("b", "", "users"))
	triple := listSpecs(pair[0], pair[1], makeSpec("c", "", "items"))
	rotation := identityCase{
		existing: triple, deployed: listSpecs(makeSpec("b", "", "orders"), makeSpec("c", "", "users"), makeSpec("a", "", "items")),
		remedy:  listSpecs(makeSpec("b", "shop_a", "orders"), makeSpec("c", "shop_b", "users"), makeSpec("a", "shop_c", "items")),
		message: `service "shop_a" has used with`, keepsData: true,
	}
	recreated := rotation
	recreated.removed = []string{"shop_a", "shop_b", "shop_c"}
	runIdentityCases(t, map[string]identityCase{
		"exchange": {
			existing: pair, deployed: listSpecs(makeSpec("b", "", "orders"), makeSpec("a", "", "users")),
			message: exchangeMessage, remedy: listSpecs(makeSpec("b", "shop_a", "orders"), makeSpec("a", "shop_b", "users")), keepsData: true,
		},
		"exchanged labels": {
			existing: pair, deployed: listSpecs(makeSpec("a", "", "users"), makeSpec("b", "", "orders")),
			message: "for this service's own volume", remedy: listSpecs(makeSpec("a", "shop_a", "users"), makeSpec("b", "", "orders")), keepsData: true,
		},
		"one has no label": {
			existing: listSpecs(pair[0], makeRoleSpec("b", "")), deployed: listSpecs(makeSpec("b", "", "orders"), makeRoleSpec("a", "")),
			message: exchangeMessage, remedy: listSpecs(makeSpec("b", "shop_a", "orders"), makeRoleSpec("a", "shop_b")), keepsData: true,
		},
		"rotation":                 rotation,
		"rotation after a removal": recreated,
	})
}

func TestExchangeOfNamesIsDetectedBesideOtherChanges(t *testing.T) {
	makeSpec := func(name, statedName, image string, variables ...string) *api.ServiceSpec {
		return setImage(image, makeRoleSpec(name, statedName, variables...))
	}
	runIdentityCases(t, map[string]identityCase{
		"references to each other": {
			existing: listSpecs(makeRoleSpec("east", "", "PEER=west", "ROLE=orders"), makeRoleSpec("west", "", "PEER=east", "ROLE=users")),
			deployed: listSpecs(makeRoleSpec("west", "", "PEER=east", "ROLE=orders"), makeRoleSpec("east", "", "PEER=west", "ROLE=users")),
			remedy:   listSpecs(makeRoleSpec("west", "shop_east", "PEER=east", "ROLE=orders"), makeRoleSpec("east", "shop_west", "PEER=west", "ROLE=users")),
			message:  exchangeMessage, keepsData: true,
		},
		"one gets the tag of the other": {
			existing: listSpecs(makeSpec("east", "", "db:1", "ROLE=orders"), makeSpec("west", "", "db:2", "ROLE=users")),
			deployed: listSpecs(makeSpec("west", "", "db:2", "ROLE=orders", "TZ=UTC"), makeSpec("east", "", "db:2", "ROLE=users", "TZ=UTC")),
			remedy:   listSpecs(makeSpec("west", "shop_east", "db:2", "ROLE=orders"), makeSpec("east", "shop_west", "db:2", "ROLE=users")),
			message:  exchangeMessage, keepsData: true,
		},
		"one command for each removed service": {
			existing: listSpecs(makeStacklessSpec("east", "db", "", "ROLE=orders"), makeStacklessSpec("west", "db", "", "ROLE=users")), removed: []string{"east", "west"},
			deployed: listSpecs(makeStacklessSpec("west", "db", "", "ROLE=orders")), remedy: listSpecs(makeStacklessSpec("west", "db", "east", "ROLE=orders")),
			message: "a removed service has used with", keepsData: true,
		},
	})
}

func TestServicesThatKeepADifferenceMayExchangeOtherSettings(t *testing.T) {
	makeSpec := func(name, image, traffic string) *api.ServiceSpec {
		return addLabel("traffic", traffic, setImage(image, makeRoleSpec(name, "")))
	}
	makeScaledSpec := func(name string, replicas uint32) *api.ServiceSpec {
		service := makeRoleSpec(name, "")
		service.Replicas = &replicas
		return service
	}
	pair, names := listSpecs(makeSpec("blue", "app:1", "live"), makeSpec("green", "app:2", "none")), []string{"shop_blue", "shop_green"}
	switched := listSpecs(makeSpec("blue", "app:1", "none"), makeSpec("green", "app:2", "live"))
	runIdentityCases(t, map[string]identityCase{
		"label and a new tag": {existing: pair, deployed: listSpecs(makeSpec("blue", "app:1", "none"), makeSpec("green", "app:3", "live"))},
		"images with the names of their services": {
			existing: listSpecs(makeSpec("redis", "redis:7", "live"), makeSpec("valkey", "valkey:8", "none")),
			deployed: listSpecs(makeSpec("redis", "redis:8", "none"), makeSpec("valkey", "valkey:9", "live")),
		},
		"label":                 {existing: pair, deployed: switched},
		"label after a removal": {existing: pair, removed: names, deployed: switched},
		"one service without a stack is created again": {
			existing: listSpecs(makeStacklessSpec("blue", "app:1", "", "ROLE=orders"), makeStacklessSpec("green", "app:2", "", "ROLE=users")),
			removed:  []string{"blue", "green"}, deployed: listSpecs(makeStacklessSpec("blue", "app:2", "", "ROLE=orders")),
		},
		"tag": {existing: pair, deployed: listSpecs(makeSpec("blue", "app:2", "live"), makeSpec("green", "app:1", "none"))},
		"replica count": {
			existing: listSpecs(makeScaledSpec("blue", 1), makeScaledSpec("green", 2)), deployed: listSpecs(makeScaledSpec("blue", 2), makeScaledSpec("green", 1)),
		},
	})
}

func TestSettingsOmitWhatADeployTakesFromTheCluster(t *testing.T) {
	service := addLabel("role", "orders", makeRoleSpec("db", "", "ROLE=orders"))
	service.Task.Secrets, service.Task.Container.Labels = []*api.SecretReference{{Name: "password"}}, []*api.Label{{Key: "tier", Value: "1"}}
	previous, _ := listSettings(service)
	service.Replicas, service.Task.ForceUpdate, service.Task.Image = new(uint32(7)), 3, "postgres@sha256:01"
	service.Task.Secrets[0].Version, service.Task.Secrets[0].Digest = 2, []byte{1}
	service.Placement = &api.Placement{ImagePlatforms: &api.ImagePlatforms{Digest: "sha256:01"}}
	next, _ := listSettings(service)
	require.Equal(t, previous.hashes, next.hashes)

	// An element that precedes a variable or a label does not change its key.
	service.Task.Env, service.Labels = append([]string{"A=1"}, service.Task.Env...), append([]*api.Label{{Key: "a"}}, service.Labels...)
	service.Task.Container.Labels = append([]*api.Label{{Key: "a"}}, service.Task.Container.Labels...)
	next, _ = listSettings(service)
	require.Len(t, previous.hashes.listDifferentKeys(next.hashes), 3)
}

// listTierSpecs returns serviceCount services in three tiers, of which each has the tag that the previous tier gets in the next release.
func listTierSpecs(serviceCount, release int) (services []*api.ServiceSpec) {
	for index := range serviceCount {
		service := makeRoleSpec(fmt.Sprint("s", index), "", "TZ=UTC", fmt.Sprint("TENANT=", index))
		services = append(services, setImage(fmt.Sprint("app:", release+index%3), service))
	}
	return services
}

func TestLargeStackWithGeneratedVolumesPassesTagsBetweenItsServices(t *testing.T) {
	s := newContainerSimulation(t, 8)
	s.checked = false
	s.deployTogether(listTierSpecs(600, 1)...)
	require.NoError(t, s.tryDeployWithRemovals(nil, listTierSpecs(600, 2)...))
}

func BenchmarkListSettings(b *testing.B) {
	service, cost := listTierSpecs(1, 1)[0], 0
	for b.Loop() {
		_, cost = listSettings(service)
	}
	b.ReportMetric(float64(cost), "cost")
}
