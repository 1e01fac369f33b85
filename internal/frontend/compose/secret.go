package compose

import (
	"cmp"
	"fmt"

	"github.com/compose-spec/compose-go/v2/types"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
)

// Secret is a secret that a stack declares.
type Secret struct {
	// Name is the name in the cluster.
	Name string
	// External is set for a secret that must exist already. It has no Value and no Labels.
	External bool
	// IsUndeclared marks an External secret that a service uses and the files do not name, such as registry credentials.
	// It keeps its owner.
	IsUndeclared bool
	Value        []byte
	Labels       []*api.Label
}

func loadSecret(stackName, key string, config types.SecretConfig, environment types.Mapping) (Secret, error) {
	secret := Secret{Name: getObjectName(stackName, key, config.Name, config.External), External: bool(config.External)}
	if secret.External {
		return secret, spec.ValidateName("secret", secret.Name)
	}
	var labelsErr, valueErr error
	secret.Labels, labelsErr = ConvertLabels(config.Labels)
	secret.Value, valueErr = readSecretValue(config, environment)
	return secret, cmp.Or(spec.ValidateName("secret", secret.Name), labelsErr, valueErr)
}

func readSecretValue(config types.SecretConfig, environment types.Mapping) ([]byte, error) {
	source, value := "environment variable "+config.Environment, []byte(environment[config.Environment])
	switch {
	case config.File != "":
		var err error
		if value, err = readFile(config.File, api.MaxSecretBytes); err != nil {
			return nil, err
		}
		source = "file " + config.File
	case config.Environment == "":
		return nil, fmt.Errorf("expected one of the keys file, environment and external")
	case len(value) == 0:
		return nil, fmt.Errorf("%s is unset or empty", source)
	}
	if len(value) == 0 {
		return nil, fmt.Errorf("%s is empty", source)
	}
	if len(value) > api.MaxSecretBytes {
		return nil, fmt.Errorf("%s is larger than the limit of %d bytes", source, api.MaxSecretBytes)
	}
	return value, nil
}

// ConvertLabels validates labels, and returns them sorted by key.
func ConvertLabels(labels map[string]string) ([]*api.Label, error) {
	var converted []*api.Label
	for key, value := range labels {
		converted = append(converted, &api.Label{Key: key, Value: value})
	}
	return spec.NormalizeLabels(converted)
}
