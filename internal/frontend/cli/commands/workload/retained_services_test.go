package workload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/compose"
	"github.com/quorate/quorate/internal/verify/knownissue"
)

func makeMountingSpec(name, image, source string) *api.ServiceSpec {
	mount := &api.Mount{Source: source, Target: "/data"}
	if source == "generated" {
		mount.Source = api.FormatImageVolumeName(name, mount.Target)
	} else if source[0] == '/' {
		mount.Type = api.MountType_MOUNT_TYPE_BIND
	}
	return &api.ServiceSpec{Name: name, Stack: "app", Task: &api.TaskSpec{Image: image, Container: &api.ContainerSpec{Mounts: []*api.Mount{mount}}}}
}

func TestRenameWithoutPruneIsRefusedUnlessTheManagersDelayIt(t *testing.T) {
	for name, test := range map[string]struct {
		source, image, expected     string
		hasJob, isStopped, isListed bool
	}{
		"host path":                {source: "/srv/data", image: "postgres:1", expected: "to rename it, add --prune"},
		"volume of a job":          {source: "data", image: "postgres:1", hasJob: true, expected: "to rename it, add --prune"},
		"generated volume":         {source: "generated", image: "db:2", expected: api.FormatImageVolumeName("app_db", "/data")},
		"generated, another image": {source: "generated", image: "redis:1"},
		"same program":             {source: "/srv/data", image: "db:2"},
		"named volume":             {source: "data", image: "postgres:1"},
		"socket":                   {source: "/run/docker.sock", image: "postgres:1"},
		"scaled to 0":              {source: "/srv/data", image: "postgres:1", isStopped: true},
		"both in the files":        {source: "/srv/data", image: "postgres:1", isListed: true},
	} {
		t.Run(name, func(t *testing.T) {
			db, job := makeMountingSpec("app_db", "db:1", test.source), makeMountingSpec("app_init", "init:1", test.source)
			stack := &compose.Stack{Name: "app", Services: []*api.ServiceSpec{makeMountingSpec("app_new", test.image, test.source)}}
			current := []*api.ServiceInfo{{Spec: db}}
			if job.Job = true; test.hasJob {
				current = append(current, &api.ServiceInfo{Spec: job})
			}
			if test.isStopped {
				db.Replicas = new(uint32(0))
			}
			if test.isListed {
				stack.Services = append(stack.Services, db)
			}
			if err := checkRenames(stack, current, false); test.expected == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expected)
			}
		})
	}
}

func TestSecondStackFileMayUseAHostPathOnOtherWorkers(t *testing.T) {
	web, queue := makeMountingSpec("app_web", "web:1", "/srv/logs"), makeMountingSpec("app_queue", "queue:1", "/srv/logs")
	web.Placement = &api.Placement{Constraints: []string{"node.hostname==w1"}}
	queue.Placement = &api.Placement{Constraints: []string{"node.hostname==w2"}}
	stack := &compose.Stack{Name: "app", Services: []*api.ServiceSpec{queue}}
	knownissue.ExpectFailure(t, "CLIENT-34", checkRenames(stack, []*api.ServiceInfo{{Spec: web}}, false))
}
