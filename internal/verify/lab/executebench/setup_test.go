package executebench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/lab/generator"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

func TestRejectedSetupFailsTheBenchmark(t *testing.T) {
	for name, breakSetup := range map[string]func(*trace.Trace){
		"enrolment": func(workload *trace.Trace) { workload.Fleet.Workers[0].Labels = map[string]string{"": "no key"} },
		"deploy": func(workload *trace.Trace) {
			workload.Events[0].Type, workload.Events[0].Service = trace.TypeRemove, "missing"
		},
	} {
		t.Run(name, func(t *testing.T) {
			options, err := generator.GetPreset("small")
			require.NoError(t, err)
			workload, err := generator.Generate(options)
			require.NoError(t, err)
			breakSetup(workload)
			_, err = Run(workload, Options{FeatureLevel: 5, BlockInterval: time.Second})
			require.ErrorContains(t, err, "of the setup phase has a command with the result")
		})
	}
}
