package orchestrator

import (
	"testing"

	"github.com/quorate/quorate/api"
)

func addArgument(service *api.ServiceSpec) *api.ServiceSpec {
	service.Task.Command = append(service.Task.Command, "verbose")
	return service
}

func makeGlobalJobSpec(mount *api.Mount) *api.ServiceSpec {
	job := makeJobSpec(mount)
	job.Global, job.Replicas = true, nil
	return job
}

func (s *simulation) completeJob(job *api.ServiceSpec) {
	s.deployAndSettle(job)
	for _, info := range s.listAssignedTasks(job.Name) {
		s.exitTask(s.fleet.store.FindTask(info.GetId()), 0)
	}
}

func TestNewestCopyOfAHostPathMatchesARenameWithANewArgument(t *testing.T) {
	for _, isWorkerRemoved := range []bool{false, true} {
		s := newLevel4Simulation(t, 3)
		s.completeJob(makeGlobalJobSpec(bindMount))
		s.removeServiceAndSettle("job")
		s.deployAndSettle(constrainSpec(makeRenamedSpec("db", bindMount), "worker-2"))
		if isWorkerRemoved {
			s.removeWorker("worker-2")
		}
		s.replaceService("db", addArgument(makeRenamedSpec("database", bindMount)))
		if s.runFor(60); isWorkerRemoved {
			s.requirePending("database", "has been removed")
		} else {
			s.requireWorker("database", "worker-2")
		}
	}
}

func TestNewestCopyDelaysARenameToAnEarlierName(t *testing.T) {
	for _, mount := range []*api.Mount{localMount, bindMount} {
		for _, change := range []string{"argument", "job"} {
			t.Run(change+" "+mount.Source, func(t *testing.T) {
				s, db := newDatabaseSimulation(t, mount), makeRenamedSpec("db", mount)
				s.deployAndSettle(constrainSpec(makeRenamedSpec("next", mount), "worker-1"))
				s.removeServiceAndSettle("db")
				if s.removeServiceAndSettle("next"); change == "job" {
					s.deployAndSettle(constrainSpec(makeNamedSpec("load"), "worker-0"))
					s.completeJob(makeJobSpec(mount))
				} else {
					addArgument(db)
				}
				s.deployAndSettle(db)
				s.requirePending("db", "different copies")
			})
		}
	}
}

func TestNewestCopyOfAHostPathThatTheEarlierNameLacked(t *testing.T) {
	logMount := &api.Mount{Source: "{{.Service.Name}}-logs", Target: "/logs"}
	s := newDatabaseSimulation(t, logMount)
	s.removeServiceAndSettle("db")
	s.deployAndSettle(constrainSpec(makeRenamedSpec("next", logMount, bindMount), "worker-1"))
	s.removeServiceAndSettle("next")
	s.deployAndSettle(makeRenamedSpec("db", logMount, bindMount))
	s.requirePending("db", "on two workers")
}

func TestNewestCopyIsNotThatOfAGlobalJob(t *testing.T) {
	for _, mount := range []*api.Mount{localMount, bindMount} {
		for _, isRemoved := range []bool{false, true} {
			s := newDatabaseSimulation(t, mount)
			if s.scaleService("db", 0); isRemoved {
				s.removeServiceAndSettle("db")
			}
			s.completeJob(makeGlobalJobSpec(mount))
			s.removeServiceAndSettle("job")
			s.deployAndSettle(makeRenamedSpec("db", mount))
			s.requireWorker("db", "worker-0")
		}
	}
}

func TestNewestCopyCountsBesideThatOfARemovedTrial(t *testing.T) {
	for _, mount := range []*api.Mount{localMount, bindMount} {
		s := newDatabaseSimulation(t, mount)
		s.deployAndSettle(constrainSpec(addArgument(makeRenamedSpec("trial", mount)), "worker-1"))
		s.removeServiceAndSettle("trial")
		s.replaceService("db", addArgument(makeRenamedSpec("database", mount)))
		s.runUntilSettled()
		s.requirePending("database", "different copies")
	}
}

func TestNewestCopyOfAnAddedHostPathDelaysNoUpdate(t *testing.T) {
	logMount := &api.Mount{Type: api.MountType_MOUNT_TYPE_BIND, Source: "/srv/logs", Target: "/logs"}
	for _, tool := range []*api.ServiceSpec{makeRenamedSpec("tool", logMount), addArgument(makeRenamedSpec("tool", logMount))} {
		s := newDatabaseSimulation(t, bindMount)
		s.deployAndSettle(constrainSpec(tool, "worker-1"))
		s.removeServiceAndSettle("tool")
		s.deployAndSettle(makeDatabaseSpec("v1", 1, bindMount, logMount))
		s.require(s.getService("db").GetUpdatedTasks() == 1, "db has the tasks %v, expected an updated one", s.listTasks("db"))
	}
}

func TestUpdateThatReceivesAHostPathDoesNotStartWithoutIt(t *testing.T) {
	for _, logMount := range []*api.Mount{{Type: api.MountType_MOUNT_TYPE_BIND, Source: "/srv/logs", Target: "/logs"}, {Source: "logs", Target: "/logs"}} {
		for _, isPruned := range []bool{false, true} {
			s := newLevel4Simulation(t, 2)
			s.deployServices(makeRenamedSpec("blue", bindMount, logMount), makeRenamedSpec("green", logMount))
			s.runUntilSettled()
			s.require(s.listAssignedTasks("blue")[0].GetWorker() != s.listAssignedTasks("green")[0].GetWorker(), "the tasks %v share a worker", s.listTasks(""))
			if green := makeRenamedSpec("green", bindMount, logMount); isPruned {
				s.replaceService("blue", green)
			} else {
				s.deployServices(makeRenamedSpec("blue", logMount), green)
			}
			s.runFor(60)
			s.require(s.getService("green").GetUpdatedTasks() == 0, "green has the tasks %v, expected no updated one", s.listTasks("green"))
		}
	}
}
