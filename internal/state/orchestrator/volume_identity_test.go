package orchestrator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func formatDeviceMount(source, fileSystem, options, device string) string {
	return fmt.Sprintf(`source: %q volume_options {key: "device" value: %q} volume_options {key: "o" value: %q} volume_options {key: "type" value: %q} `,
		source, device, options, fileSystem)
}

// makeImageVolumeSpec returns the service STACK_name with the generated volume for each of targets. statedName, unless empty, is
// the service whose generated volumes it states.
func makeImageVolumeSpec(stack, name, image, statedName string, targets ...string) *api.ServiceSpec {
	service := addToStack(stack, setImage(image, makeMountingSpec(stack+"_"+name, 1)))
	for _, target := range targets {
		mount := &api.Mount{Source: api.FormatImageVolumeName(service.Name, target), Target: target}
		if statedName != "" {
			mount.Volume = api.FormatImageVolumeName(statedName, target)
		}
		service.Task.Container.Mounts = append(service.Task.Container.Mounts, mount)
	}
	return service
}

func addMount(service *api.ServiceSpec, mount *api.Mount) *api.ServiceSpec {
	service.Task.Container.Mounts = append(service.Task.Container.Mounts, mount)
	return service
}

// makeRoleSpec returns the service shop_name with a generated volume and variables.
func makeRoleSpec(name, statedName string, variables ...string) *api.ServiceSpec {
	service := makeImageVolumeSpec("shop", name, "postgres", statedName, "/data")
	service.Task.Env = variables
	return service
}

// tryDeployWithRemovals removes the services with removedNames and deploys services in one command.
func (s *simulation) tryDeployWithRemovals(removedNames []string, services ...*api.ServiceSpec) error {
	var changes []ServiceChange
	for _, name := range removedNames {
		changes = append(changes, ServiceChange{Name: name, IsRemoval: true})
	}
	for _, service := range services {
		changes = append(changes, ServiceChange{Name: service.Name, IsDeploy: true})
	}
	return s.runOperation(func(o *Orchestrator) error {
		return runCommand(o, changes, func(o *Orchestrator) (err error) {
			id := s.nextCommandID()
			for _, name := range removedNames {
				s.requireNoError(o.RemoveService(id, &api.RemoveService{Name: name}))
			}
			for index := 0; index < len(services) && err == nil; index++ {
				_, err = o.DeployService(id, &api.DeployService{Spec: services[index]}, s.resolveSecret)
			}
			return err
		})
	})
}

// identityCase is a command that follows the deploy of existing and the removal of removed. It also removes pruned.
type identityCase struct {
	existing        []*api.ServiceSpec
	removed, pruned []string
	deployed        []*api.ServiceSpec
	// message is that of the rejection, or empty. remedy follows a rejection, and keepsData is set if its first service then has
	// the copy that the first one of existing has had.
	message   string
	remedy    []*api.ServiceSpec
	keepsData bool
}

func runIdentityCases(t *testing.T, cases map[string]identityCase) {
	for name, test := range cases {
		prepareSimulation := func(reporter reporter) (s *simulation, copyID uint64) {
			s = newContainerSimulation(reporter, 3)
			s.deployTogether(test.existing...)
			copyID = s.getCopyOfSlot(test.existing[0].Name, 1)
			for _, removedName := range test.removed {
				s.removeNamedService(removedName)
			}
			return s, copyID
		}
		t.Run(name, func(t *testing.T) {
			s, _ := prepareSimulation(level5Reporter{t})
			require.NoError(t, s.tryDeployWithRemovals(test.pruned, test.deployed...), "feature level 5 accepts the command")

			s, copyID := prepareSimulation(t)
			err := s.tryDeployWithRemovals(test.pruned, test.deployed...)
			if test.message == "" {
				require.NoError(t, err)
				return
			}
			s.requireRejection(err, api.ResultCode_RESULT_CODE_CONFLICT, test.message)
			require.NoError(t, s.tryDeployWithRemovals(test.pruned, test.remedy...))
			s.runUntilSettled()
			for _, service := range test.remedy {
				require.EqualValues(t, 1, s.getService(service.Name).GetRunningTasks(), service.Name)
			}
			if test.keepsData {
				require.Equal(t, copyID, s.getCopyOfSlot(test.remedy[0].Name, 1))
			}
		})
	}
}

func listSpecs(services ...*api.ServiceSpec) []*api.ServiceSpec { return services }

func listMountingSpec(name string, mountTexts ...string) []*api.ServiceSpec {
	return listSpecs(makeMountingSpec(name, 1, mountTexts...))
}

