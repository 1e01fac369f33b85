package trace

import (
	"fmt"
	"time"
)

// The values of a line's type field.
const (
	TypeFleet          = "fleet"
	TypeDeploy         = "deploy"
	TypeScale          = "scale"
	TypeRemove         = "remove"
	TypeDrain          = "drain"
	TypeActivate       = "activate"
	TypeSecret         = "secret"
	TypeRead           = "read"
	TypeReplaceManager = "replace-manager"
	TypeFault          = "fault"
)

// The values of an event's phase field.
const (
	PhaseSetup = "setup"
	PhaseRun   = "run"
)

// BulkOperator is the operator whose commands disturb the others. The report also gives the latencies without it.
const BulkOperator = "bulk"

// The values of Event.Volume.
const (
	VolumeLocal  = "local"
	VolumeShared = "shared"
)

// LookupVariable is the key in Event.Env of a name that the tasks resolve on each of their networks.
const LookupVariable = "LOOKUP"

// Event is any line of a trace but the first. The numbers of a command are not validated, because a trace
// may hold commands that the cluster must reject.
type Event struct {
	Type     string  `json:"type"`
	Phase    string  `json:"phase"`
	AtMs     float64 `json:"at_ms"`
	Operator string  `json:"operator,omitempty"`
	Region   string  `json:"region,omitempty"`

	Service           string            `json:"service,omitempty"`
	Image             string            `json:"image,omitempty"`
	Replicas          *int64            `json:"replicas,omitempty"`
	CPUMillis         int64             `json:"cpu_millis,omitempty"`
	MemoryMiB         int64             `json:"memory_mib,omitempty"`
	Constraints       []string          `json:"constraints,omitempty"`
	Env               map[string]string `json:"env,omitempty"`
	Secrets           []string          `json:"secrets,omitempty"`
	Networks          []string          `json:"networks,omitempty"`
	UpdateParallelism *int64            `json:"update_parallelism,omitempty"`
	Worker            string            `json:"worker,omitempty"`
	Name              string            `json:"name,omitempty"`
	SizeBytes         int64             `json:"size_bytes,omitempty"`
	OfflineRestart    bool              `json:"offline_restart,omitempty"`
	IsContainer       bool              `json:"container,omitempty"`
	// Volume is VolumeLocal or VolumeShared for a container that writes a volume. Its service must have one replica.
	Volume string `json:"volume,omitempty"`

	Fault
}

// At returns the time from the start of the phase until the event.
func (e *Event) At() time.Duration { return toDuration(e.AtMs) }

// IsCommand reports whether the event is a signed command.
func (e *Event) IsCommand() bool { return e.Type != TypeRead && !e.IsFault() }

// IsFault reports whether the event is a fault or a manager replacement, which no client of the trace sends.
func (e *Event) IsFault() bool { return e.Type == TypeFault || e.Type == TypeReplaceManager }

// validate checks the event and fills in its default region.
func (e *Event) validate(fleet *Fleet, workers WorkerIndexes) error {
	if e.Phase != PhaseSetup && e.Phase != PhaseRun {
		return fmt.Errorf("phase is %q, expected %q or %q", e.Phase, PhaseSetup, PhaseRun)
	}
	if e.Volume != "" && (e.Volume != VolumeLocal && e.Volume != VolumeShared || !e.IsContainer) {
		return fmt.Errorf("volume is %q, expected %q or %q together with container", e.Volume, VolumeLocal, VolumeShared)
	}
	if err := checkMilliseconds("at_ms", e.AtMs); err != nil {
		return err
	}
	switch e.Type {
	case TypeReplaceManager:
		e.Action = ActionReplace
		return e.Validate(fleet, workers)
	case TypeFault:
		return e.Validate(fleet, workers)
	case TypeSecret:
		if e.SizeBytes < 0 || e.SizeBytes > maxSecretBytes {
			return fmt.Errorf("size_bytes is %d, expected 0 to %d", e.SizeBytes, maxSecretBytes)
		}
	case TypeScale:
		if e.Replicas == nil {
			return fmt.Errorf("the scale of service %q has no replicas", e.Service)
		}
	case TypeDeploy, TypeRemove, TypeDrain, TypeActivate, TypeRead:
	default:
		return fmt.Errorf("unknown event type %q", e.Type)
	}
	if e.Operator == "" {
		return fmt.Errorf("the %s event has no operator", e.Type)
	}
	if e.Region == "" {
		e.Region = fleet.Regions[0]
	}
	return fleet.checkRegion(e.Region)
}
