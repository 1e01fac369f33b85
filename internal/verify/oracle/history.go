package oracle

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
)

// Mode selects the feature levels of a history.
type Mode int

const (
	// AtLevel5 runs a cluster that was created at level 5.
	AtLevel5 Mode = iota
	// WithRaise starts at level 4, and judges only what follows the raise.
	WithRaise
	// AtLevel4 judges a cluster that stays at level 4 by the promises of level 5.
	AtLevel4
	// WithControls is AtLevel5 with restarts of tasks, pauses, restores of removed services and runs of jobs.
	WithControls
	// AtLevel6 is AtLevel5 for even seeds and WithControls for odd ones, in a cluster that was created at level 6.
	AtLevel6
	// WithMoves runs moves with data at level 6, and judges the tasks that they stop.
	WithMoves
	// WithMovesAtLevel5 judges level 5 in the same way.
	WithMovesAtLevel5
	// WithWorkloads runs services without volumes at level 6, and judges their jobs, stops, canaries and quotas.
	WithWorkloads
	// WithWorkloadsAtLevel5 judges level 5 in the same way.
	WithWorkloadsAtLevel5
)

// profile holds the choices that apply to a whole history. A narrow profile makes its few objects interact often.
type profile struct {
	level                                                    uint32
	raisesLevel, reservesCPU, judgesMoves                    bool
	workerCount                                              int
	serviceNames, targets                                    []string
	keyProbability, constraintProbability, globalProbability float64
	pace                                                     pace
}

// step is a command or a fault, and the rounds that follow it.
type step struct {
	name string
	seed uint64
	// isPrompt makes the agents finish all their work after the step.
	isPrompt bool
}

// History is a profile and a list of steps.
type History struct {
	profile profile
	// workload replaces profile in a workload history.
	workload *workloadProfile
	steps    []step
}

const focusInterval = 4

// Every movingInterval-th history also moves volumes with their data.
const movingInterval = 3

var stepFunctions = buildStepFunctions()

func buildStepFunctions() map[string]func(*world) outcome {
	injectFault := func(description string, change func(*machine)) func(*world) outcome {
		return func(w *world) outcome { return w.injectFault(description, change) }
	}
	functions := map[string]func(*world) outcome{
		"rename stack": (*world).renameStack, "scale": (*world).scaleServices, "roll back": (*world).rollBackService,
		"remove service": (*world).removeService, "rebalance": (*world).rebalanceService,

		"drain": (*world).toggleDrain, "join": (*world).joinWorker,
		"node rm":         func(w *world) outcome { return w.removeWorker(false) },
		"node rm --force": func(w *world) outcome { return w.removeWorker(true) },
		"crash":           injectFault("all processes crash", (*machine).killProcesses),
		"power":           injectFault("the power changes", (*machine).togglePower),
		"partition":       injectFault("the link changes", func(m *machine) { m.isUnreachable = !m.isUnreachable }),
		"fail creations":  injectFault("the disk changes", func(m *machine) { m.failsCreations = !m.failsCreations }),
		"destroy copy":    (*world).destroyCopy, "replace store": (*world).replaceStore,

		"volume move": (*world).moveVolume, "service move": (*world).moveTask, "volume select": (*world).selectCopy, "volume rm": (*world).removeVolume,

		"volume move with data": (*world).moveVolumeWithData,

		"backup": (*world).takeBackup, "restore": (*world).restoreBackup, "raise": (*world).raiseLevel,
		"restore finish": func(w *world) outcome { return w.finishRestore(0.3) },
		"reload snapshot": func(w *world) outcome {
			w.logStep("! a manager reloads its snapshot")
			w.cluster.reloadSnapshot()
			return outcomeApplied
		},
	}
	for _, edit := range specEdits {
		functions[edit.name] = func(w *world) outcome { return w.deployEdit(edit.apply) }
	}
	maps.Copy(functions, controlStepFunctions)
	maps.Copy(functions, moveStepFunctions)
	return functions
}

