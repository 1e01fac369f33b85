package state

import (
	"fmt"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
)

func TestDeployerNeedsADayToFillTheStreamOfScaleDownsAtLevel4(t *testing.T) {
	const commandBytesPerSecond, scaleDownStreamBytes, secondsPerDay = 64 << 10, 1 << 30, 86400
	c := newClusterAtLevel(t, 4)
	c.applyOperations(buildAddWorker("w0"), buildAddOperator("shop", roleDeployer, "shop"))
	for _, operation := range []*api.Operation{buildDeploy("shop", 20), buildScale("shop", 0)} {
		c.expectResult("shop", codeApplied, "", operation)
		c.settleTasks()
	}
	byteCounts := map[api.EventStream]int{}
	for _, stream := range c.state.ListStreams() {
		byteCounts[stream.Stream] = int(stream.RetainedBytes)
	}
	var violation error
	fillSeconds := scaleDownStreamBytes / commandBytesPerSecond * byteCounts[api.EventStream_EVENT_STREAM_COMMANDS] /
		byteCounts[api.EventStream_EVENT_STREAM_SCALE_DOWNS]
	if fillSeconds < secondsPerDay {
		violation = fmt.Errorf("at the rate of its budget for commands, the deployer fills scale_downs in %d s", fillSeconds)
	}
	knownissue.ExpectFailure(t, "SEC-14", violation)
}
