package compose

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/prerequisite"
)

var differentialCaseCount = flag.Int("docker-cases", 100, "number of generated stacks to compare with `docker stack config`")

var differentialEnvironment = []string{"SET=one two", "EMPTY=", "PASSED=from caller"}

// stackGenerator draws stack files. It avoids the deliberate differences that docs/stacks.md lists, and that
// TestDeliberateDifferencesFromDocker covers.
type stackGenerator struct{ *rand.Rand }

func (g stackGenerator) drawValue(values ...any) any { return values[g.IntN(len(values))] }

// drawList takes at most one value of each group, in random order.
func (g stackGenerator) drawList(groups ...[]any) []any {
	list := []any{}
	for _, index := range g.Perm(len(groups)) {
		if g.IntN(2) == 0 {
			list = append(list, g.drawValue(groups[index]...))
		}
	}
	return list
}

func (g stackGenerator) drawKeys(all mapping) mapping {
	for _, key := range slices.Sorted(maps.Keys(all)) {
		if g.IntN(2) == 0 {
			delete(all, key)
		}
	}
	return all
}

func (g stackGenerator) drawText() string {
	var text strings.Builder
	for range 1 + g.IntN(6) {
		text.WriteString(g.drawValue("a", "b=c", " ", "  ", "\t", `"x y"`, `'x "y'`, `"\""`, `\ `, `\\`, `\n`, `""`, "(p)", "`q`", "&&", ";", "|", ">",
			"#", " #c", "*", "~", "é", ",", ":", "%", "$$", "$$(d)", "$${SET}", "$SET.", "${SET}", "${UNSET}.", "${UNSET:-d e}", "${EMPTY:-d}", "${EMPTY-d}.").(string))
	}
	return text.String()
}

func (g stackGenerator) drawCommand() any {
	return g.drawValue("run "+g.drawText(), "run\n"+g.drawText()+"\n", []any{"run", g.drawText()}, []any{}, "")
}

func (g stackGenerator) drawPairs() any {
	pairs := g.drawKeys(mapping{
		"A": g.drawText(), "B": g.drawValue(1, 1.5, "yes", "007", 1e21), "Log:Level": g.drawText(), "x-a.b": "c", "PASSED": g.drawValue(nil, "v"),
	})
	if holder := (mapping{"": pairs}); g.IntN(2) == 0 {
		storeAsList(holder, "")
		return holder[""]
	}
	return pairs
}

func (g stackGenerator) drawEnvironmentFile() string {
	var content strings.Builder
	content.WriteString(g.drawValue("", "\ufeff").(string))
	for range g.IntN(6) {
		fmt.Fprint(&content, g.drawValue("A="+g.drawText(), "  C="+g.drawText(), "Log:Level="+g.drawText(), `D="`, "# note", "", "PASSED", "UNSET"), g.drawValue("\n", "\r\n"))
	}
	return content.String()
}

func (g stackGenerator) drawPolicy() mapping {
	return g.drawKeys(mapping{
		"parallelism": g.IntN(3), "delay": g.drawValue("1m30s", "1.5s"), "monitor": g.drawValue("7s", "250ms"), "max_failure_ratio": g.drawValue(0.1, 1),
		"failure_action": g.drawValue("pause", "continue", "rollback", "${UNSET}"), "order": g.drawValue("start-first", "stop-first"),
	})
}

func (g stackGenerator) drawFileReferences() []any {
	return g.drawList(
		[]any{"first", mapping{"source": "first", "target": "renamed", "uid": "5", "mode": 0o400}},
		[]any{"second", mapping{"source": "second", "target": "sub/second", "gid": "6"}})
}

