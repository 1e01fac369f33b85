package trace

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/lab/adversary"
	"github.com/quorate/quorate/internal/verify/lab/byzantine"
)

// The values of Fault.Action.
const (
	ActionKill       = "kill"
	ActionPause      = "pause"
	ActionPartition  = "partition"
	ActionWipe       = "wipe"
	ActionRollback   = "rollback"
	ActionByzantine  = "byzantine"
	ActionCrashTasks = "crash-tasks"
	// ActionReplace is the action of a replace-manager event.
	ActionReplace = TypeReplaceManager
)

// BehaviorCensor is the behavior that takes a victim.
const BehaviorCensor = "censor"

// Behaviors lists the values of Fault.Behavior that need no strategy.
var Behaviors = byzantine.ListBehaviors()

// Fault holds the fields of a fault event.
type Fault struct {
	Action string `json:"action,omitempty"`
	Target Target `json:"target,omitempty"`
	// DurationMs is 0 for a fault that lasts until the end.
	DurationMs float64 `json:"duration_ms,omitempty"`
	Behavior   string  `json:"behavior,omitempty"`
	DelayMs    float64 `json:"delay_ms,omitempty"`
	// Victim is the operator that censor targets. Its name is fixed by the formats of traces and histories.
	Victim string `json:"victim,omitempty"`
	// Strategy is required by the behavior byzantine.CustomStrategy.
	Strategy *adversary.Strategy `json:"strategy,omitempty"`
}

// Duration returns DurationMs.
func (f *Fault) Duration() time.Duration { return toDuration(f.DurationMs) }

// Delay returns DelayMs.
func (f *Fault) Delay() time.Duration { return toDuration(f.DelayMs) }

// Validate checks the fault against fleet.
func (f *Fault) Validate(fleet *Fleet, workers WorkerIndexes) error {
	if err := f.Target.validate(fleet, workers); err != nil {
		return err
	}
	switch f.Action {
	case ActionKill, ActionPause, ActionPartition:
	case ActionWipe, ActionRollback, ActionByzantine, ActionReplace:
		if !f.Target.isManager() {
			return fmt.Errorf("the target of %s must be a manager, not %q", f.Action, f.Target)
		}
	case ActionCrashTasks:
		if f.Target.isManager() {
			return fmt.Errorf("the target of %s must be workers or a region, not %q", f.Action, f.Target)
		}
	default:
		return fmt.Errorf("unknown fault action %q", f.Action)
	}
	if (f.Behavior == byzantine.CustomStrategy) != (f.Strategy != nil) {
		return fmt.Errorf("behavior is %q, but a fault has a strategy if and only if its behavior is %q", f.Behavior, byzantine.CustomStrategy)
	}
	if f.Action == ActionByzantine && f.Strategy == nil && !slices.Contains(Behaviors, f.Behavior) {
		return fmt.Errorf("behavior is %q, expected one of %q", f.Behavior, Behaviors)
	}
	if f.Behavior == BehaviorCensor && f.Victim == "" {
		return fmt.Errorf("behavior %s needs a victim", f.Behavior)
	}
	if err := checkMilliseconds("delay_ms", f.DelayMs); err != nil {
		return err
	}
	return checkMilliseconds("duration_ms", f.DurationMs)
}

// CheckCensorTarget fails for a censor whose victim is not one of operators, because it would censor nothing.
func (f *Fault) CheckCensorTarget(operators []string) error {
	if f.Behavior == BehaviorCensor && !slices.Contains(operators, f.Victim) {
		return fmt.Errorf("the victim of %s is %q, which sends no command in the trace", f.Behavior, f.Victim)
	}
	return nil
}

