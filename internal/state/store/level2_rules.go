package store

import "github.com/quorate/quorate/api"

// level2Rules has the rules in which feature levels 1 and 2 differ from level 3.
type level2Rules struct{ level3Rules }

func (level2Rules) replaceMarkerNames(uint64, *ServiceConfig, *ServiceConfig) {}

func (level2Rules) checkHostPorts(*Service, *api.ServiceSpec) error { return nil }

func (level2Rules) appendWorkerRequirements(key []byte, _ *ParsedRevision) []byte { return key }
