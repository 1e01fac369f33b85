package workload

import (
	"context"
	"strings"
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
			if err := checkRenames(stack, current, false, makePlacementReader("app_db", "w1")); test.expected == "" {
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
	require.NoError(t, checkRenames(stack, []*api.ServiceInfo{{Spec: web}}, false, makePlacementReader("app_web", "w1")))
}

func TestSecondStackFileMayUseAHostPathOnAnyWorker(t *testing.T) {
	web, queue := makeMountingSpec("app_web", "web:1", "/srv/logs"), makeMountingSpec("app_queue", "queue:1", "/srv/logs")
	stack := &compose.Stack{Name: "app", Services: []*api.ServiceSpec{queue}}
	knownissue.ExpectFailure(t, "CLIENT-34", checkRenames(stack, []*api.ServiceInfo{{Spec: web}}, false, makePlacementReader("app_web", "w1")))
}

// makePlacementReader describes the workers w1, with the label role=db, and w2, with role=queue.
func makePlacementReader(serviceName string, taskWorkers ...string) func() (*api.QueryResult, error) {
	cluster := &api.QueryResult{
		Tasks: []*api.TaskInfo{{Service: "app_other", Worker: "w2"}},
		Workers: []*api.WorkerInfo{
			{Spec: &api.WorkerSpec{Name: "w1", Labels: []*api.Label{{Key: "role", Value: "db"}}}},
			{Spec: &api.WorkerSpec{Name: "w2", Labels: []*api.Label{{Key: "role", Value: "queue"}}}},
		},
	}
	for _, worker := range taskWorkers {
		cluster.Tasks = append(cluster.Tasks, &api.TaskInfo{Service: serviceName, Worker: worker})
	}
	return func() (*api.QueryResult, error) { return cluster, nil }
}

func TestApparentRenameIsAcceptedOnlyIfItsConstraintsExcludeTheData(t *testing.T) {
	for name, test := range map[string]struct {
		constraint, taskWorkers    string
		desiredTasks, pendingTasks uint32
		isAccepted                 bool
	}{
		"label of another worker":  {"node.labels.role==queue", "w1", 1, 0, true},
		"negation":                 {"node.hostname != W1", "w1", 1, 0, true},
		"new label of the worker":  {"node.labels.role==db", "w1", 1, 0, false},
		"label that no worker has": {"node.labels.role==postgres", "w1", 1, 0, false},
		"worker of replica 2":      {"node.hostname==w2", "w1 w2", 2, 0, false},
		"pending replica":          {"node.hostname==w2", "w1 w1", 2, 1, false},
		"replica without a task":   {"node.hostname==w2", "w1", 2, 0, false},
		"no task":                  {"node.hostname==w2", "", 0, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			retained, created := makeMountingSpec("app_db", "db:1", "/srv/data"), makeMountingSpec("app_new", "postgres:1", "/srv/data")
			retained.Placement = &api.Placement{Constraints: []string{"node.labels.role==removed"}}
			created.Placement = &api.Placement{Constraints: []string{test.constraint}}
			stack := &compose.Stack{Name: "app", Services: []*api.ServiceSpec{created}}
			current := []*api.ServiceInfo{{Spec: retained, DesiredTasks: test.desiredTasks, PendingTasks: test.pendingTasks}}
			if err := checkRenames(stack, current, false, makePlacementReader("app_db", strings.Fields(test.taskWorkers)...)); test.isAccepted {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "add --prune")
			}
			failRead := func() (*api.QueryResult, error) { return nil, context.DeadlineExceeded }
			require.ErrorIs(t, checkRenames(stack, current, false, failRead), context.DeadlineExceeded)
		})
	}
}

// parseMountingSpec returns a service with mounts, a list of SOURCE:TARGET that is separated by spaces.
func parseMountingSpec(name, image, mounts string) *api.ServiceSpec {
	container := &api.ContainerSpec{}
	for text := range strings.FieldsSeq(mounts) {
		source, target, _ := strings.Cut(text, ":")
		mount := &api.Mount{Source: source, Target: target}
		switch {
		case source == "generated":
			mount.Source = api.FormatImageVolumeName(name, target)
		case source == "disposable":
			mount.Source, mount.Scope = "", api.MountScope_MOUNT_SCOPE_DISPOSABLE
		case strings.HasPrefix(source, "/"):
			mount.Type = api.MountType_MOUNT_TYPE_BIND
		}
		container.Mounts = append(container.Mounts, mount)
	}
	return &api.ServiceSpec{Name: name, Stack: "app", Task: &api.TaskSpec{Image: image, Container: container}}
}

