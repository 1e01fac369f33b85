package compose

import (
	"cmp"
	"fmt"
	"io"
	"os"

	"github.com/compose-spec/compose-go/v2/types"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/fleet/spec"
)

// Secret is a secret that a stack declares.
type Secret struct {
	// Name is the name in the cluster.
	Name string
	// External is set for a secret that must exist already. It has no Value and no Labels.
	External bool
	Value    []byte
	Labels   []*api.Label
}

func loadSecret(stackName, key string, config types.SecretConfig, environment types.Mapping) (Secret, error) {
	if config.External {
		name := cmp.Or(config.Name, key)
		return Secret{Name: name, External: true}, spec.ValidateName("secret", name)
	}
	secret := Secret{Name: cmp.Or(config.Name, stackName+"_"+key)}
	var labelsErr, valueErr error
	secret.Labels, labelsErr = convertLabels(config.Labels)
	secret.Value, valueErr = readSecretValue(config, environment)
	return secret, cmp.Or(spec.ValidateName("secret", secret.Name), labelsErr, valueErr)
}

func readSecretValue(config types.SecretConfig, environment types.Mapping) ([]byte, error) {
	source, value := "environment variable "+config.Environment, []byte(environment[config.Environment])
	switch {
	case config.File != "":
		file, err := os.Open(config.File)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		if value, err = io.ReadAll(io.LimitReader(file, api.MaxSecretBytes+1)); err != nil {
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

func convertLabels(labels types.Labels) ([]*api.Label, error) {
	var converted []*api.Label
	for key, value := range labels {
		converted = append(converted, &api.Label{Key: key, Value: value})
	}
	return spec.NormalizeLabels(converted)
}
