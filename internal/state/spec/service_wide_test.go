package spec

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/quorate/quorate/api"
)

func TestEachFieldDeclaresWhenItTakesEffect(t *testing.T) {
	// Each field has a value, and states whether that is a change of a service-wide setting.
	declarations := map[string]struct {
		value         string
		isServiceWide bool
	}{
		// No update changes these.
		"name": {`"web"`, false}, "global": {"true", false},
		// These belong to the revision.
		"task": {`{image: "web"}`, false}, "placement": {`{max_replicas_per_worker: 1}`, false},
		// These manage the service.
		"stack": {`"shop"`, false}, "replicas": {"2", false}, "update": {`{delay_ms: 1}`, false}, "rollback": {`{delay_ms: 1}`, false},
		"max_disruptions": {"2", false}, "auto_rebalance": {"false", false}, "job_drain_timeout_ms": {"1", false},

		"priority": {"PRIORITY_LOW", true}, "job": {"true", true}, "schedule": {`{expression: "@daily"}`, true},
		"restart": {`{max_attempts: 1}`, true}, "offline_restart": {"1", true},
		"labels": {`{key: "prometheus.port" value: "80"}`, true},
	}
	fields := new(api.ServiceSpec).ProtoReflect().Descriptor().Fields()
	require.Len(t, declarations, fields.Len())
	for name, declaration := range declarations {
		var changed api.ServiceSpec
		require.NoError(t, prototext.Unmarshal([]byte(name+": "+declaration.value), &changed))
		require.Equal(t, declaration.isServiceWide, FindServiceWideChange(&api.ServiceSpec{}, &changed) != "", name)
	}
	require.Empty(t, FindServiceWideChange(&api.ServiceSpec{}, &api.ServiceSpec{Restart: &api.RestartPolicy{}, Labels: []*api.Label{{Key: "version"}}}))
}