func (g stackGenerator) drawService() mapping {
	return g.drawKeys(mapping{
		"image": g.drawValue("a:${UNSET:-1}", "b", "${UNSET}"), "command": g.drawCommand(), "entrypoint": g.drawCommand(),
		"environment": g.drawPairs(), "env_file": g.drawValue("0.env", g.drawList([]any{"0.env"}, []any{"./1.env"})), "labels": g.drawPairs(),
		"working_dir": g.drawValue("/a", ""), "user": g.drawValue("1:2", "${UNSET}"), "hostname": g.drawValue("h", "{{.Node.Hostname}}"),
		"stop_signal": g.drawValue("SIGQUIT", "usr1"), "stop_grace_period": g.drawValue("1s", "2m"), "read_only": true, "init": true, "tty": true,
		"cap_add": g.drawList([]any{"NET_ADMIN"}, []any{"kill"}), "cap_drop": g.drawList([]any{"ALL"}, []any{"KILL"}),
		"dns": g.drawValue("10.0.0.1", []any{"10.0.0.2"}), "extra_hosts": g.drawValue([]any{"a:10.0.0.1"}, mapping{"b": "::1"}, []any{"c=10.0.0.3"}),
		"sysctls": g.drawValue(mapping{"net.a": 1}, []any{"net.a=2", "net.b=3"}), "tmpfs": g.drawValue("/tmp", []any{"/run"}),
		"ulimits": g.drawKeys(mapping{"nofile": g.drawValue(9, mapping{"soft": 1, "hard": 2}), "nproc": 7}),
		"restart": g.drawValue("always", "on-failure:2"), "secrets": g.drawFileReferences(), "configs": g.drawFileReferences(),
		"ports": g.drawList([]any{"80:8080", "80:81", mapping{"target": 82, "published": 80, "mode": "host"}},
			[]any{"53:53/udp", "53:54/udp"}, []any{"90-91:70-71", "90-92:70"}, []any{3000, "3000"}),
		"volumes": g.drawList([]any{"data:/a", "data:/a:ro,nocopy", "/a", "./here:/a:rshared"},
			[]any{"/etc:/b:ro", mapping{"type": "tmpfs", "target": "/b", "tmpfs": mapping{"size": 4096}}}),
		"networks": g.drawValue(g.drawList([]any{"front"}, []any{"default"}),
			mapping{"front": g.drawValue(mapping{"aliases": []any{"p"}}, mapping{"aliases": []any{"q"}}, nil)}),
		"healthcheck": g.drawKeys(mapping{"interval": g.drawValue("1s", "1h"), "retries": g.IntN(3), "start_period": "3s"}),
		"deploy": g.drawKeys(mapping{
			"replicas": g.drawValue(0, 2, "${UNSET:-3}"), "labels": g.drawPairs(), "update_config": g.drawPolicy(), "rollback_config": g.drawPolicy(),
			"restart_policy": g.drawKeys(mapping{"condition": g.drawValue("any", "none"), "max_attempts": g.IntN(3), "window": g.drawValue("1s", "2s")}),
			"placement": g.drawKeys(mapping{
				"constraints": g.drawList([]any{"node.labels.a == b"}, []any{"node.hostname!=c"}), "max_replicas_per_node": 1 + g.IntN(2),
			}),
			"resources": g.drawKeys(mapping{
				"limits":       g.drawKeys(mapping{"cpus": g.drawValue("0.1", "2"), "memory": g.drawValue("50M", "1.5gb", "64MiB"), "pids": 9}),
				"reservations": g.drawKeys(mapping{"cpus": g.drawValue("0.001", "1.1"), "memory": g.drawValue("20m", "1G")}),
			}),
		}),
	})
}

func (g stackGenerator) drawFile(isBase bool) mapping {
	service, source := g.drawService(), mapping{"file": "value"}
	file := mapping{
		"secrets":  mapping{"first": source, "second": g.drawValue(source, mapping{"external": true}, mapping{"external": mapping{"name": "other"}})},
		"configs":  mapping{"first": source, "second": g.drawValue(source, mapping{"file": "./value", "name": "other"})},
		"volumes":  mapping{"data": g.drawValue(mapping{"name": "other"}, mapping{"external": true}, mapping{"driver_opts": mapping{"o": 1}}, nil)},
		"networks": mapping{"front": g.drawValue(mapping{"internal": true}, mapping{"external": true, "name": "other"}, nil)},
	}
	if isBase {
		service["image"] = "base"
		if check := getMapping(service, "healthcheck"); check != nil {
			check["test"] = g.drawValue("probe "+g.drawText(), []any{"CMD", "probe", g.drawText()}, []any{"NONE"})
		}
	} else {
		g.drawKeys(file)
	}
	file["services"] = mapping{"web": service}
	return file
}