func TestMountOfAKnownDeviceMustStateItsVolume(t *testing.T) {
	formatBind := func(source, device string) string { return formatDeviceMount(source, "none", "bind", device) }
	export, old := formatDeviceMount("first", "nfs", "addr=files,vers=3", ":/db"), []string{"old"}
	runIdentityCases(t, map[string]identityCase{
		"renamed volume": {
			existing: listMountingSpec("old", formatBind("first", "/srv/db")), pruned: old, deployed: listMountingSpec("new", formatBind("second", "/srv/db")),
			message: `could mean volume "first"`, remedy: listMountingSpec("new", formatBind("second", "/srv/db")+`volume: "first"`), keepsData: true,
		},
		"another spelling": {
			existing: listMountingSpec("db", formatBind("first", "/srv/db")), deployed: listMountingSpec("db", formatBind("second", "/srv//db/")),
			message: "needs its previous mount type and options", remedy: listMountingSpec("db", formatBind("second", "/srv/db")+`volume: "first"`), keepsData: true,
		},
		"host path after a device": {
			existing: listMountingSpec("db", formatBind("first", "/srv/www")), deployed: listMountingSpec("db", hostPathText),
			message: `could mean volume "first"`, remedy: listMountingSpec("db", hostPathText+` volume: "db:/srv/www"`),
		},
		"device after a host path": {
			existing: listMountingSpec("db", hostPathText), deployed: listMountingSpec("db", formatBind("first", "/srv/www")),
			message: `could mean volume "db:/srv/www"`, remedy: listMountingSpec("db", formatBind("first", "/srv/www")+`volume: "first"`),
		},
		"export with other options": {
			existing: listMountingSpec("old", export), pruned: old, deployed: listMountingSpec("new", formatDeviceMount("second", "nfs4", "vers=4", "files:/db")),
			message: `could mean volume "first"`, remedy: listMountingSpec("new", export),
		},
		"export of another server": {existing: listMountingSpec("old", export), deployed: listMountingSpec("new", formatDeviceMount("second", "nfs", "addr=other", ":/db"))},
		"reader of an export": {
			existing: listMountingSpec("old", export), deployed: listMountingSpec("new", formatDeviceMount("second", "nfs", "addr=files,ro", ":/db")+"read_only: true"),
		},
		"another directory": {existing: listMountingSpec("old", formatBind("first", "/srv/db")), deployed: listMountingSpec("new", formatBind("second", "/srv/db2"))},
		"two names in one file, deployed again": {
			existing: listMountingSpec("old", formatBind("first", "/srv/db")+`volume: "first"`, formatBind("second", "/srv/db")+`volume: "second"`), removed: old,
			deployed: listMountingSpec("old", formatBind("first", "/srv/db"), formatBind("second", "/srv/db")), message: `could mean volume "second"`, keepsData: true,
			remedy: listMountingSpec("old", formatBind("first", "/srv/db")+`volume: "first"`, formatBind("second", "/srv/db")+`volume: "second"`),
		},
	})
}

func TestFirstDeployMustRelateTwoLocalVolumesOfOneDevice(t *testing.T) {
	writer, reader := formatDeviceMount("first", "none", "bind", "/srv/db"), formatDeviceMount("second", "none", "bind", "/srv/db")+" read_only: true"
	require.NoError(t, newContainerSimulation(level5Reporter{t}, 2).tryDeployWithRemovals(nil, makeMountingSpec("db", 1, writer), makeMountingSpec("backup", 1, reader)))

	s := newContainerSimulation(t, 2)
	err := s.tryDeployWithRemovals(nil, makeMountingSpec("db", 1, writer), makeMountingSpec("backup", 1, reader))
	s.requireRejection(err, api.ResultCode_RESULT_CODE_CONFLICT, `service "db": the mount at`)
	require.ErrorContains(t, err, `could mean volume "second", which leads to the same directory or device`)
	s.deployTogether(makeMountingSpec("db", 1, writer+` volume: "second"`), makeMountingSpec("backup", 1, reader))
	require.Equal(t, s.getCopyOfSlot("db", 1), s.getCopyOfSlot("backup", 1))

	for _, mounts := range [][2]string{
		{formatDeviceMount("first", "nfs", "addr=files", ":/db"), formatDeviceMount("second", "nfs", "addr=files", ":/db")},
		{formatDeviceMount("first", "none", "bind", "/srv/a"), formatDeviceMount("second", "none", "bind", "/srv/b")},
	} {
		require.NoError(t, newContainerSimulation(t, 2).tryDeployWithRemovals(nil, makeMountingSpec("a", 1, mounts[0]), makeMountingSpec("b", 1, mounts[1])))
	}
}

