package spec

import (
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
)

func TestInvalidServiceSpecsNameTheCause(t *testing.T) {
	constrain := func(expression string) func(*api.ServiceSpec) {
		return func(s *api.ServiceSpec) { s.Placement = &api.Placement{Constraints: []string{expression}} }
	}
	for _, test := range []struct {
		expected string
		change   func(*api.ServiceSpec)
	}{
		{`service name "a/b" is invalid`, func(s *api.ServiceSpec) { s.Name = "a/b" }},
		{`stack name "-x" is invalid`, func(s *api.ServiceSpec) { s.Stack = "-x" }},
		{"image is empty", func(s *api.ServiceSpec) { s.Task = nil }},
		{`image contains a control character: "a\x1b"`, func(s *api.ServiceSpec) { s.Task.Image = "a\x1b" }},
		{"the limit is 131072", func(s *api.ServiceSpec) { s.Task.Env = []string{"A=" + strings.Repeat("x", MaxServiceBytes)} }},
		{`"=1" is not of the form KEY=VALUE`, func(s *api.ServiceSpec) { s.Task.Env = []string{"=1"} }},
		{"not UTF-8", func(s *api.ServiceSpec) { s.Task.Command = []string{"echo", "\xff"} }},
		{`label "a" is set twice`, func(s *api.ServiceSpec) { s.Labels = []*api.Label{{Key: "a"}, {Key: "b"}, {Key: "a"}} }},
		{"cannot have 2 replicas", func(s *api.ServiceSpec) { s.Global, s.Replicas = true, new(uint32(2)) }},
		{"not a file name", func(s *api.ServiceSpec) { s.Task.Secrets = []*api.SecretReference{{Name: "a", Target: "../b"}} }},
		{`two secrets have the target "a"`, func(s *api.ServiceSpec) {
			s.Task.Secrets = []*api.SecretReference{{Name: "a"}, {Name: "b", Target: "a"}}
		}},
		{"exactly one of", func(s *api.ServiceSpec) { s.Task.HealthCheck = &api.HealthCheck{HttpPort: 80, TcpPort: 80} }},
		{"port 65536 is above 65535", func(s *api.ServiceSpec) { s.Task.Ports = []*api.Port{{Target: 65536}} }},
		{"80/tcp is published twice", func(s *api.ServiceSpec) {
			s.Task.Ports = []*api.Port{{Target: 1, Published: 80}, {Target: 2, Published: 80, Protocol: "tcp"}}
		}},
		{"must be pause or continue", func(s *api.ServiceSpec) { s.Rollback = &api.UpdatePolicy{FailureAction: 2} }},
		{"unknown update failure action 5", func(s *api.ServiceSpec) { s.Update = &api.UpdatePolicy{FailureAction: 5} }},
		{"is above 1", func(s *api.ServiceSpec) { s.Update = &api.UpdatePolicy{MaxFailurePpm: 1_000_001} }},
		{"node update --label-add", constrain("node.role == manager")},
		{"managers run no tasks", constrain("Node.Role!=WORKER")},
		{"expected ATTRIBUTE==VALUE", constrain("node.region=west")},
		{"expected ATTRIBUTE==VALUE", constrain("node.region!")},
		{"every worker runs Linux", constrain("node.platform.os==windows")},
		{"expected a value", constrain("node.region== ")},
		{`unknown attribute "engine.labels.os"`, constrain("engine.labels.os==linux")},
	} {
		service := &api.ServiceSpec{Name: "web", Task: &api.TaskSpec{Image: "nginx"}}
		test.change(service)
		if _, err := NormalizeService(service); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("got error %v, expected one with %q", err, test.expected)
		}
	}
}

func TestConstraintsMatchAsInSwarm(t *testing.T) {
	terms := ListWorkerTerms(&api.WorkerSpec{Name: "North-1", Region: "north", Labels: []*api.Label{{Key: "Disk", Value: "SSD"}}})
	for expression, expected := range map[string]bool{
		"node.labels.Disk==ssd": true, " NODE.LABELS.Disk\t== Ssd ": true, "node.labels.disk==ssd": false,
		"node.labels.gpu!=yes": true, "node.region!=north": false, "node.hostname==north-1": true,
		"node.role==worker": true, "node.role != manager": true, "node.platform.os == linux": true,
	} {
		placement, err := ParsePlacement(&api.Placement{Constraints: []string{expression}})
		if err != nil || placement.Admits(terms) != expected {
			t.Errorf("constraint %q: error %v, expected a match: %t", expression, err, expected)
		}
	}
}

func TestNormalizationSortsLabelsInACopy(t *testing.T) {
	service := &api.ServiceSpec{Name: "web", Task: &api.TaskSpec{Image: "nginx"}, Labels: []*api.Label{{Key: "b"}, {Key: "a"}}}
	normalized, err := NormalizeService(service)
	if err != nil || normalized.GetLabels()[0].GetKey() != "a" || service.GetLabels()[0].GetKey() != "b" {
		t.Fatalf("got %v and error %v from %v", normalized, err, service)
	}
}
