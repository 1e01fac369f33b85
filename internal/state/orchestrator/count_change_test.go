package orchestrator

import (
	"testing"

	"github.com/quorate/quorate/api"
)

// deployTwoReleases runs three replicas of web with the image v2, after v1.
func deployTwoReleases(t *testing.T) (*simulation, *api.ServiceSpec) {
	s, web := newRegionalSimulation(t, 2), makeServiceSpec("web", "v1", 3)
	s.deployService(web)
	s.runUntilSettled()
	web.Task.Image = "v2"
	s.deployService(web)
	s.runUntilSettled()
	return s, web
}

func (s *simulation) tryRollback(revision uint64) (err error) {
	s.runBlock(func(o *Orchestrator) {
		_, err = o.RollbackService(s.nextCommandID(), &api.RollbackService{Name: "web", Revision: revision}, s.resolveSecret)
	})
	return err
}

func (s *simulation) requireRelease(image string, replicas uint32) {
	s.t.Helper()
	info := s.getService("web")
	s.require(getImage(info) == image && info.GetDesiredTasks() == replicas, "%d replicas of %s, expected %d of %s", info.GetDesiredTasks(), getImage(info), replicas, image)
}

func TestRollbackUndoesADeployOfOnlyTheCount(t *testing.T) {
	s, web := deployTwoReleases(t)
	web.Replicas = new(uint32(1))
	s.deployService(web)
	s.requireNoError(s.tryRollback(0))
	s.requireRelease("v2", 3)
	s.requireNoError(s.tryRollback(0))
	s.requireRelease("v2", 1)
	s.requireNoError(s.tryRollback(1))
	s.requireRelease("v1", 1)
}

func TestRollbackAfterAScaleNamesBothRemedies(t *testing.T) {
	s, _ := deployTwoReleases(t)
	s.scaleService("web", 1)
	s.requireRejection(s.tryRollback(0), api.ResultCode_RESULT_CODE_CONFLICT,
		"'service scale web=3' undoes that, and 'service rollback --to-revision 1 web' restores the earlier spec")
	s.requireRelease("v2", 1)
}

func TestRollbackOfAnUnfinishedUpdateIgnoresAScale(t *testing.T) {
	s, web := deployTwoReleases(t)
	web.Task.Image = "crash"
	s.deployService(web)
	s.runStep(0)
	s.scaleService("web", 5)
	s.requireNoError(s.tryRollback(0))
	s.requireRelease("v2", 5)
}
