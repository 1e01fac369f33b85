package main

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/quorate/quorate/api"
)

const (
	releaseVariable = "AUDIT_RELEASE"
	tokenLabel      = "token"
	secretName      = "audit-secret"
	// fixedService gets no command after its creation, so none of its tasks may ever stop.
	fixedService = "fixed"
	// rollingService gets rolling updates. Its tasks use the secret.
	rollingService = "rolling"
	// transientService is removed and created again.
	transientService = "transient"
	// absentService never exists, so a command that scales it is rejected whole.
	absentService      = "absent"
	sharedServiceCount = 6
	firstRelease       = "first"
	maxReplicas        = 6
	// largeCommandOperations deploys exceed the 8 KiB from which censor-large drops a command.
	largeCommandOperations = 128
	largeCommandInterval   = 50
)

func getSharedService(index int) string { return fmt.Sprintf("shared-%d", index) }

func listInitialOperations() []operation {
	names := []string{fixedService, rollingService, transientService}
	for index := range sharedServiceCount {
		names = append(names, getSharedService(index))
	}
	operations := make([]operation, len(names))
	for index, name := range names {
		operations[index] = operation{
			Kind: operationDeploy, Service: name, Replicas: new(uint32(workerCount)), Token: "initial", Release: firstRelease,
		}
	}
	return operations
}

// drawOperations returns a random command. Most commands change only a label. Task changes are thus sparse, and a
// process that no command explains is not hidden among explained ones.
func drawOperations(random *rand.Rand, token string, getVersion func(service string) uint64) []operation {
	// Low indexes are the most frequent, so that sessions contend.
	index := min(random.IntN(sharedServiceCount), random.IntN(sharedServiceCount))
	relabel := operation{Kind: operationDeploy, Service: getSharedService(index), Token: token, Release: firstRelease}
	replicas := new(random.Uint32N(maxReplicas + 1))
	switch draw := random.IntN(1000); {
	case draw < 30:
		return []operation{{Kind: operationScale, Service: relabel.Service, Replicas: replicas}}
	case draw < 35:
		return []operation{{Kind: operationDeploy, Service: rollingService, Token: token, Release: token}}
	case draw < 38:
		return []operation{{Kind: operationRemove, Service: transientService}}
	case draw < 43:
		return []operation{{Kind: operationDeploy, Service: transientService, Replicas: replicas, Token: token, Release: firstRelease}}
	case draw < 100:
		relabel.Replicas = replicas
		return []operation{relabel, {Kind: operationScale, Service: absentService, Replicas: replicas}}
	case draw < 250:
		relabel.ExpectedVersion = getVersion(relabel.Service)
	case draw < 450:
		second := relabel
		second.Service = getSharedService((index + 1) % sharedServiceCount)
		return []operation{relabel, second}
	}
	return []operation{relabel}
}

func (o operation) convertToAPI() *api.Operation {
	switch o.Kind {
	case operationScale:
		return &api.Operation{Kind: &api.Operation_ScaleService{ScaleService: &api.ScaleService{Name: o.Service, Replicas: *o.Replicas}}}
	case operationRemove:
		return &api.Operation{Kind: &api.Operation_RemoveService{RemoveService: &api.RemoveService{Name: o.Service}}}
	}
	spec := &api.ServiceSpec{
		Name:     o.Service,
		Labels:   []*api.Label{{Key: tokenLabel, Value: o.Token}},
		Replicas: o.Replicas,
		Task:     &api.TaskSpec{Image: "audit", Env: []string{releaseVariable + "=" + o.Release}},
		Update:   &api.UpdatePolicy{Parallelism: new(uint32(0)), MonitorMs: new(uint32(100)), FailureAction: api.FailureAction_FAILURE_ACTION_CONTINUE},
		Restart:  &api.RestartPolicy{DelayMs: new(uint32(100))},
	}
	if o.Service == fixedService {
		spec.OfflineRestart = api.OfflineRestart_OFFLINE_RESTART_PROCESS
	}
	if o.Service == rollingService {
		spec.Task.Secrets = []*api.SecretReference{{Name: secretName}}
	}
	return &api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec, ExpectedVersion: o.ExpectedVersion}}}
}

func convertService(service *api.ServiceInfo) serviceState {
	state := serviceState{Version: service.Version, Replicas: service.GetSpec().GetReplicas()}
	for _, label := range service.GetSpec().GetLabels() {
		state.Token += label.Value
	}
	state.Release = strings.TrimPrefix(strings.Join(service.GetSpec().GetTask().GetEnv(), ","), releaseVariable+"=")
	return state
}

// deriveSecret returns the secret's value in the run with seed.
func deriveSecret(seed uint64) []byte {
	return []byte(hashSecret(fmt.Appendf(nil, "secret of seed %d", seed)))
}
