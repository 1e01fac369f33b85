package trace

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// DeriveTunnel returns what the worker's agent states, or nil if it runs simulated tasks. It gives the routes their real size.
func (w Worker) DeriveTunnel() *api.WorkerTunnel {
	if !w.RunsContainers {
		return nil
	}
	const wireGuardPort = 7406
	key := certificate.HashTagged("quorate-lab/tunnel/v1", []byte(w.Name))
	return &api.WorkerTunnel{PublicKey: key[:], Port: wireGuardPort, SendsTaskNumbers: true}
}
