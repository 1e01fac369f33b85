package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/mattn/go-shellwords"

	"github.com/quorate/quorate/api"
)

var (
	environmentValue     = valueType[string]{"list", parseEnvironmentEntry}
	environmentFileValue = valueType[[]string]{"file", loadEnvironmentFile}
	wordsValue           = valueType[[]string]{"command", parseWords}
	secretValue          = valueType[*api.SecretReference]{"secret", parseSecretReference}
	portValue            = valueType[uint32]{"port", parsePort}
	publishValue         = valueType[*api.Port]{"port", parsePublishedPort}
	spreadValue          = valueType[string]{"pref", parseSpread}
	httpProbeValue       = valueType[*api.HealthCheck]{"port[/path]", parseHTTPProbe}
	modeValue            = newChoiceValue(map[string]bool{"replicated": false, "global": true})
	orderValue           = newChoiceValue(map[string]bool{"stop-first": false, "start-first": true})
	failureActionValue   = newChoiceValue(map[string]api.FailureAction{
		"pause":    api.FailureAction_FAILURE_ACTION_PAUSE,
		"continue": api.FailureAction_FAILURE_ACTION_CONTINUE,
		"rollback": api.FailureAction_FAILURE_ACTION_ROLLBACK,
	})
	restartConditionValue = newChoiceValue(map[string]api.RestartCondition{
		"any":        api.RestartCondition_RESTART_CONDITION_ANY,
		"on-failure": api.RestartCondition_RESTART_CONDITION_ON_FAILURE,
		"none":       api.RestartCondition_RESTART_CONDITION_NONE,
	})
)

// parseEnvironmentEntry accepts KEY=VALUE, or KEY for the value in this process's environment.
func parseEnvironmentEntry(text string) (string, error) {
	key, _, hasValue := strings.Cut(text, "=")
	if key == "" || strings.ContainsAny(key, " \t") {
		return "", fmt.Errorf("variable name %q is empty or holds white space", key)
	}
	if hasValue {
		return text, nil
	}
	value, found := os.LookupEnv(key)
	if !found {
		return "", fmt.Errorf("variable %q has no value and is not in the environment", key)
	}
	return key + "=" + value, nil
}

func getEnvironmentKey(entry string) string {
	key, _, _ := strings.Cut(entry, "=")
	return key
}

// loadEnvironmentFile reads Docker's format: one entry a line, # comments, and no quoting.
func loadEnvironmentFile(path string) ([]string, error) {
	content, err := readFile(path, api.MaxCommandBytes)
	if err != nil {
		return nil, err
	}
	var entries []string
	for index, line := range strings.Split(strings.TrimPrefix(string(content), "\ufeff"), "\n") {
		line = strings.TrimLeft(strings.TrimSuffix(line, "\r"), " \t")
		if line == "" || strings.HasPrefix(line, "#") {
			continue
		}
		entry, err := parseEnvironmentEntry(line)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", index+1, err)
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func parseWords(text string) ([]string, error) {
	parser := shellwords.NewParser()
	words, err := parser.Parse(text)
	if err == nil && parser.Position >= 0 {
		err = errors.New("shell operators need a shell: use sh -c '...'")
	}
	return words, err
}

// parseOptions splits KEY=VALUE,KEY=VALUE and passes each value to the handler of its key.
func parseOptions(text string, handlers map[string]func(string) error) error {
	for option := range strings.SplitSeq(text, ",") {
		key, value, _ := strings.Cut(option, "=")
		handle, found := handlers[strings.ToLower(strings.TrimSpace(key))]
		if !found {
			return fmt.Errorf("option %q is not supported", key)
		}
		if err := handle(value); err != nil {
			return err
		}
	}
	return nil
}

func parseSecretReference(text string) (*api.SecretReference, error) {
	if !strings.Contains(text, "=") {
		return &api.SecretReference{Name: text}, nil
	}
	reference := &api.SecretReference{}
	setName := func(value string) error { reference.Name = value; return nil }
	err := parseOptions(text, map[string]func(string) error{
		"source": setName,
		"src":    setName,
		"target": func(value string) error { reference.Target = value; return nil },
	})
	if err == nil && reference.Name == "" {
		err = errors.New("expected NAME or source=NAME[,target=FILE]")
	}
	return reference, err
}

func getSecretTarget(reference *api.SecretReference) string {
	return cmp.Or(reference.Target, reference.Name)
}

// parsePublishedPort accepts [PUBLISHED:]TARGET[/PROTOCOL] and published=P,target=T[,protocol=udp][,mode=host].
func parsePublishedPort(text string) (*api.Port, error) {
	if !strings.Contains(text, "=") {
		ports, protocol, _ := strings.Cut(text, "/")
		text = "protocol=" + cmp.Or(protocol, "tcp") + ",target=" + ports
		if published, target, found := strings.Cut(ports, ":"); found {
			text = "protocol=" + cmp.Or(protocol, "tcp") + ",published=" + published + ",target=" + target
		}
	}
	port := &api.Port{}
	err := parseOptions(text, map[string]func(string) error{
		"target":    func(value string) (err error) { port.Target, err = parsePort(value); return err },
		"published": func(value string) (err error) { port.Published, err = parsePort(value); return err },
		"protocol": func(value string) error {
			if port.Protocol = strings.ToLower(value); port.Protocol != "tcp" && port.Protocol != "udp" {
				return fmt.Errorf("protocol %q is not tcp or udp", value)
			}
			return nil
		},
		"mode": func(value string) error {
			if !strings.EqualFold(value, "host") {
				return fmt.Errorf("mode %q is not supported: there is no routing mesh, so every port has mode host", value)
			}
			return nil
		},
	})
	if err == nil && port.Target == 0 {
		err = errors.New("expected a target port")
	}
	return port, err
}

func formatPort(port *api.Port) string {
	text := fmt.Sprintf("%d/%s", port.Target, cmp.Or(port.Protocol, "tcp"))
	if port.Published != 0 {
		return fmt.Sprintf("%d->%s", port.Published, text)
	}
	return text
}

func getPortTarget(port *api.Port) string {
	return formatPort(&api.Port{Target: port.Target, Protocol: port.Protocol})
}

func parseSpread(text string) (string, error) {
	strategy, attribute, _ := strings.Cut(text, "=")
	if !strings.EqualFold(strategy, "spread") || attribute == "" {
		return "", errors.New("expected spread=ATTRIBUTE, such as spread=node.labels.rack")
	}
	return attribute, nil
}

func parseHTTPProbe(text string) (*api.HealthCheck, error) {
	portText, path, _ := strings.Cut(text, "/")
	port, err := parsePort(portText)
	return &api.HealthCheck{HttpPort: port, HttpPath: "/" + path}, err
}

func removeWhiteSpace(text string) string { return strings.Join(strings.Fields(text), "") }
