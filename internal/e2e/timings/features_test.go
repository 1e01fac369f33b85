package timings

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
)

// feature is one timed use of a feature. run fails tb unless it succeeds.
type feature struct {
	name string
	run  func(tb testing.TB)
}

func (c *cluster) newCLIFeature(name, commandLine string) feature {
	return feature{name + "/cli", func(tb testing.TB) { c.runCLI(tb, strings.Fields(commandLine)...) }}
}

// newListFeatures times a list of at least itemCount items through every interface. path is empty if the gateway lacks it.
func (c *cluster) newListFeatures(name, commandLine, path string, kind api.QueryKind, itemCount int) []feature {
	requireItems := func(tb testing.TB, count int) {
		if count < itemCount {
			tb.Fatalf("the list has %d items, expected at least %d", count, itemCount)
		}
	}
	features := []feature{
		{name + "/client", func(tb testing.TB) {
			result, _, err := c.Client.Read(tb.Context(), &api.Query{Kind: kind})
			require.NoError(tb, err)
			requireItems(tb, len(result.Tasks)+len(result.Workers)+len(result.Services)+len(result.Secrets))
		}},
		{name + "/cli", func(tb testing.TB) { requireItems(tb, c.runCLI(tb, strings.Fields(commandLine)...)) }},
		{name + "/cli-json", func(tb testing.TB) { requireItems(tb, c.runCLI(tb, strings.Fields(commandLine+" --format json")...)) }},
	}
	if path != "" {
		features = append(features, c.newGetFeature(name, path))
	}
	return features
}

func (c *cluster) newGetFeature(name, path string) feature {
	return feature{name + "/gateway", func(tb testing.TB) { c.callGateway(tb, http.MethodGet, path, "") }}
}

func (c *cluster) listReadFeatures() (features []feature) {
	features = append(features, c.newListFeatures("list-tasks", "service ps", "/v1/tasks", api.QueryKind_QUERY_KIND_TASKS, c.services*serviceReplicas)...)
	features = append(features, c.newListFeatures("list-workers", "node ls", "/v1/workers", api.QueryKind_QUERY_KIND_WORKERS, c.workers)...)
	features = append(features, c.newListFeatures("list-services", "service ls", "/v1/services", api.QueryKind_QUERY_KIND_SERVICES, c.services)...)
	features = append(features, c.newListFeatures("list-secrets", "secret ls", "", api.QueryKind_QUERY_KIND_SECRETS, c.secrets)...)
	return append(features,
		c.newGetFeature("list-endpoints", "/v1/endpoints"),
		feature{"read-service/client", func(tb testing.TB) {
			_, err := c.Client.GetService(tb.Context(), "service-1")
			require.NoError(tb, err)
		}},
		c.newCLIFeature("read-service", "service inspect service-1"),
		c.newGetFeature("read-service", "/v1/services/service-1"),
		c.newCLIFeature("read-worker-tasks", "node ps worker-1"),
		c.newCLIFeature("status", "status"),
		c.newCLIFeature("events", "events"),
	)
}

func (c *cluster) listServiceFeatures() []feature {
	replicas := serviceReplicas
	addReplica := func() int {
		replicas++
		return replicas
	}
	environment := make([]string, 100)
	for index := range environment {
		environment[index] = fmt.Sprintf("KEY_%03d=%s", index, strings.Repeat("v", 1016))
	}
	drainedCount := 0
	return []feature{
		{"scale/client", func(tb testing.TB) {
			require.NoError(tb, c.Client.ScaleService(tb.Context(), "service-0", uint32(addReplica())).Err)
		}},
		{"scale/cli", func(tb testing.TB) { c.runCLI(tb, "service", "scale", fmt.Sprintf("service-0=%d", addReplica())) }},
		{"scale/gateway", func(tb testing.TB) {
			c.callGateway(tb, http.MethodPost, "/v1/services/service-0/scale", fmt.Sprintf(`{"replicas": %d}`, addReplica()))
		}},
		{"deploy-100KiB/client", func(tb testing.TB) {
			spec := newServiceSpec(c.newName("large"))
			spec.Task.Env = environment
			require.NoError(tb, c.Client.DeployService(tb.Context(), spec).Err)
		}},
		{"deploy-100KiB/cli", func(tb testing.TB) {
			c.runCLI(tb, "service", "create", "--name", c.newName("large"), "--replicas", fmt.Sprint(serviceReplicas),
				"--env-file", c.writeFile(tb, strings.Join(environment, "\n")), "image")
		}},
		{"deploy-100KiB/gateway", func(tb testing.TB) {
			c.callGateway(tb, http.MethodPut, "/v1/services/"+c.newName("large"),
				fmt.Sprintf(`{"replicas": %d, "task": {"image": "image", "env": ["%s"]}}`, serviceReplicas, strings.Join(environment, `", "`)))
		}},
		{"drain-1-percent/cli", func(tb testing.TB) {
			arguments := []string{"node", "drain"}
			for range max(c.workers/100, 1) {
				arguments = append(arguments, fmt.Sprintf("worker-%d", drainedCount))
				drainedCount++
			}
			c.runCLI(tb, arguments...)
		}},
	}
}