// sortLists removes the differences in order and repetition that have no meaning.
func sortLists(service *api.ServiceSpec) *api.ServiceSpec {
	if placement := service.Placement; placement != nil {
		placement.Constraints = slices.Compact(slices.Sorted(slices.Values(placement.Constraints)))
	}
	task := service.Task
	task.Ports, task.Secrets = sortItems(task.Ports), sortItems(task.Secrets)
	if container := task.Container; container != nil {
		container.Mounts, container.Configs = sortItems(container.Mounts), sortItems(container.Configs)
	}
	return service
}

func sortItems[T fmt.Stringer](items []T) []T {
	return slices.SortedFunc(slices.Values(items), func(left, right T) int { return strings.Compare(left.String(), right.String()) })
}

// Docker prints the merged stack with every command as a list and every value resolved. That document leaves nothing to
// interpret, so loading it must give the same stack as loading its sources.
func TestGeneratedStacksMatchDockerStackConfig(t *testing.T) {
	if exec.Command("docker", "stack", "config", "--skip-interpolation", "--help").Run() != nil {
		prerequisite.SkipMissing(t, "`docker stack config` is not installed")
	}
	for seed := range uint64(*differentialCaseCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			generator, directory := stackGenerator{rand.New(rand.NewPCG(seed, 0))}, t.TempDir()
			writeFile := func(name, content string) File {
				t.Logf("%s:\n%s", name, content)
				file := File{Path: filepath.Join(directory, name), Content: []byte(content)}
				require.NoError(t, os.WriteFile(file.Path, file.Content, 0o600))
				return file
			}
			writeFile("value", "content")
			writeFile(".env", "UNSET=leaked\n")
			writeFile("0.env", generator.drawEnvironmentFile())
			writeFile("1.env", generator.drawEnvironmentFile())
			var files []File
			docker := exec.Command("docker", "stack", "config")
			for index := range 1 + generator.IntN(3) {
				content, err := yaml.Marshal(generator.drawFile(index == 0))
				require.NoError(t, err)
				files = append(files, writeFile(fmt.Sprintf("%d.yml", index), string(content)))
				docker.Args = append(docker.Args, "-c", files[index].Path)
			}
			// The command needs no engine, so it is given a socket that does not exist.
			docker.Env, docker.Stderr = append([]string{"DOCKER_HOST=unix://" + directory + "/none"}, differentialEnvironment...), t.Output()
			output, err := docker.Output()
			require.NoError(t, err)
			expected, err := Load(t.Context(), "shop", []File{writeFile("merged.yml", escapeDockerOutput(t, output))}, nil)
			require.NoError(t, err)
			actual, err := Load(t.Context(), "shop", files, differentialEnvironment)
			require.NoError(t, err)
			for _, change := range compareSpecs(sortLists(expected.Services[0]), sortLists(actual.Services[0])) {
				t.Errorf("%s is %s, and %s in Docker", change.Path, change.New, change.Old)
			}
			if fmt.Sprint(actual.Secrets) != fmt.Sprint(expected.Secrets) {
				t.Errorf("secrets are %v, and %v in Docker", actual.Secrets, expected.Secrets)
			}
		})
	}
}

// escapeDockerOutput keeps the output of `docker stack config` from being resolved a second time. It also removes the
// repeated list entries that Docker's merge produces and the schema forbids.
func escapeDockerOutput(t *testing.T, output []byte) string {
	var document mapping
	require.NoError(t, yaml.Unmarshal(output, &document))
	service := getMapping(getMapping(document, "services"), "web")
	delete(service, "env_file")
	for _, key := range []string{"cap_add", "cap_drop", "dns", "extra_hosts", "tmpfs"} {
		if list, isList := service[key].([]any); isList {
			counts := map[any]int{}
			service[key] = slices.DeleteFunc(list, func(entry any) bool { counts[entry]++; return counts[entry] > 1 })
		}
	}
	encoded, err := yaml.Marshal(document)
	require.NoError(t, err)
	return strings.ReplaceAll(string(encoded), "$", "$$")
}
