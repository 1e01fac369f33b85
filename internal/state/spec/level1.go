package spec

import "github.com/quorate/quorate/api"

// NormalizeServiceAtLevel1 is NormalizeService at feature level 1, where a stop signal is any valid name.
func NormalizeServiceAtLevel1(service *api.ServiceSpec) (*api.ServiceSpec, error) {
	return normalizeService(service, validateOptionalName("stop signal", service.GetTask().GetStopSignal()), parseLevel4Attribute)
}
