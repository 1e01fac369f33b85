package history

// MilestoneKind is a point on the path from a command to its effect.
type MilestoneKind uint8

// The kinds, in the order of the path. A manager records all but the last two.
const (
	// MilestoneCommandReceived has Command.
	MilestoneCommandReceived MilestoneKind = iota + 1
	// MilestoneBlockSent and the next four have View and Height.
	MilestoneBlockSent
	MilestoneBlockReceived
	MilestoneExecutionStarted
	MilestoneExecutionFinished
	MilestoneCommitted
	// MilestoneUpdateForwarded is recorded by a concentrator. It has the Height and the WorkerKey of an assignment update.
	MilestoneUpdateForwarded
	// MilestoneUpdateReceived is recorded by an agent. It also has Worker, and the Manager that has sent the update.
	MilestoneUpdateReceived
)

// Milestone records that a command, its block or an assignment update has reached a point. It serves only the
// measurement of phases, and no check of a promise.
type Milestone struct {
	Kind      MilestoneKind `json:"kind"`
	Command   ID            `json:"command,omitempty"`
	View      uint64        `json:"view,omitempty"`
	Height    uint64        `json:"height,omitempty"`
	WorkerKey ID            `json:"worker_key,omitempty"`
	Worker    int           `json:"worker,omitempty"`
	Manager   int           `json:"manager,omitempty"`
}