func TestExternalMountOfTheClustersOwnVolumeMustStateIt(t *testing.T) {
	const external, message = namedText + ` external: true`, `volume "data" is not external`
	runIdentityCases(t, map[string]identityCase{
		"update": {
			existing: listMountingSpec("db", namedText), deployed: listMountingSpec("db", external),
			message: message, remedy: listMountingSpec("db", external+` volume: "data"`), keepsData: true,
		},
		"update beside another user": {
			existing: listSpecs(makeMountingSpec("db", 1, namedText), makeMountingSpec("backup", 1, readerText)), deployed: listMountingSpec("db", external),
			message: message, remedy: listMountingSpec("db", external+` volume: "engine"`),
		},
		"after a removal": {
			existing: listMountingSpec("db", namedText), removed: []string{"db"}, deployed: listMountingSpec("db", external),
			message: "'quorate volume rm data'", remedy: listMountingSpec("db", external+` volume: "data"`), keepsData: true,
		},
		"volume of another service": {existing: listMountingSpec("db", namedText), deployed: listMountingSpec("backup", external+` read_only: true`)},
		"external volume":           {existing: listMountingSpec("db", external), removed: []string{"db"}, deployed: listMountingSpec("db", external)},
	})
}

func TestGeneratedVolumeCannotHideTheFilesOfAnOuterOne(t *testing.T) {
	makeSpec := func(name, outerTarget string, scope api.MountScope, targets ...string) []*api.ServiceSpec {
		service := makeImageVolumeSpec("shop", name, "v1", "", targets...)
		for _, mount := range service.Task.Container.Mounts {
			mount.Scope = scope
		}
		return listSpecs(addMount(service, &api.Mount{Source: "data", Target: outerTarget}))
	}
	const auto, local = api.MountScope_MOUNT_SCOPE_AUTO, api.MountScope_MOUNT_SCOPE_LOCAL
	runIdentityCases(t, map[string]identityCase{
		"update": {existing: makeSpec("db", "/app", auto), deployed: makeSpec("db", "/app", auto, "/app/db"), message: "would hide", remedy: makeSpec("db", "/app", local, "/app/db")},
		"rename": {
			existing: makeSpec("db", "/app", auto), pruned: []string{"shop_db"}, deployed: makeSpec("new", "/app", auto, "/app/db"),
			message: "would hide", remedy: makeSpec("new", "/app", local, "/app/db"),
		},
		"both exist":      {existing: makeSpec("db", "/app", auto, "/app/db"), removed: []string{"shop_db"}, deployed: makeSpec("db", "/app", auto, "/app/db")},
		"above the mount": {existing: makeSpec("db", "/app/db", auto), deployed: makeSpec("db", "/app/db", auto, "/app")},
	})
}

