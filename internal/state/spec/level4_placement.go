package spec

import "github.com/quorate/quorate/api"

// ParsePlacementAtLevel4 is ParsePlacement below feature level 5, where node.platform.arch is an unknown attribute.
func ParsePlacementAtLevel4(placement *api.Placement) (Placement, error) {
	return parsePlacement(placement, parseLevel4Attribute)
}

// NormalizeServiceAtLevel4 is NormalizeService at the feature levels 2 to 4.
func NormalizeServiceAtLevel4(service *api.ServiceSpec) (*api.ServiceSpec, error) {
	return normalizeService(service, checkStopSignal(service.GetTask().GetStopSignal()), parseLevel4Attribute)
}
