package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/quorate/quorate/api"
)

func parseSpecText(t *testing.T, text string) *api.ServiceSpec {
	t.Helper()
	spec := &api.ServiceSpec{}
	if err := prototext.Unmarshal([]byte(text), spec); err != nil {
		t.Fatal(err)
	}
	return spec
}

func applyFlags(spec *api.ServiceSpec, forUpdate bool, commandLine string) error {
	arguments, err := parseWords(commandLine)
	if err != nil {
		return err
	}
	flags := pflag.NewFlagSet("test", pflag.ContinueOnError)
	editor := newSpecEditor(flags, forUpdate)
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	editor.apply(spec)
	return nil
}

func TestFlagsEditSpec(t *testing.T) {
	t.Setenv("INHERITED", "yes")
	environmentPath := filepath.Join(t.TempDir(), "env")
	if err := os.WriteFile(environmentPath, []byte("\ufeffA=file\r\n\r\n# comment\r\n  B=x y\r\nINHERITED\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct{ name, before, flags, expected string }{
		{name: "no flag sets nothing", expected: `task{}`},
		{
			name:     "units in any spelling",
			flags:    "--reserve-cpu 1.1 --reserve-memory 1.5gb --stop-grace-period 1M30S --update-max-failure-ratio .07 --update-delay 1us",
			expected: `task{cpu_millis:1100 memory_mib:1536 stop_grace_period_ms:90000} update{max_failure_ppm:70000 delay_ms:1}`,
		},
		{
			name:     "explicit zeros differ from defaults",
			flags:    "--replicas 0 --update-parallelism 0 --rollback-monitor 0s --restart-delay 0s",
			expected: `replicas:0 task{} update{parallelism:0} rollback{monitor_ms:0} restart{delay_ms:0}`,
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
				ports[{target:80 published:8080 protocol:"tcp"}, {target:53 protocol:"udp"}, {target:8443 published:443}]}`,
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
			expected: `task{force_update:2 command:["sh", "-c", "echo $HOME"]}`,
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			spec := parseSpecText(t, test.before)
			if err := applyFlags(spec, test.before != "", test.flags); err != nil {
				t.Fatal(err)
			}
			if expected := parseSpecText(t, test.expected); !spec.EqualVT(expected) {
				t.Errorf("got %v, expected %v", spec, expected)
			}
		})
	}
}

func TestBadFlagValuesNameTheCause(t *testing.T) {
	for flags, expected := range map[string]string{
		"--reserve-cpu NaN":                    "thousandths of a CPU",
		"--reserve-cpu -1":                     "thousandths of a CPU",
		"--reserve-memory lots":                "expected a size",
		"--update-delay 2000h":                 "milliseconds",
		"--update-max-failure-ratio 2":         "from 0 to 1",
		"--replicas 4294967296":                "4294967295",
		"--publish-add 70000:80":               `port "70000"`,
		"--publish-add target=80,mode=ingress": "routing mesh",
		"--secret-add source=a,uid=1":          `option "uid"`,
		"--env-add NOT_IN_THE_ENVIRONMENT":     "has no value",
		"--placement-pref-add rack":            "spread=ATTRIBUTE",
		"--args 'a; b'":                        "need a shell",
	} {
		if err := applyFlags(&api.ServiceSpec{}, true, flags); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: got %v, expected an error with %q", flags, err, expected)
		}
	}
}