func TestSuccessorMustStateWhetherItGetsAGeneratedVolume(t *testing.T) {
	makeSpec := makeImageVolumeSpec
	database, names := listSpecs(makeSpec("shop", "db", "postgres", "", "/data")), []string{"shop_db"}
	disposable := &api.Mount{Target: "/data", Scope: api.MountScope_MOUNT_SCOPE_DISPOSABLE}
	pair := listSpecs(makeSpec("shop", "a", "postgres:16", "", "/data"), makeSpec("shop", "b", "redis:7", "", "/data"))
	makeLimitedSpec := func(name string, memoryMiB uint64) *api.ServiceSpec {
		service := makeSpec("shop", name, "app:1", "", "/data")
		service.Task.Container.MemoryLimitBytes = memoryMiB << 20
		return service
	}
	environments := listSpecs(makeSpec("shop", "production", "app:1", "", "/data"), makeSpec("shop", "staging", "app:2", "", "/data"))
	promoted := makeSpec("shop", "production", "app:2", "", "/data")
	roles, roleNames := listSpecs(makeRoleSpec("a", "", "V=1"), makeRoleSpec("b", "", "V=2")), []string{"shop_a", "shop_b"}
	exchangedRoles := listSpecs(makeRoleSpec("b", "shop_a", "V=1"), makeRoleSpec("a", "shop_b", "V=2"))
	runIdentityCases(t, map[string]identityCase{
		"exchanged names after a removal": {
			existing: roles, removed: roleNames, deployed: listSpecs(makeRoleSpec("b", "", "V=1"), makeRoleSpec("a", "", "V=2")),
			message: `the removed service "shop_a" has used with this image`, remedy: exchangedRoles, keepsData: true,
		},
		"exchanged environments after a removal": {
			existing: roles, removed: roleNames, deployed: listSpecs(makeRoleSpec("a", "", "V=2"), makeRoleSpec("b", "", "V=1")),
			message: "for this service's own volume", remedy: listSpecs(makeRoleSpec("a", "shop_a", "V=2"), makeRoleSpec("b", "shop_b", "V=1")), keepsData: true,
		},
		"same names after a removal":       {existing: roles, removed: roleNames, deployed: roles},
		"new environments after a removal": {existing: roles, removed: roleNames, deployed: listSpecs(makeRoleSpec("a", "", "V=2"), makeRoleSpec("b", "", "V=3"))},
		"previous tag of another service":  {existing: environments, deployed: listSpecs(promoted, makeSpec("shop", "staging", "app:3", "", "/data"))},
		"tag of a pruned service":          {existing: environments, pruned: []string{"shop_staging"}, deployed: listSpecs(promoted)},
		"new service at the previous tag":  {existing: environments[:1], deployed: listSpecs(promoted, makeSpec("shop", "old", "app:1", "", "/data"))},
		"doubled memory limits": {
			existing: listSpecs(makeLimitedSpec("a", 64), makeLimitedSpec("b", 128)), deployed: listSpecs(makeLimitedSpec("a", 128), makeLimitedSpec("b", 256)),
		},
		"later rename, and a version without the path": {
			existing: database, removed: names, deployed: listSpecs(makeSpec("shop", "new", "postgres:18", "", "/var")),
			message: "a removed service with its image's repository", remedy: listSpecs(makeSpec("shop", "new", "postgres:18", "shop_db", "/data")), keepsData: true,
		},
		"rename without the path": {
			existing: database, pruned: names, deployed: listSpecs(makeSpec("shop", "new", "v2", "")),
			message: `the removed service "shop_db" has left`, remedy: listSpecs(makeSpec("shop", "new", "v2", "shop_db", "/data")), keepsData: true,
		},
		"rename with another path": {
			existing: database, pruned: names, deployed: listSpecs(makeSpec("shop", "new", "v2", "", "/var")),
			message: `it has no mount at "/data"`, remedy: listSpecs(addMount(makeSpec("shop", "new", "v2", "", "/var"), disposable)),
		},
		"same name without the path": {
			existing: database, removed: names, deployed: listSpecs(makeSpec("shop", "db", "v2", "")),
			message: "an earlier service with its name", remedy: listSpecs(makeSpec("shop", "db", "v2", "shop_db", "/data")), keepsData: true,
		},
		"another stack": {
			existing: database, removed: names, deployed: listSpecs(makeSpec("store", "db", "postgres", "", "/data")),
			message: "has left in another stack", remedy: listSpecs(makeSpec("store", "db", "postgres", "shop_db", "/data")), keepsData: true,
		},
		"exchanged names": {
			existing: pair, deployed: listSpecs(makeSpec("shop", "b", "postgres:16", "", "/data"), makeSpec("shop", "a", "redis:7", "", "/data")),
			message: `service "shop_a" has used with this image`, keepsData: true,
			remedy: listSpecs(makeSpec("shop", "b", "postgres:16", "shop_a", "/data"), makeSpec("shop", "a", "redis:7", "shop_b", "/data")),
		},
		"previous environment of another service": {
			existing: roles, deployed: listSpecs(makeRoleSpec("a", "", "V=2"), makeRoleSpec("b", "", "V=3")),
			message: `with "` + api.FormatImageVolumeName("shop_a", "/data") + `" for this service's own volume`, keepsData: true,
			remedy: listSpecs(makeRoleSpec("a", "shop_a", "V=2"), makeRoleSpec("b", "", "V=3")),
		},
		"new tags":              {existing: pair, deployed: listSpecs(makeSpec("shop", "a", "postgres:17", "", "/data"), makeSpec("shop", "b", "redis:8", "", "/data"))},
		"same name and path":    {existing: database, removed: names, deployed: database},
		"second stack":          {existing: database, deployed: listSpecs(makeSpec("store", "db", "postgres", "", "/data"))},
		"removal alone":         {existing: pair, pruned: []string{"shop_a"}, deployed: pair[1:]},
		"later, unrelated name": {existing: database, removed: names, deployed: listSpecs(makeSpec("shop", "web", "nginx", ""))},
	})
}