var (
	serviceStepNames = []string{
		"create", "create", "rename", "rename", "delete from file", "exchange mounts", "change replicas", "change mode", "change mounts", "change mounts",
		"change keys", "omit keys", "change constraint", "change program", "break program", "rename stack", "scale", "scale", "roll back", "remove service",
		"rebalance", "crash",
	}
	// A history has all steps of a group or none.
	faultStepGroups = [][]string{
		{"drain", "crash"}, {"partition", "partition", "power"}, {"node rm", "node rm --force", "node rm --force", "join", "join", "join", "partition"},
		{"fail creations", "destroy copy", "replace store"}, {"volume move", "volume move", "service move", "volume select"}, {"volume rm", "volume select"},
		{"backup", "restore"}, {"reload snapshot", "reload snapshot"},
	}
	// Every focusInterval-th history has only the steps of one of these lists, whose interactions are otherwise rare.
	focusedStepNames = [][]string{
		{"volume move", "volume move", "partition", "crash", "backup", "restore", "volume select"},
		{"change keys", "change keys", "scale", "crash", "break program", "roll back"},
		{"change mode", "create", "volume select", "volume select", "volume rm", "backup", "restore"},
		{"rename", "exchange mounts", "partition", "node rm --force", "join", "join", "node rm"},
	}
)

// GenerateHistory returns the history of seed.
func GenerateHistory(seed uint64, mode Mode) History {
	random := rand.New(rand.NewPCG(seed, uint64(mode)))
	if level := map[Mode]uint32{WithWorkloads: 6, WithWorkloadsAtLevel5: 5}[mode]; level != 0 {
		return generateWorkloadHistory(random, level, seed%workloadFocusInterval == workloadFocusInterval-1)
	}
	h := History{profile: generateProfile(random, mode)}
	var names []string
	for _, index := range random.Perm(len(serviceStepNames))[:2+random.IntN(12)] {
		names = append(names, serviceStepNames[index])
	}
	for _, group := range faultStepGroups {
		if random.IntN(3) == 0 {
			names = append(names, group...)
		}
	}
	if seed%focusInterval == focusInterval-1 {
		names = chooseValue(random, focusedStepNames...)
		h.profile.targets = h.profile.targets[:min(len(h.profile.targets), 2)]
	}
	if seed%movingInterval == 0 {
		names = slices.Concat(names, slices.Repeat([]string{"volume move with data"}, 1+len(names)/4))
	}
	if h.profile.judgesMoves {
		names = moveStepNames
	}
	if mode == WithControls || mode == AtLevel6 && seed%2 == 1 {
		for _, index := range random.Perm(len(controlStepGroups))[:1+random.IntN(len(controlStepGroups))] {
			names = slices.Concat(names, controlStepGroups[index])
		}
	}
	promptProbability := chooseValue(random, 0.1, 0.5, 0.9)
	addStep := func(name string) {
		h.steps = append(h.steps, step{name: name, seed: random.Uint64(), isPrompt: random.Float64() < promptProbability})
	}
	addRandomSteps := func(count int) {
		if slices.Contains(names, "backup") {
			addStep("backup")
		}
		for range count {
			name := chooseValue(random, names...)
			if addStep(name); name == "restore" {
				for range chooseValue(random, 0, 0, 1, 2) {
					addStep(chooseValue(random, names...))
				}
				addStep("restore finish")
			}
		}
	}
	if addStep("create"); mode == WithRaise {
		addRandomSteps(random.IntN(12))
		addStep("raise")
		addStep("raise")
	}
	addRandomSteps(4 + random.IntN(24))
	return h
}