// listWatchFeatures times a scale command until a watch of one service, or of all tasks, has returned its effect.
func (c *cluster) listWatchFeatures() (features []feature) {
	replicas := uint32(serviceReplicas)
	addReplica := func(tb testing.TB) (previousHeight uint64) {
		replicas++
		outcome := c.Client.ScaleService(tb.Context(), "service-2", replicas)
		require.NoError(tb, outcome.Err)
		return outcome.Result.Height - 1
	}
	for _, watched := range []struct {
		name, path string
		query      *api.Query
	}{
		{"watch-service", "/v1/services/service-2", &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: "service-2", OmitTasks: true}},
		{"watch-tasks", "/v1/tasks", &api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS}},
	} {
		features = append(features, feature{watched.name + "/client", func(tb testing.TB) {
			_, _, err := c.Client.WaitForChange(tb.Context(), watched.query, addReplica(tb))
			require.NoError(tb, err)
		}}, feature{watched.name + "/gateway", func(tb testing.TB) {
			c.callGateway(tb, http.MethodGet, fmt.Sprintf("%s?changed_since=%d", watched.path, addReplica(tb)), "")
		}})
	}
	return features
}

func (c *cluster) listStackFeatures(tb testing.TB) []feature {
	writeStackFile := func(serviceCount int, extraKeys string) (path string) {
		content := "services:\n"
		for index := range serviceCount {
			content += fmt.Sprintf("  s%d: {image: image, environment: {A: b}, deploy: {replicas: 3}%s}\n", index, extraKeys)
		}
		return c.writeFile(tb, content)
	}
	plainPath, commandPath, smallPath := writeStackFile(c.stackServices, ""), writeStackFile(c.stackServices, ", command: [server]"), writeStackFile(2, "")
	c.runCLI(tb, "stack", "deploy", "-c", plainPath, "existing")
	return []feature{
		{"stack-deploy/cli", func(tb testing.TB) { c.runCLI(tb, "stack", "deploy", "-c", plainPath, c.newName("stack")) }},
		{"stack-deploy-commands/cli", func(tb testing.TB) { c.runCLI(tb, "stack", "deploy", "-c", commandPath, c.newName("stack")) }},
		{"stack-deploy-2-services/cli", func(tb testing.TB) { c.runCLI(tb, "stack", "deploy", "-c", smallPath, c.newName("stack")) }},
		{"stack-redeploy/cli", func(tb testing.TB) { c.runCLI(tb, "stack", "deploy", "-c", plainPath, "existing") }},
		c.newCLIFeature("stack-tasks", "stack ps existing"),
		{"stack-deploy-and-remove/cli", func(tb testing.TB) {
			name := c.newName("stack")
			c.runCLI(tb, "stack", "deploy", "-c", plainPath, name)
			c.runCLI(tb, "stack", "rm", name)
		}},
	}
}

func (c *cluster) listAdministrationFeatures() []feature {
	largestSecret := strings.Repeat("s", api.MaxSecretBytes)
	return []feature{
		{"secret-1KiB/client", func(tb testing.TB) {
			require.NoError(tb, c.Client.PutSecret(tb.Context(), c.newName("new"), make([]byte, 1024), api.WriteMode_WRITE_MODE_CREATE, nil).Err)
		}},
		{"secret-500KiB/cli", func(tb testing.TB) {
			c.runCLI(tb, "secret", "create", c.newName("new"), c.writeFile(tb, largestSecret))
		}},
		{"secret-update/cli", func(tb testing.TB) { c.runCLI(tb, "secret", "update", "secret-0", c.writeFile(tb, c.newName("value"))) }},
		{"join/client", func(tb testing.TB) {
			token, outcome := c.Client.CreateJoinToken(tb.Context(), client.JoinTokenOptions{Name: c.newName("token"), Lifetime: time.Hour, Uses: 1})
			require.NoError(tb, outcome.Err)
			spec, key := newWorkerSpec(c.newName("joined"), 0), certificate.GenerateKey()
			spec.Key = new(key.Public())[:]
			_, outcome = client.JoinWorkerWithKey(tb.Context(), token, spec, key)
			require.NoError(tb, outcome.Err)
		}},
		{"backup/cli", func(tb testing.TB) { c.runCLI(tb, "backup", "create", filepath.Join(c.directory, c.newName("backup"))) }},
		// The stub workers do not reconnect after the reconfiguration, so this is the last feature.
		{"replace-manager/cli", func(tb testing.TB) {
			identityPath := c.writeFile(tb, string(bootstrap.EncodeIdentity(c.AddLearner().Identity)))
			retired := c.Managers[len(c.Managers)-2]
			c.runCLI(tb, "manager", "replace", retired.Identity.Name, identityPath, "--recovery-key", c.RecoveryKeyPath)
			retired.Stop()
		}},
	}
}

func (c *cluster) listFeatures(tb testing.TB) []feature {
	return slices.Concat(c.listReadFeatures(), c.listServiceFeatures(), c.listWatchFeatures(), c.listStackFeatures(tb), c.listAdministrationFeatures())
}

// BenchmarkFeatures changes the cluster, so it needs a fixed, small count of iterations such as -benchtime 3x.
func BenchmarkFeatures(b *testing.B) {
	for _, multiple := range []int{1, 10} {
		b.Run(fmt.Sprintf("%dx", multiple), func(b *testing.B) {
			c := startCluster(b, size{workers: 2000 * multiple, services: 2000 * multiple, secrets: 200 * multiple, stackServices: 20 * multiple})
			for _, timed := range c.listFeatures(b) {
				b.Run(timed.name, func(b *testing.B) {
					for b.Loop() {
						timed.run(b)
					}
					b.ReportMetric(0, "ns/op")
					b.ReportMetric(b.Elapsed().Seconds()*1000/float64(b.N), "ms/op")
				})
			}
		})
	}
}

func TestEveryTimedFeatureSucceeds(t *testing.T) {
	c := startCluster(t, size{workers: 8, services: 4, secrets: 2, stackServices: 3})
	for _, timed := range c.listFeatures(t) {
		t.Run(timed.name, func(t *testing.T) { timed.run(t) })
	}
}
