package compose

import (
	"cmp"
	"fmt"
	"slices"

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
	Value    []byte
	Labels   []*api.Label
	// PullsCurrentImage is set for registry credentials that are also to serve the image that their service has until the deploy.
	PullsCurrentImage bool
}

// AddUsedSecret adds a secret that a service uses, such as its registry credentials, unless the files declare it. It must
// exist, like an external one, but keeps its owner.
func (s *Stack) AddUsedSecret(name string) {
	if !slices.ContainsFunc(s.Secrets, func(declared Secret) bool { return declared.Name == name }) {
		s.Secrets, s.undeclaredSecrets = append(s.Secrets, Secret{Name: name, External: true}), append(slices.Clip(s.undeclaredSecrets), name)
	}
}

func loadSecret(stackName, key string, config types.SecretConfig) (Secret, error) {
	secret := Secret{Name: getObjectName(stackName, key, config.Name, config.External), External: bool(config.External)}
	if secret.External {
		return secret, spec.ValidateName("secret", secret.Name)
	}
	var labelsErr, valueErr error
	secret.Labels, labelsErr = ConvertLabels(config.Labels)
	secret.Value, valueErr = readSecretValue(config)
	return secret, cmp.Or(spec.ValidateName("secret", secret.Name), labelsErr, valueErr)
}

func readSecretValue(config types.SecretConfig) ([]byte, error) {
	// The library has read the variable in the environment of the file that declares the secret.
	source, value := "environment variable "+config.Environment, []byte(config.Content)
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
