package main

const dataHistoryTest = "internal/state/orchestrator TestRandomHistoriesKeepTheDataInvariants"

var dataBugs = []plantedBug{
	{
		name: "a writer starts before its predecessor has stopped", file: "internal/state/orchestrator/task.go",
		original:    "if isExclusive(c.store, successor) {",
		replacement: "if false {",
		test:        dataHistoryTest,
	},
	{
		name: "a writer on an unreachable worker blocks no successor", file: "internal/state/scheduler/level4_volumes.go",
		original:    "case !canAct || !t.IsStopping() || affinity.Worker != w:",
		replacement: "case canAct && (!t.IsStopping() || affinity.Worker != w):",
		test:        dataHistoryTest,
	},
	{
		name: "a stopping writer blocks no successor", file: "internal/state/scheduler/level4_volumes.go",
		original:    "affinity = Affinity{IsRestricted: true, Worker: w}\n",
		replacement: "\n",
		test:        dataHistoryTest,
	},
	{
		name: "a started task does not pin its slot", file: "internal/state/orchestrator/level4_volumes.go",
		original:    "if c.store.UsesData(t) && !t.DataDiscarded {",
		replacement: "if false {",
		test:        dataHistoryTest,
	},
	{
		name: "a task whose start is unconfirmed does not pin its slot", file: "internal/state/scheduler/level4_volumes.go",
		original:    "found && !t.DataDiscarded {",
		replacement: "found && false {",
		test:        "internal/state/orchestrator TestTaskPinsItsSlotBeforeItsStartIsConfirmed",
	},
	{
		name: "a new service forgets the volumes of its name", file: "internal/state/scheduler/level4_volumes.go",
		original:    "w != nil || location.GetServiceId() == template.ServiceID",
		replacement: "location.GetServiceId() == template.ServiceID",
		test:        dataHistoryTest,
	},
	{
		name: "a move ignores the stated order", file: "internal/state/orchestrator/task.go",
		original:    "return statesStopFirst(s)",
		replacement: "return false",
		test:        dataHistoryTest,
	},
	{
		name: "the alert omits lost tasks", file: "internal/state/store/volume_model.go",
		original:    "st.Volumes.waiters.Len() + st.getVolumeModel().countLostUsers()",
		replacement: "st.Volumes.waiters.Len()",
		test:        dataHistoryTest,
	},
	{
		name: "a scale-down keeps a new volume in place of a used one", file: "internal/state/orchestrator/scale_down.go",
		original:    "if c.volumes.hasNumberedSlots(s) {",
		replacement: "if false {",
		test:        "internal/state/orchestrator TestScalingAndRecreationReturnToTheSameVolumes",
	},
	{
		name: "the raise to level 3 pins no slot", file: "internal/state/orchestrator/level2.go",
		original:    "\t\to.migrateLevel2()\n",
		replacement: "",
		test:        "internal/state/orchestrator TestRaiseToLevel3PinsRunningServices",
	},
	{
		name: "a wait for a silent worker has no timeout", file: "internal/state/orchestrator/orchestrator.go",
		original:    "o.workers.rules.checkTimeouts()",
		replacement: "",
		test:        "internal/state/orchestrator TestSilentWorkerCannotStallTheDrainOfAnotherWorker",
	},
}
