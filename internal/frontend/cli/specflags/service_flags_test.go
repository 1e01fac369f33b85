package specflags

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/compose"
)

func parseSpecText(t *testing.T, text string) *api.ServiceSpec {
	t.Helper()
	spec := &api.ServiceSpec{}
	require.NoError(t, prototext.Unmarshal([]byte(text), spec))
	return spec
}

func applyFlags(spec *api.ServiceSpec, forUpdate bool, commandLine string) error {
	arguments, _, err := compose.SplitCommand(commandLine)
	if err != nil {
		return err
	}
	flags := pflag.NewFlagSet("test", pflag.ContinueOnError)
	editor := NewEditor(flags, forUpdate)
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	return editor.Apply(spec)
}

func TestFlagsEditSpec(t *testing.T) {
	t.Setenv("INHERITED", "yes")
	environmentPath := filepath.Join(t.TempDir(), "env")
	require.NoError(t, os.WriteFile(environmentPath, []byte("\ufeffA=file\r\n\r\n# comment\r\n  B=x y\r\nINHERITED\r\n"), 0o600))
	for _, test := range []struct{ name, before, flags, expected string }{
		{name: "no flag sets nothing", expected: `task{}`},
		{name: "outages", flags: "--offline-restart Process --auto-rebalance=false", expected: `task{} offline_restart:OFFLINE_RESTART_PROCESS auto_rebalance:false`},
		{name: "the default of auto-rebalance sets nothing", flags: "--auto-rebalance", expected: `task{}`},
		{name: "working directory", flags: "-w /srv", expected: `task{working_directory:"/srv"}`},
		{
			name:     "units in any spelling",
			flags:    "--reserve-cpu 1.1 --reserve-memory 1.5gb --stop-grace-period 1M30S --update-max-failure-ratio .07 --update-delay 1us",
			expected: `task{cpu_millis:1100 memory_mib:1536 stop_grace_period_ms:90000} update{max_failure_ppm:70000 delay_ms:1}`,
		},
		{
			name:     "explicit zeros differ from defaults, except for the monitor period",
			flags:    "--replicas 0 --update-parallelism 0 --rollback-monitor 0s --restart-delay 0s",
			expected: `replicas:0 task{} update{parallelism:0} rollback{} restart{delay_ms:0}`,
		},
		{
			name:     "a flag overrides an environment file with CRLF and a byte order mark",
			flags:    "-e A=flag,comma --env-file " + environmentPath,
			expected: `task{env:["A=flag,comma", "B=x y", "INHERITED=yes"]}`,
		},
		{
			name:  "short and long syntax",
			flags: "-p 8080:80 -p 53/UDP -p published=443,target=8443,mode=host --secret a --secret source=b,target=c -l z=1 -l a --mode Global",
			expected: `global:true labels[{key:"a"}, {key:"z" value:"1"}] task{secrets[{name:"a"}, {name:"b" target:"c"}]
				ports[{target:80 ingress:8080}, {target:53 protocol:"udp"}, {target:8443 published:443}]}`,
		},
		{
			name:     "a new probe replaces the old one and keeps the timing",
			before:   `task{health_check{command:"true" retries:5}}`,
			flags:    "--health-http 80/a/b",
			expected: `task{health_check{http_port:80 http_path:"/a/b" retries:5}}`,
		},
		{
			name:     "removals precede additions",
			before:   `task{env:["A=1", "B=2"] secrets{name:"s"} ports{target:80 published:81}} placement{constraints:"a==b"}`,
			flags:    "--env-add A=3 --env-rm A --secret-add source=s,target=t --secret-rm s --publish-rm 80 --constraint-rm 'a == b'",
			expected: `task{env:["B=2", "A=3"] secrets{name:"s" target:"t"}} placement{}`,
		},
		{
			name:     "switches and arguments",
			before:   `task{force_update:1 health_check{tcp_port:1}}`,
			flags:    `--force --no-healthcheck --args "sh -c 'echo $HOME'"`,
			expected: `task{force_update:2 command:["sh", "-c", "echo $HOME"] health_check{disabled:true}}`,
		},
		{
			name: "arguments keep the entrypoint", before: `task{command:["sleep", "600"] entrypoint_length:1}`,
			flags: "--args 'Zone(east)'", expected: `task{command:["sleep", "Zone(east)"] entrypoint_length:1}`,
		},
		{
			name: "an entrypoint keeps the arguments", before: `task{command:["sleep", "600"] entrypoint_length:1}`,
			flags: "--entrypoint 'nice sleep'", expected: `task{command:["nice", "sleep", "600"] entrypoint_length:2}`,
		},
		{
			name: "empty values select the image's", before: `task{command:["sleep", "600"] entrypoint_length:1 health_check{command:"a"}}`,
			flags: "--entrypoint= --health-cmd=", expected: `task{command:"600" health_check{image_command:true}}`,
		},
		{
			name: "a task that no flag changes stays as it is", before: `task{env:"A={{.Task.Slot}}" stop_signal:"SIGTREM"}`,
			flags: "--replicas 2", expected: `replicas:2 task{env:"A={{.Task.Slot}}" stop_signal:"SIGTREM"}`,
		},
		{
			name: "container settings",
			flags: "-tu 1:2 --init --read-only --hostname {{.Task.ID}} --limit-cpu .5 --limit-memory 8M --limit-pids 9 --ulimit nofile=1:2 --group g " +
				"--cap-drop all --cap-add kill --sysctl a=1 --container-label b --host h=10.0.0.1 --dns 10.0.0.2 --network name=n,alias=m -p 80-81:90-91 " +
				"--mount src=v,scope=disposable,dst=/v,ro,volume-nocopy --secret src=s,target=/etc/s.pem,uid=3,mode=0400 --constraint node.platform.os==linux --mode replicated-job",
			expected: `job:true placement{} restart{condition:RESTART_CONDITION_ON_FAILURE} task{networks{name:"n" aliases:"m"}
				ports[{target:90 ingress:80}, {target:91 ingress:81}] secrets{name:"s" target:"s.pem" directory:"/etc" uid:3 mode:0400}
				container{tty:true user:"1:2" init:true read_only:true hostname:"{{.Task.ID}}" cpu_limit_millis:500 memory_limit_bytes:8388608 pids_limit:9
				ulimits{name:"nofile" soft:1 hard:2} groups:"g" cap_drop:"ALL" cap_add:"CAP_KILL" sysctls{key:"a" value:"1"} labels{key:"b"}
				extra_hosts:"h:10.0.0.1" dns_servers:"10.0.0.2" mounts{source:"v" target:"/v" read_only:true no_copy:true scope:MOUNT_SCOPE_DISPOSABLE}}}`,
		},
		{
			name:     "container settings are undone",
			before:   `task{networks{name:"n"} container{read_only:true cap_add:"kill" cap_drop:"CHOWN" extra_hosts:["h:::1", "h:10.0.0.1"] mounts{target:"/v"}}}`,
			flags:    "--read-only=false --cap-drop KILL --cap-add chown --host-rm h --mount-rm /v/ --network-rm n --network-rm n",
			expected: `task{}`,
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			spec := parseSpecText(t, test.before)
			require.NoError(t, applyFlags(spec, test.before != "", test.flags))
			if expected := parseSpecText(t, test.expected); !spec.EqualVT(expected) {
				t.Errorf("got %v, expected %v", spec, expected)
			}
		})
	}
}

