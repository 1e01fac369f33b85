package taskspec

import (
	"testing"

	"github.com/quorate/quorate/api"
)

func TestParseSignal(t *testing.T) {
	for name, expected := range map[string]int{"": 15, "SIGTERM": 15, "quit": 3, "SigWinch": 28, "SIGSYS": 31, "9": 9, "SIGRTMIN+3": 37, "RTMAX-1": 63} {
		if actual, err := ParseSignal(name); err != nil || actual != expected {
			t.Errorf("ParseSignal(%q) = %d, %v, expected %d", name, actual, err, expected)
		}
	}
	for _, name := range []string{"SIGTREM", "SIG", "0", "65", "-9", "SIGRTMIN+31", "ſIGTERM"} {
		if _, err := ParseSignal(name); err == nil {
			t.Errorf("ParseSignal(%q) succeeded", name)
		}
	}
}

func TestExpandPlaceholders(t *testing.T) {
	for text, expected := range map[string]string{
		"A=member-{{.Task.Slot}}":                 "A=member-2",
		"A={{ .Task.Name }} {{- .Node.Hostname}}": "A=web.2.7east1",
		`A={{"{{"}}.Service.Name}}`:               "A={{.Service.Name}}",
		`A={"a":{"b":1}}`:                         `A={"a":{"b":1}}`,
		"A={{user}} {{.Task.Slot}}":               "A={{user}} {{.Task.Slot}}",
		"A={{range 1000000000000}}x{{end}}":       "A={{range 1000000000000}}x{{end}}",
		"A={{":                                    "A={{",
	} {
		spec := &api.TaskSpec{Env: []string{text}}
		actual := ExpandPlaceholders(spec, Identity{Service: "web", Worker: "east1", TaskID: 7, Slot: 2}).Env[0]
		if actual != expected || spec.Env[0] != text {
			t.Errorf("%q expands to %q and leaves %q, expected %q", text, actual, spec.Env[0], expected)
		}
	}
}
