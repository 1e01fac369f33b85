package oracle

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/quorate/quorate/api"
)

// At these targets, something other than the volume's name decides which data the operator means.
const (
	// deviceTarget binds one host directory, under a name that changes with the stack.
	deviceTarget = "/disk"
	// adoptedTarget has a volume that a mount declares external or not.
	adoptedTarget = "/adopted"
	// innerTarget is a VOLUME path below namedTarget.
	innerTarget = namedTarget + "/db"

	devicePath = "/srv/disk"
)

// GenerateIdentityHistory returns a history at level whose mounts have devices, change between external and not, and are nested.
func GenerateIdentityHistory(seed uint64, level uint32) History {
	h := GenerateHistory(seed, AtLevel5)
	h.profile.level, h.profile.targets = level, chooseValue(rand.New(rand.NewPCG(seed, 0)),
		[]string{deviceTarget}, []string{adoptedTarget}, []string{namedTarget, innerTarget}, []string{deviceTarget, adoptedTarget, namedTarget, innerTarget})
	return h
}

// applyIdentitySource completes mount, which belongs to the service serviceName, if it has one of the targets above.
func applyIdentitySource(serviceName string, mount *api.Mount) {
	switch mount.Target {
	case deviceTarget:
		mount.Source = cmp.Or(getStack(serviceName), serviceName) + "-disk"
		mount.VolumeOptions = []*api.Label{{Key: "device", Value: devicePath}, {Key: "o", Value: "bind"}, {Key: "type", Value: "none"}}
	case innerTarget:
		mount.Source = api.FormatImageVolumeName(serviceName, innerTarget)
	}
}

// buildAdoptionGrants returns the operations that let spec declare its mount at adoptedTarget external.
func buildAdoptionGrants(spec *api.ServiceSpec) []*api.Operation {
	if mount := findMount(spec, adoptedTarget); mount.GetExternal() {
		grant := &api.UpdateGrant{Service: spec.Name, AddPermissions: []string{"external-volume:" + mount.Source}}
		return []*api.Operation{{Kind: &api.Operation_UpdateGrant{UpdateGrant: grant}}}
	}
	return nil
}

// hasExpectedData reports whether a task has written the first instance of the volume that mount names.
func (w *world) hasExpectedData(spec *api.ServiceSpec, mount *api.Mount) bool {
	d := w.ledger.expected[resolveInstance(spec, mount, 1)]
	return d != nil && d.hasData
}

// checkIdentities requires that no new mount of the deployed services names silently gets other data than the operator may mean.
// previous holds the services before the command.
func (w *world) checkIdentities(previous []*api.ServiceInfo, names []string) {
	for _, name := range names {
		current := w.findService(name)
		old := findFirst(previous, func(service *api.ServiceInfo) bool { return service.Id == current.Id }).GetSpec()
		if mount := findMount(current.Spec, adoptedTarget); mount.GetExternal() && mount.Volume == "" && !findMount(old, adoptedTarget).GetExternal() {
			w.checkExternalMount(current.Spec, mount)
		}
		outer, inner := findMount(current.Spec, namedTarget), findMount(current.Spec, innerTarget)
		oldOuter := findMount(old, namedTarget)
		keepsOuter := outer != nil && oldOuter != nil && getNamedVolume(old, oldOuter) == getNamedVolume(current.Spec, outer)
		if keepsOuter && inner != nil && findMount(old, innerTarget) == nil && !inner.StatesVolumeKeys() && w.hasExpectedData(current.Spec, outer) {
			reportViolation(AmbiguousCommand, "the new VOLUME path of %s hides the files of %s", name, getNamedVolume(current.Spec, outer))
		}
	}
}

// checkExternalMount requires that the new external mount gets data that the cluster has created only if a service still declares that volume.
func (w *world) checkExternalMount(spec *api.ServiceSpec, mount *api.Mount) {
	isDeclared := slices.ContainsFunc(w.services, func(service *api.ServiceInfo) bool {
		other := findMount(service.Spec, adoptedTarget)
		return other != nil && !other.External && getNamedVolume(service.Spec, other) == mount.Source
	})
	volume := findFirst(w.cluster.listVolumes(), func(volume *api.VolumeInfo) bool { return volume.Definition.Name == mount.Source })
	if !isDeclared && !volume.GetDefinition().GetExternal() && w.hasExpectedData(spec, mount) {
		reportViolation(AmbiguousCommand, "the external mount of %s gets the cluster's own volume", spec.Name)
	}
}
