package flood

import (
	"flag"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/lab/plan"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

var (
	labPlan = flag.String("lab-plan", "", "plan directory of a running quorate-lab on this machine, for BenchmarkFloodOfALabRun")
	labKey  = flag.String("lab-key", "viewer", "kind of key that floods it: viewer, scaler, deployer, worker or removed")
)

// BenchmarkFloodOfALabRun floods the real processes of a lab run, whose own report shows what the honest traffic suffers.
// Start it in the run phase. The checker also reports this benchmark's commands as unsent, and its absent workers.
func BenchmarkFloodOfALabRun(b *testing.B) {
	if *labPlan == "" {
		b.Skip("-lab-plan is not set")
	}
	running, err := plan.Load(*labPlan)
	require.NoError(b, err)
	local, err := running.OpenCluster()
	require.NoError(b, err)
	f := &fixture{Cluster: testcluster.Attach(b, local), t: b, keys: map[string]*certificate.PrivateKey{}}
	f.knownWorker = running.Fleet.ListWorkers()[0].Name
	f.addOperators()
	f.addAbsentWorkers(3)
	f.Apply(newDeployOperation(ownPrefix+"web", 0))
	f.grantLogAccess()
	services, err := f.Client.ListServices(b.Context(), "")
	require.NoError(b, err)
	f.knownService = services[0].Spec.Name

	o := &observer{fixture: f, reported: map[string]bool{}}
	o.episode.Store(labKey)
	for b.Loop() {
		o.floodChannel(*labKey, admittedChannels[*labKey][0], rand.New(rand.NewPCG(*seed, 0)))
	}
}
