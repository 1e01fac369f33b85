package spec

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/quorate/quorate/api"
)

// CheckVolumeDefinition checks the definition of a local volume that a worker has reported.
func CheckVolumeDefinition(definition *api.VolumeDefinition) error {
	if definition.GetIsShared() {
		return errors.New("the volume is shared")
	}
	return CheckDefinitionContent(definition)
}

// CheckDefinitionContent checks the definition of a local or shared volume.
func CheckDefinitionContent(definition *api.VolumeDefinition) error {
	if _, isKnown := api.VolumeKind_name[int32(definition.GetKind())]; !isKnown {
		return fmt.Errorf("unknown volume kind %d", int32(definition.GetKind()))
	}
	if definition.GetName() == "" || definition.GetSource() == "" {
		return errors.New("the volume has no name or no source")
	}
	_, err := NormalizeLabels(definition.Options)
	for _, text := range [...]string{definition.Name, definition.Source, definition.Stack, definition.Origin, definition.Pattern, definition.Driver} {
		err = cmp.Or(err, checkLine("a part of the definition", text, 2*maxVolumeNameLength))
	}
	return err
}
