package oracle

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"github.com/quorate/quorate/api"
)

// feature is something that has taken effect in a workload history. Its statistics count each pair.
type feature string

const (
	featureSchedule           feature = "schedule"
	featureJob                feature = "job"
	featureCanary             feature = "canary"
	featurePreemption         feature = "preemption"
	featureUndo               feature = "undo"
	featureRollback           feature = "rollback"
	featureServicePause       feature = "service pause"
	featureOrchestrationPause feature = "orchestration pause"
	featureEviction           feature = "eviction"
	featureDrain              feature = "drain"
	featureRebalance          feature = "rebalance"
	featureOutage             feature = "outage"
	featureRestore            feature = "restore"
	featureOfflineRestart     feature = "offline restart"
	featurePendingReplica     feature = "pending replica"
	featureQuota              feature = "exhausted quota"
)

var allFeatures = []feature{
	featureSchedule, featureJob, featureCanary, featurePreemption, featureUndo, featureRollback, featureServicePause, featureOrchestrationPause,
	featureEviction, featureDrain, featureRebalance, featureOutage, featureRestore, featureOfflineRestart, featurePendingReplica, featureQuota,
}

// listFeaturePairs returns the names of the events that count the pairs of features.
func listFeaturePairs(features []feature) (pairs []string) {
	for index, first := range features {
		for _, second := range features[index+1:] {
			pairs = append(pairs, string(first+" with "+second))
		}
	}
	return pairs
}

// workloadProfile holds the choices that apply to a whole workload history.
type workloadProfile struct {
	level                                               uint32
	runtime                                             api.Runtime
	workerCount, serviceCount                           int
	capacityMillis, quotaMillis                         uint32
	jobProbability, globalProbability, crashProbability float64
	pace                                                pace
}

// A workload history has all steps of a group or none.
var workloadStepGroups = [][]string{
	{"release", "release", "rollback"}, {"canary release", "canary release", "promote", "rollback"}, {"canary release", "scale"}, {"release", "service pause", "service pause"},
	{"scale", "scale"}, {"create", "priority", "wait"}, {"remove", "undo", "undo"}, {"replace"}, {"job run", "schedule", "wait"}, {"rotate secret", "rollback"},
	{"constraint", "label"}, {"drain", "drain", "rebalance"}, {"rebalance", "task restart"}, {"orchestration pause", "orchestration pause"}, {"outage"},
	{"partition", "partition", "wait"}, {"crash"}, {"backup", "restore"}, {"reload snapshot"},
}

const workloadFocusInterval = 8

// Every workloadFocusInterval-th history has only the steps and the kinds of services of one of these, whose interactions are otherwise rare.
var workloadFocuses = []struct {
	stepNames                         []string
	jobProbability, globalProbability float64
	capacityMillis                    uint32
}{
	{[]string{"backup", "restore", "rotate secret", "crash", "drain"}, 1, 0.3, 1000},
	{[]string{"backup", "restore", "create", "priority"}, 0.6, 0, 1000},
	{[]string{"release", "canary release", "rollback", "rollback", "rotate secret"}, 0, 0, 8000},
	{[]string{"partition", "partition", "canary release", "wait"}, 0, 1, 8000},
	{[]string{"job run", "label", "label", "crash", "constraint"}, 1, 1, 8000},
}

func generateWorkloadHistory(random *rand.Rand, level uint32, isFocused bool) History {
	h := History{workload: &workloadProfile{
		level: level, runtime: api.Runtime(random.IntN(len(api.Runtime_name))), workerCount: 2 + random.IntN(4), serviceCount: chooseValue(random, 1, 2, 3, 3, 4, 5),
		capacityMillis: chooseValue[uint32](random, 1000, 1500, 2000, 8000), quotaMillis: chooseValue[uint32](random, 2000, 3000, 100_000),
		jobProbability: chooseValue(random, 0, 0.3, 0.3, 0.9), globalProbability: chooseValue(random, 0, 0.2, 0.7), crashProbability: chooseValue(random, 0, 0.15, 0.4),
		pace: pace{action: chooseValue(random, 0.6, 1), stop: chooseValue(random, 0.1, 0.5, 1)},
	}}
	var names []string
	for _, index := range random.Perm(len(workloadStepGroups))[:2+random.IntN(8)] {
		names = append(names, workloadStepGroups[index]...)
	}
	if isFocused {
		focus := chooseValue(random, workloadFocuses...)
		names, h.workload.serviceCount, h.workload.workerCount = focus.stepNames, 2+random.IntN(2), 2+random.IntN(2)
		h.workload.jobProbability, h.workload.globalProbability, h.workload.capacityMillis = focus.jobProbability, focus.globalProbability, focus.capacityMillis
	}
	promptProbability := chooseValue(random, 0.1, 0.4, 0.8)
	addStep := func(name string) {
		h.steps = append(h.steps, step{name: name, seed: random.Uint64(), isPrompt: random.Float64() < promptProbability})
	}
	for range max(h.workload.serviceCount-random.IntN(2), 1) {
		addStep("create")
	}
	for range 6 + random.IntN(24) {
		addStep(chooseValue(random, names...))
	}
	return h
}

// runWorkload is History.execute for a workload history.
func (h History) runWorkload(statistics *Statistics, transcript *bytes.Buffer) (violation *Violation) {
	var w *workloadWorld
	defer func() {
		if violation = convertPanic(recover()); violation != nil && w != nil {
			w.logState()
		}
	}()
	w = newWorkloadWorld(*h.workload, transcript)
	w.logLine("%+v", w.profile)
	for _, s := range h.steps {
		w.random, w.stepName = rand.New(rand.NewPCG(s.seed, 0)), s.name
		statistics.addSteps(s.name, workloadStepFunctions[s.name](w), 1)
		statistics.countEvent(commandsEvent)
		if s.isPrompt {
			w.waitUntilQuiet(2 * maxQuietRounds)
		} else {
			w.runRounds(w.random.IntN(5))
		}
		if slices.ContainsFunc(w.services, func(service *api.ServiceInfo) bool { return service.PendingTasks > 0 }) {
			w.features[featurePendingReplica] = true
		}
	}
	for _, pair := range listFeaturePairs(filterValues(allFeatures, func(f feature) bool { return w.features[f] })) {
		statistics.countEvent(pair)
	}
	w.random, w.stepName = rand.New(rand.NewPCG(0, 0)), "repair"
	w.checkConvergence()
	w.cluster.compareReloaded()
	return nil
}