func TestRenameWithoutPruneIsRefusedIfItAlsoChangesMounts(t *testing.T) {
	for name, test := range map[string]struct {
		retainedMounts, image, createdMounts string
		isRefused                            bool
	}{
		"added mount":                 {"/srv/data:/data", "postgres:1", "/srv/data:/data /srv/logs:/logs", true},
		"removed mount":               {"/srv/data:/data logs:/logs", "postgres:1", "/srv/data:/data", true},
		"changed source":              {"/srv/data:/data /srv/a:/logs", "postgres:1", "/srv/data:/data /srv/b:/logs", true},
		"changed target":              {"/srv/data:/data", "postgres:1", "/srv/data:/var/lib/data", true},
		"other VOLUME paths":          {"/srv/data:/data generated:/a", "postgres:1", "/srv/data:/data generated:/b", true},
		"generated, added mount":      {"generated:/data", "db:2", "generated:/data logs:/logs", true},
		"generated, no registry":      {"generated:/data", "db:2", "", true},
		"generated, anonymous mount":  {"generated:/data", "db:2", ":/data", true},
		"generated, named volume":     {"generated:/data", "db:2", "rows:/data", false},
		"generated, disposable mount": {"generated:/data", "db:2", "disposable:/data", false},
		"no common source":            {"/srv/a:/data", "queue:1", "/srv/b:/data", false},
		"each has its own mount":      {"/srv/logs:/logs rows:/data", "queue:1", "/srv/logs:/logs messages:/queue", false},
		"time zone":                   {"/etc/localtime:/etc/localtime", "queue:1", "/etc/localtime:/etc/localtime", false},
	} {
		t.Run(name, func(t *testing.T) {
			stack := &compose.Stack{Name: "app", Services: []*api.ServiceSpec{parseMountingSpec("app_new", test.image, test.createdMounts)}}
			current := []*api.ServiceInfo{{Spec: parseMountingSpec("app_db", "db:1", test.retainedMounts)}}
			if err := checkRenames(stack, current, false, makePlacementReader("app_db", "w1")); test.isRefused {
				require.ErrorContains(t, err, `has data at "/data"`)
			} else {
				require.NoError(t, err)
			}
		})
	}
}

func TestRenameIsRefusedAfterTheLabelOfItsConstraintHasMoved(t *testing.T) {
	for constraint, isAccepted := range map[string]bool{"node.labels.role==queue": false, "node.labels.role!=cache": true} {
		retained, created := makeMountingSpec("app_db", "db:1", "generated"), makeMountingSpec("app_new", "db:1", "generated")
		retained.Placement = &api.Placement{Constraints: []string{constraint}}
		created.Placement = &api.Placement{Constraints: []string{"node.labels.role==queue"}}
		stack := &compose.Stack{Name: "app", Services: []*api.ServiceSpec{created}}
		err := checkRenames(stack, []*api.ServiceInfo{{Spec: retained}}, false, makePlacementReader("app_db", "w1"))
		require.Equal(t, isAccepted, err == nil, "%s: %v", constraint, err)
	}
}

func TestRenameWithoutPruneIsRefusedIfItAlsoRenamesAVolumeOrTheRepository(t *testing.T) {
	digest := "@sha256:" + strings.Repeat("0", 64)
	for name, test := range map[string]struct {
		retainedMounts, image, createdMounts string
		isRefused                            bool
	}{
		"renamed volume":             {"/srv:/data db-logs:/logs", "db:1", "/srv:/data new-logs:/logs", true},
		"added volume":               {"/srv:/data", "db:1", "/srv:/data logs:/logs", false},
		"second host path":           {"/srv:/data /a:/logs", "db:1", "/srv:/data /b:/logs", true},
		"no common host path":        {"first:/data", "db:1", "second:/data", false},
		"mirror":                     {"generated:/data", "localhost:5000/mirror/db:2", "generated:/data", true},
		"same digest":                {"generated:/data", "database:1" + digest, "generated:/data", true},
		"mirror with a named volume": {"generated:/data", "mirror/db:1", "rows:/data", false},
		"same base name, no VOLUME":  {"generated:/data", "exporters/db:1", "", false},
		"unrelated image":            {"generated:/data", "queue:1@sha256:" + strings.Repeat("1", 64), "generated:/data", false},
	} {
		t.Run(name, func(t *testing.T) {
			retained := parseMountingSpec("app_db", "db:1"+digest, test.retainedMounts)
			stack := &compose.Stack{Name: "app", Services: []*api.ServiceSpec{parseMountingSpec("app_new", test.image, test.createdMounts)}}
			current, readPlacement := []*api.ServiceInfo{{Spec: retained}}, makePlacementReader("app_db", "w1")
			if err := checkRenames(stack, current, false, readPlacement); test.isRefused {
				require.ErrorContains(t, err, `has data at "/data"`)
			} else {
				require.NoError(t, err)
			}
			stack.Services = append(stack.Services, retained)
			require.NoError(t, checkRenames(stack, current, false, readPlacement), "both services in one file")
		})
	}
}