func generateProfile(random *rand.Rand, mode Mode) profile {
	p := profile{
		level: 4, raisesLevel: mode == WithRaise, reservesCPU: random.IntN(6) == 0, workerCount: chooseValue(random, 2, 3, 3, 3, 4),
		serviceNames:   chooseValue(random, serviceNames[:2], serviceNames[:4], serviceNames[:4], []string{"a", "b", "x", "y"}, serviceNames),
		keyProbability: chooseValue(random, 0, 0.2, 0.8), constraintProbability: chooseValue(random, 0, 0, 0.4),
		globalProbability: chooseValue(random, 0, 0.15, 0.5),
		pace:              pace{action: chooseValue(random, 0.5, 0.8, 1), stop: chooseValue(random, 0.05, 0.5, 1)},
	}
	p.level = cmp.Or(map[Mode]uint32{AtLevel5: 5, WithControls: 5, WithMovesAtLevel5: 5, AtLevel6: 6, WithMoves: 6}[mode], p.level)
	targets := append([]string{namedTarget, pathTarget, sharedTarget}, allTargets...)
	if p.judgesMoves = mode == WithMoves || mode == WithMovesAtLevel5; p.judgesMoves {
		p.reservesCPU, p.globalProbability, targets = true, 0, []string{namedTarget, slotTarget, imageTarget}
	}
	for range chooseValue(random, 1, 1, 2, 2, 3, 4) {
		if target := chooseValue(random, targets...); !slices.Contains(p.targets, target) {
			p.targets = append(p.targets, target)
		}
	}
	return p
}

// Run executes h, adds what it did to statistics, and returns its first violation or nil.
func (h History) Run(statistics *Statistics) *Violation {
	return h.execute(statistics, nil)
}

// execute is Run, and writes the transcript unless that is nil.
func (h History) execute(statistics *Statistics, transcript *bytes.Buffer) *Violation {
	if h.workload != nil {
		return h.runWorkload(statistics, transcript)
	}
	if transcript != nil {
		fmt.Fprintf(transcript, "level %d, %d workers\n", h.profile.level, h.profile.workerCount)
	}
	return runGuarded(h.profile, statistics, transcript, h.runSteps)
}

// FormatTranscript executes h, and returns its commands, faults, starts and final state.
func (h History) FormatTranscript() string {
	var transcript bytes.Buffer
	if violation := h.execute(NewStatistics(), &transcript); violation != nil {
		transcript.WriteString(violation.Error())
	}
	return transcript.String()
}

func (h History) runSteps(w *world) {
	for _, s := range h.steps {
		w.random = rand.New(rand.NewPCG(s.seed, 0))
		w.refreshServices()
		w.statistics.addSteps(s.name, stepFunctions[s.name](w), 1)
		if s.isPrompt {
			w.waitUntilQuiet(maxQuietRounds)
		} else {
			w.runRounds(w.random.IntN(7), h.profile.pace)
		}
	}
	w.random = rand.New(rand.NewPCG(0, 0))
	if !w.isAtLevel4() {
		w.checkLiveness()
	}
	w.cluster.compareReloaded()
}

// runGuarded calls run with a new world, and returns the violation or the panic that ends it.
func runGuarded(p profile, statistics *Statistics, transcript *bytes.Buffer, run func(*world)) (violation *Violation) {
	var w *world
	defer func() {
		if violation = convertPanic(recover()); violation != nil && violation.Kind != Panic && w != nil && transcript != nil {
			w.logState()
		}
	}()
	w = newWorld(p, statistics, transcript)
	run(w)
	return nil
}

// maxShrinkCommands bounds the work of Shrink to a few seconds.
const maxShrinkCommands = 15_000

// Shrink deletes steps of h, and makes others prompt, for as long as a violation of kind remains.
func (h History) Shrink(kind Kind) History {
	statistics := NewStatistics()
	tryReplacement := func(steps []step) bool {
		if statistics.events[commandsEvent] > maxShrinkCommands {
			return false
		}
		violation := History{h.profile, h.workload, steps}.Run(statistics)
		if violation == nil || violation.Kind != kind {
			return false
		}
		h.steps = steps
		return true
	}
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for length := len(h.steps) / 2; length > 0; length /= 2 {
			for end := len(h.steps); end >= length; end = min(end-length, len(h.steps)) {
				hasChanged = tryReplacement(slices.Delete(slices.Clone(h.steps), end-length, end)) || hasChanged
			}
		}
		for index := range h.steps {
			if steps := slices.Clone(h.steps); !steps[index].isPrompt {
				steps[index].isPrompt = true
				hasChanged = tryReplacement(steps) || hasChanged
			}
		}
	}
	return h
}
