package spec

import (
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/stable"
)

// HideVariableValues takes the error of NormalizeService for service, which may quote an invalid environment variable.
// If service has such a variable, it returns an error without the value, which an event can store. Otherwise it returns err.
func HideVariableValues(service *api.ServiceSpec, err error) error {
	for index, variable := range service.GetTask().GetEnv() {
		key, _, hasValue := strings.Cut(variable, "=")
		if key == "" || !hasValue {
			return stable.Errorf("service %s: environment variable number %d is not of the form KEY=VALUE", Quote(service.GetName()), index+1)
		}
		if checkText("environment variable", variable, len(variable)) != nil {
			return stable.Errorf("service %s: environment variable %s is not UTF-8 text without NUL bytes", Quote(service.GetName()), Quote(key))
		}
	}
	return err
}
