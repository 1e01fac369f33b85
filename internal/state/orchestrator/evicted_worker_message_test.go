package orchestrator

import "testing"

func TestGlobalTaskOfAnEvictedWorkerIsNotLeftToMove(t *testing.T) {
	s, _, _ := newGlobalJobSimulation(t)
	s.setWorkersDown(true, 0)
	s.passEvictionDelay()
	worker := s.getWorker("worker-0")
	s.require(worker.GetTaskCount() == 1 && worker.GetMessage() == "", "the worker is %v, expected one task and no message", worker)
}
