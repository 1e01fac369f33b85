package orchestrator

import (
	"fmt"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
)

func TestServicesExchangeTheirVolumes(t *testing.T) {
	s, otherMount := newDatabaseSimulation(t, sharedMount), sharedMount.CloneVT()
	otherMount.Source += "-other"
	s.deployAndSettle(makeNamedSpec("staging", otherMount))
	s.runBlock(func(o *Orchestrator) {
		s.submitDeploy(o, makeDatabaseSpec("v1", 1, otherMount))
		s.submitDeploy(o, makeNamedSpec("staging", sharedMount))
	})
	s.runFor(60)
	for _, name := range []string{"db", "staging"} {
		info := s.getService(name)
		s.require(info.GetRolloutState() == api.RolloutState_ROLLOUT_STATE_COMPLETED, "%s is %v, expected a completed update", name, info)
	}
}

func TestServicesWithSeveralReplicasExchangeTheirVolumes(t *testing.T) {
	perSlotMount := sharedMount.CloneVT()
	perSlotMount.Source += "-{{.Task.Slot}}"
	for name, mount := range map[string]*api.Mount{"shared": sharedMount, "global": sharedMount, "per slot": perSlotMount, "local": localMount} {
		for _, serviceCount := range []int{2, 3} {
			t.Run(fmt.Sprint(name, " ", serviceCount), func(t *testing.T) {
				s := newContainerSimulation(t, 3)
				for shift := range 2 {
					var services []*api.ServiceSpec
					for index := range serviceCount {
						service := makeDatabaseSpec(fmt.Sprint("image-", index), 3, mount.CloneVT())
						service.Name = fmt.Sprint("service-", index)
						service.Task.Container.Mounts[0].Source += fmt.Sprint("-", (index+shift)%serviceCount)
						switch name {
						case "global":
							service.Global, service.Replicas = true, nil
						case "local":
							service.Placement = &api.Placement{Constraints: []string{"node.hostname==worker-0"}}
						}
						services = append(services, service)
					}
					s.deployServices(services...)
					s.runFor(120)
				}
				for index := range serviceCount {
					info := s.getService(fmt.Sprint("service-", index))
					s.require(info.GetRolloutState() == api.RolloutState_ROLLOUT_STATE_COMPLETED && info.GetUpdatedTasks() == 3,
						"the service is %v, expected a completed update", info)
				}
			})
		}
	}
}

func TestExchangeOfVolumesWithANewImage(t *testing.T) {
	s, db := exchangeVolumesAndImages(t, "v2")
	knownissue.ExpectFailure(t, "TASK-37", s.checkTasks(db.GetUpdatedTasks() == 3, "three updated tasks of db"))
}
