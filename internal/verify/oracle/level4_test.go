package oracle

import (
	"bytes"
	"testing"

	"github.com/quorate/quorate/api"
)

// scenario is a world in which the operator follows every message, and waits after each command.
type scenario struct{ *world }

func (s scenario) wait() { s.waitUntilQuiet(maxWaitRounds) }

func (s scenario) deploy(spec *api.ServiceSpec) {
	d := &deployment{specs: []*api.ServiceSpec{spec}}
	s.submitRemedy(advice{}, d, func() *api.Result { return s.submitDeployment(d) })
	s.wait()
}

// deployOn deploys spec with a constraint to workerName, and then without it.
func (s scenario) deployOn(workerName string, spec *api.ServiceSpec) {
	constrained := spec.CloneVT()
	setConstraint(constrained, workerName)
	s.deploy(constrained)
	s.deploy(spec)
}

// scale scales the service "a".
func (s scenario) scale(replicas uint32) {
	s.submitRemedy(advice{}, nil, func() *api.Result { return s.submitScale(replicas, "a") })
	s.wait()
}

// keepSlot2 scales the service "a" from 2 replicas to 1 while the machine of slot 1 is off.
func (s scenario) keepSlot2() {
	m := findFirst(s.machines, func(m *machine) bool {
		return findFirst(m.processes, func(t *task) bool { return t.assigned.Slot == 1 }) != nil
	})
	m.turnOff()
	s.runRounds(3, fullPace)
	s.submitScale(1, "a")
	m.isOff = false
	s.wait()
}

// knownIssues has a trigger of each open LOSS bug of the README that a simulated agent can show at level 4.
var knownIssues = []struct {
	name         string
	expectedKind Kind
	run          func(scenario)
}{
	{"LOSS-25 rename with a generated volume", EmptyStart, func(s scenario) {
		spec := buildSpec("a", imageTarget)
		s.deploy(spec)
		s.deploy(renameSpec(spec, "b"))
	}},
	{"LOSS-25 rename with a host path and another command", SecondWriter, func(s scenario) {
		spec := buildSpec("a", pathTarget)
		setConstraint(spec, "w1")
		s.deploy(spec)
		renamed := renameSpec(spec, "b")
		renamed.Task.Command = []string{workingProgram, "2"}
		s.deploy(renamed)
	}},
	{"LOSS-31 backup with a second volume before its database", EmptyStart, func(s scenario) {
		reader, database := buildSpec("a", namedTarget, secondTarget), buildSpec("b", namedTarget)
		setReadOnly(listMounts(reader)[0])
		s.deployOn("w1", reader)
		setConstraint(database, "w2")
		s.deploy(database)
	}},
	{"LOSS-53 another machine under the name of a removed worker", SecondWriter, func(s scenario) {
		s.deployOn("w1", buildSpec("a", sharedTarget))
		s.machines[0].isUnreachable = true
		s.submitWorkerRemoval("w1", true)
		s.joinMachine(s.addMachine(), "w1")
		s.runRounds(30, fullPace)
	}},
	{"LOSS-60 scale-up after a global service has become replicated", EmptyStart, func(s scenario) {
		global, replicated := buildSpec("a", namedTarget), buildSpec("a", namedTarget)
		setMode(global, true, false, 0)
		s.deploy(global)
		s.joinNewMachine()
		s.submitAvailability("w4", api.Availability_AVAILABILITY_DRAIN)
		s.deploy(replicated)
		s.submitTaskMove(replicated, 1, "w1")
		s.submitAvailability("w2", api.Availability_AVAILABILITY_DRAIN)
		s.submitAvailability("w3", api.Availability_AVAILABILITY_DRAIN)
		s.submitAvailability("w4", api.Availability_AVAILABILITY_ACTIVE)
		s.wait()
		s.scale(2)
	}},
	{"LOSS-62 update that receives the host path of a stopped service", EmptyStart, func(s scenario) {
		s.deployOn("w1", buildSpec("a", pathTarget))
		s.scale(0)
		s.deployOn("w2", buildSpec("b", namedTarget))
		s.deploy(buildSpec("b", namedTarget, pathTarget))
	}},
	{"LOSS-64 restore of a backup from before the first start", EmptyStart, func(s scenario) {
		spec := buildSpec("a", namedTarget)
		spec.Task.Command = []string{missingProgram}
		s.submitDeployment(&deployment{specs: []*api.ServiceSpec{spec}})
		s.takeBackup()
		s.submitAvailability("w1", api.Availability_AVAILABILITY_PAUSE)
		s.runRound(fullPace)
		s.isRepaired = true
		s.wait()
		s.restoreBackup()
		s.finishRestore(0)
		s.wait()
	}},
	{"LOSS-66 mount that returns in a slot with an earlier copy", OutdatedStart, func(s scenario) {
		spec := buildSpec("a", namedTarget)
		changeToSlot2 := func() {
			s.deploy(buildSpec("a"))
			s.scale(2)
			s.keepSlot2()
			s.deploy(spec)
		}
		s.deploy(spec)
		changeToSlot2()
		s.scale(0)
		s.scale(1)
		s.submitTaskMove(spec, 1, "w3")
		s.wait()
		changeToSlot2()
	}},
}

func runScenario(level uint32, run func(scenario)) (violation *Violation, transcript string) {
	var buffer bytes.Buffer
	violation = runGuarded(profile{level: level, workerCount: 3}, NewStatistics(), &buffer, func(w *world) {
		if run(scenario{w}); !w.isAtLevel4() {
			w.checkLiveness()
		}
	})
	return violation, buffer.String()
}

func TestKnownIssuesAreFoundAtLevel4AndAbsentAtLevel5(t *testing.T) {
	for _, issue := range knownIssues {
		t.Run(issue.name, func(t *testing.T) {
			violation, transcript := runScenario(4, issue.run)
			if violation == nil || violation.Kind != issue.expectedKind {
				t.Errorf("level 4 gives the violation %v, expected %q:\n%s", violation, issue.expectedKind, transcript)
			} else {
				t.Logf("level 4:\n%s%v", transcript, violation)
			}
			if violation, transcript := runScenario(5, issue.run); violation != nil {
				t.Errorf("level 5:\n%s%v", transcript, violation)
			}
		})
	}
}

func TestGeneratedHistoriesFindLossesAtLevel4(t *testing.T) {
	const level4HistoryCount = 300
	findings, _ := runHistories(AtLevel4, level4HistoryCount)
	counts := map[Kind]int{}
	for _, f := range findings {
		counts[f.violation.Kind]++
	}
	t.Logf("violations in %d histories: %v", level4HistoryCount, counts)
	for _, kind := range []Kind{EmptyStart, OutdatedStart, SecondWriter} {
		if counts[kind] == 0 {
			t.Errorf("no history has the violation %q", kind)
		}
		delete(counts, kind)
	}
	if len(counts) > 0 {
		t.Errorf("level 4 has further violations: %v", counts)
	}
}