func TestBadFlagValuesNameTheCause(t *testing.T) {
	for flags, expected := range map[string]string{
		"--reserve-cpu NaN":                         "thousandths of a CPU",
		"--reserve-cpu -1":                          "thousandths of a CPU",
		"--reserve-memory lots":                     "expected a size",
		"--update-delay 2000h":                      "milliseconds",
		"--update-max-failure-ratio 2":              "from 0 to 1",
		"--replicas 4294967296":                     "4294967295",
		"--publish-add 70000:80":                    "70000",
		"--publish-add 127.0.0.1:80:80":             "hostip is not supported",
		"--secret-add source=a,uid=root":            "numeric IDs",
		"--stop-signal SIGTREM":                     "SIGTREM",
		"--env-rm A":                                `--env-rm "A" matches nothing`,
		"--label-rm a":                              "matches nothing",
		"--publish-rm 80":                           "matches nothing",
		"--secret-rm a":                             "matches nothing",
		"--constraint-rm a==b":                      "matches nothing",
		"--mount-add dst=/a,src=v,volume-subpath=b": "not supported",
		"--mount-add dst=/a,src=v,scope=nearby":     "scope",
		"--isolation hyperv":                        "cannot be enforced",
		"--config-add name":                         "file=PATH",
		"--no-healthcheck --health-retries 1":       "conflicts",
		"--env-add NOT_IN_THE_ENVIRONMENT":          "has no value",
		"--placement-pref-add rack":                 "spread=ATTRIBUTE",
		`--args "a 'b"`:                             "quote is not closed",
	} {
		if err := applyFlags(&api.ServiceSpec{}, true, flags); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: got %v, expected an error with %q", flags, err, expected)
		}
	}
}
