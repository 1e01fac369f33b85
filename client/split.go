package client

import "github.com/quorate/quorate/api"

// The limits of the cluster on the work of one command, with a margin.
const (
	maxCommandOperations = 4096
	// maxCommandStoredBytes bounds the specs and secrets that a command moves to or from tombstones, each with storedOverheadBytes.
	maxCommandStoredBytes = 30 << 20
	storedOverheadBytes   = 2 << 10
	// maxCommandMounts bounds the mounts of the replicas that a command adds.
	maxCommandMounts = 16 << 10
)

// OperationGroup is operations that belong in one command.
type OperationGroup struct {
	Operations []*api.Operation
	// StoredBytes is the size of the spec or the secret that they remove or restore: see MeasureSecret.
	StoredBytes int

	mountCount int
}

// MeasureSecret returns the OperationGroup.StoredBytes of secret.
func MeasureSecret(secret *api.SecretInfo) int {
	size := secret.SizeVT()
	for _, version := range secret.GetVersions() {
		size += int(version.CiphertextBytes) + storedOverheadBytes
	}
	return size
}

// SplitCommands returns the operations of groups, in their order, as the fewest commands that are within the limits of the cluster.
func SplitCommands(groups []OperationGroup) (commands [][]*api.Operation) {
	type cost [5]int
	limits, total := cost{maxCommandOperations, maxOperationBytes, maxOperationFields, maxCommandStoredBytes, maxCommandMounts}, cost{}
	for _, group := range groups {
		encoded := api.Encode(&api.Command{Operations: group.Operations})
		// A group that cannot be decoded is refused when its command is sent.
		fieldCount, _ := api.DecodeCounted(encoded, &api.Command{})
		added, fits := cost{len(group.Operations), len(encoded), fieldCount, group.StoredBytes + storedOverheadBytes, group.mountCount}, len(commands) > 0
		for index := range total {
			total[index] += added[index]
			fits = fits && total[index] <= limits[index]
		}
		if !fits {
			commands, total = append(commands, nil), added
		}
		commands[len(commands)-1] = append(commands[len(commands)-1], group.Operations...)
	}
	return commands
}
