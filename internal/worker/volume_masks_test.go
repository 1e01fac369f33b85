package worker

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/driver"
)

// observedDriver keeps the argument of its last Prepare.
type observedDriver struct {
	driver.Driver
	prepared driver.Task
}

func (d *observedDriver) Prepare(_ context.Context, task driver.Task) error {
	d.prepared = task
	return nil
}

func (c *fakeCluster) startObservedAgent() *observedDriver {
	c.startContainerAgent()
	observed := &observedDriver{Driver: c.driver}
	c.agent.mutex.Lock()
	defer c.agent.mutex.Unlock()
	c.agent.config.Driver = observed
	return observed
}

func TestDriverGetsTheFeatureLevelThatTwoManagersReport(t *testing.T) {
	for levels, expected := range map[[certificate.ManagerCount]uint32]uint32{{4, 0, 0, 0}: 0, {3, 3, 9, 3}: 3, {4, 3, 0, 4}: 4} {
		runWithCluster(t, func(t *testing.T, c *fakeCluster) {
			for index, manager := range c.managers {
				manager.tamper = func(response *workerpb.WorkerResponse) bool {
					if response.Heartbeat != nil {
						response.Heartbeat.FeatureLevel = levels[index]
					}
					return true
				}
			}
			observed := c.startObservedAgent()
			c.commitContainers(1)
			require.EqualValues(t, 1, observed.prepared.ID)
			require.Equal(t, expected, observed.prepared.FeatureLevel, levels)
		})
	}
}

func TestDriverLearnsWhichVolumeNamesAreUniqueToTheTask(t *testing.T) {
	agent := &Agent{launcher: launcher{traits: driver.Traits{Runtime: api.Runtime_RUNTIME_CONTAINER}}}
	request, err := agent.createRequest(&workerpb.AssignedTask{Id: 1, SpecHash: make([]byte, 32)}, api.Encode(&api.TaskSpec{
		Runtime: api.Runtime_RUNTIME_CONTAINER.Enum(),
		Container: &api.ContainerSpec{Mounts: []*api.Mount{
			{Source: "cache-{{.Task.Slot}}", Scope: api.MountScope_MOUNT_SCOPE_DISPOSABLE}, {Source: "scratch-{{.Task.ID}}"},
		}},
	}))
	require.NoError(t, err)
	require.EqualValues(t, 0b10, request.PerTaskVolumeMask)
}

func TestDriverGetsTheVolumeMasksOfTheAssignment(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		observed := c.startObservedAgent()
		key, specHash, checkpoint := workerKey.Public(), certificate.HashTaskSpec(containerSpec), c.createCheckpoint(c.height+1)
		leaf := api.Encode(&workerpb.Assignment{WorkerKey: key[:], ChangeCounter: c.height + 1, Tasks: []*workerpb.AssignedTask{
			{Id: 1, Service: "db", Slot: 1, SpecHash: specHash[:], RequiredVolumeMask: 0b01, AdoptedVolumeMask: 0b10},
		}})
		checkpoint.AssignmentsRoot = certificate.HashLeaf(leaf)
		c.pushFromFaulty(&workerpb.AssignmentUpdate{
			Assignment: leaf, Path: &api.MerkleProof{}, Certificate: c.certify(checkpoint), Specs: [][]byte{containerSpec},
		})
		require.Equal(t, []uint64{0b01, 0b10}, []uint64{observed.prepared.RequiredVolumeMask, observed.prepared.AdoptedVolumeMask})
	})
}
