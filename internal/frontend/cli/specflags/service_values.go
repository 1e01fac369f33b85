package specflags

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/flagvalue"
	"github.com/quorate/quorate/internal/spec/taskspec"
)

var (
	environmentValue   = flagvalue.Type[string]{Name: "list", Parse: parseEnvironmentEntry}
	signalValue        = flagvalue.Type[string]{Name: "signal", Parse: checkSignal}
	portValue          = flagvalue.Type[uint32]{Name: "port", Parse: flagvalue.ParsePort}
	spreadValue        = flagvalue.Type[string]{Name: "pref", Parse: parseSpread}
	httpProbeValue     = flagvalue.Type[*api.HealthCheck]{Name: "port[/path]", Parse: parseHTTPProbe}
	orderValue         = flagvalue.NewChoice(map[string]bool{"stop-first": false, "start-first": true})
	failureActionValue = flagvalue.NewChoice(map[string]api.FailureAction{
		"pause":    api.FailureAction_FAILURE_ACTION_PAUSE,
		"continue": api.FailureAction_FAILURE_ACTION_CONTINUE,
		"rollback": api.FailureAction_FAILURE_ACTION_ROLLBACK,
	})
	restartConditionValue = flagvalue.NewChoice(map[string]api.RestartCondition{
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

func checkSignal(name string) (string, error) {
	_, err := taskspec.ParseSignal(name)
	return name, err
}

// FormatPort marks an ingress port with *:, as Docker does.
func FormatPort(port *api.Port) string {
	if port.Ingress != 0 {
		return "*:" + getPortMapping(port)
	}
	return getPortMapping(port)
}

// getPortMapping describes port without its mode.
func getPortMapping(port *api.Port) string {
	if number := cmp.Or(port.Published, port.Ingress); number != 0 {
		return fmt.Sprintf("%d->%s", number, getPortTarget(port))
	}
	return getPortTarget(port)
}

func getPortTarget(port *api.Port) string {
	return fmt.Sprintf("%d/%s", port.Target, cmp.Or(port.Protocol, "tcp"))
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
	port, err := flagvalue.ParsePort(portText)
	return &api.HealthCheck{HttpPort: port, HttpPath: "/" + path}, err
}

func removeWhiteSpace(text string) string { return strings.Join(strings.Fields(text), "") }