// ParseFault parses ACTION:TARGET[:BEHAVIOR[:DELAY|VICTIM|FILE]][@START[+DURATION]], for example
// byzantine:manager:2:slow@10s+0. A fault without START belongs to the setup phase.
// The caller validates the result.
func ParseFault(text string) (Event, error) {
	description, schedule, isScheduled := strings.Cut(text, "@")
	fields := strings.Split(description, ":")
	if len(fields) >= 3 && fields[1] != string(TargetLeader) && fields[1] != string(TargetFollower) {
		fields = slices.Replace(fields, 1, 3, fields[1]+":"+fields[2])
	}
	if len(fields) < 2 || len(fields) > 4 || len(fields) > 2 && fields[0] != ActionByzantine {
		return Event{}, fmt.Errorf("fault %q is not ACTION:TARGET[:BEHAVIOR[:DELAY|VICTIM|FILE]][@START[+DURATION]]", text)
	}
	fields = append(fields, "", "")
	event := Event{Type: TypeFault, Phase: PhaseSetup, Fault: Fault{Action: fields[0], Target: Target(fields[1]), Behavior: fields[2]}}
	if event.Action == ActionReplace {
		event.Type = TypeReplaceManager
	}
	if isScheduled {
		event.Phase = PhaseRun
	}
	delay := fields[3]
	if event.Behavior == BehaviorCensor {
		event.Victim, delay = fields[3], ""
	}
	if event.Behavior == byzantine.CustomStrategy && fields[3] != "" {
		strategy, err := adversary.LoadStrategy(fields[3])
		if err != nil {
			return Event{}, err
		}
		event.Strategy, delay = strategy, ""
	}
	start, duration, _ := strings.Cut(schedule, "+")
	for field, value := range map[*float64]string{&event.AtMs: start, &event.DurationMs: duration, &event.DelayMs: delay} {
		if value == "" {
			continue
		}
		parsed, err := time.ParseDuration(value)
		if err != nil {
			return Event{}, fmt.Errorf("fault %q: %w", text, err)
		}
		*field = ToMilliseconds(parsed)
	}
	return event, nil
}

// Endpoint is a manager, a worker or, if it is neither, a client.
type Endpoint struct {
	Region    string
	IsManager bool
	Manager   int
	Worker    string
}

// Target selects the endpoints that a fault affects.
type Target string

// The targets that depend on the current view. They contain no endpoint until they are resolved to a manager.
const (
	TargetLeader   Target = "leader"
	TargetFollower Target = "follower"
)

// NewManagerTarget returns the target that selects manager index.
func NewManagerTarget(index int) Target { return Target("manager:" + strconv.Itoa(index)) }

// ResolveView replaces TargetLeader and TargetFollower by the manager that has that role in view.
func (t Target) ResolveView(view uint64) Target {
	switch t {
	case TargetLeader:
		return NewManagerTarget(int(view % certificate.ManagerCount))
	case TargetFollower:
		return NewManagerTarget(int((view + 2) % certificate.ManagerCount))
	}
	return t
}

// Contains reports whether the target selects endpoint.
func (t Target) Contains(endpoint Endpoint) bool {
	switch kind, value, _ := strings.Cut(string(t), ":"); kind {
	case "manager":
		return endpoint.IsManager && value == strconv.Itoa(endpoint.Manager)
	case "region":
		return value == endpoint.Region
	case "workers":
		for name := range strings.SplitSeq(value, ",") {
			if name == endpoint.Worker || endpoint.Worker != "" && name == endpoint.Region {
				return true
			}
		}
	}
	return false
}

// ListManagers returns the indexes of the managers that the target selects.
func (t Target) ListManagers(fleet *Fleet) []int {
	var indexes []int
	for index := range certificate.ManagerCount {
		if t.Contains(fleet.GetManagerEndpoint(index)) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// IsSingleManager reports whether the target selects one manager by its index.
func (t Target) IsSingleManager() bool { return strings.HasPrefix(string(t), "manager:") }

// MaySelectManager reports whether the target is manager index, or can resolve to it.
func (t Target) MaySelectManager(index int) bool {
	return t == TargetLeader || t == TargetFollower || t == NewManagerTarget(index)
}

func (t Target) isManager() bool { return t.ResolveView(0).IsSingleManager() }

func (t Target) validate(fleet *Fleet, workers WorkerIndexes) error {
	switch kind, value, _ := strings.Cut(string(t), ":"); {
	case t.isManager():
		if len(t.ResolveView(0).ListManagers(fleet)) == 0 {
			return fmt.Errorf("target %q needs a manager index from 0 to %d", t, certificate.ManagerCount-1)
		}
	case kind == "region":
		return fleet.checkRegion(value)
	case kind == "workers":
		for name := range strings.SplitSeq(value, ",") {
			if _, found := workers[name]; !found && fleet.checkRegion(name) != nil {
				return fmt.Errorf("the target names worker %q, which is not in the fleet", name)
			}
		}
	default:
		return fmt.Errorf("target is %q, expected leader, follower, manager:INDEX, region:NAME or workers:NAME,NAME", t)
	}
	return nil
}
