package docker

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/network/overlay"
)

const (
	// ownerLabel marks the containers of one worker, and the volumes that any worker has created.
	ownerLabel = "quorate.owner"
	// recordLabel holds a record as JSON.
	recordLabel = "quorate.record"
	// serviceLabel and taskLabel are for `docker ps --filter` and log collectors.
	serviceLabel = "quorate.service"
	taskLabel    = "quorate.task"
	// addressLabel holds the address of a task, which the engine does not know.
	addressLabel = "quorate.address"

	recordVersion = 2
)

// record is what a later driver needs to adopt a container. The engine stores it with the container, so the two cannot
// disagree after a crash.
type record struct {
	FormatVersion   int              `json:"format_version"`
	ID              uint64           `json:"id"`
	Service         string           `json:"service"`
	Slot            uint32           `json:"slot"`
	SpecHash        certificate.Hash `json:"spec_hash"`
	StopSignal      string           `json:"stop_signal"`
	StopDelay       time.Duration    `json:"stop_delay_ns"`
	StopGracePeriod time.Duration    `json:"stop_grace_period_ns"`
	HasTerminal     bool             `json:"has_terminal,omitempty"`
	// HealthCheck includes what the image contributes. It is nil if the task is not probed.
	HealthCheck *api.HealthCheck `json:"health_check,omitempty"`
	// FilesDirectory holds the task's secrets and configs, if it has any.
	FilesDirectory string `json:"files_directory,omitempty"`
	// Attachment is nil for a container outside the overlay.
	Attachment *overlay.Attachment `json:"attachment,omitempty"`
	// Volumes are the container's named volumes.
	Volumes []string `json:"volumes,omitempty"`
	// WritesSharedVolume is the result of driver.WritesSharedVolume. Releases up to 0.3.0 omit it.
	WritesSharedVolume *bool `json:"writes_shared_volume,omitempty"`
	// HasExtensibleStopDelay is that of the spec. Releases up to 0.5.0 omit it, and do not record whether StopDelay is the default.
	HasExtensibleStopDelay *bool `json:"has_extensible_stop_delay,omitempty"`
	// GPUMask is that of driver.Task.
	GPUMask uint64 `json:"gpu_mask,omitempty"`
	// WasHealthy is that of driver.Task.
	WasHealthy bool `json:"was_healthy,omitempty"`
	// LogOffset is the size of the task's log at the creation of the container, if the task has run before.
	LogOffset int64 `json:"log_offset,omitempty"`
	// HasLogServer is the result of hasLogServer. Releases up to 0.5.0 omit it.
	HasLogServer bool `json:"has_log_server,omitempty"`
	// HasInitGate is set if the gate remains as the container's init.
	HasInitGate bool `json:"has_init_gate,omitempty"`
	// BootID and EngineInstance are those with which the container was started or, in saveRecord's copy, last seen
	// running. Each is empty if it is unknown.
	BootID         string `json:"boot_id,omitempty"`
	EngineInstance string `json:"engine_instance,omitempty"`
	// MainProcess is the result of identifyProcess for the main process, once a driver has seen it. Only saveRecord's copy has it.
	MainProcess string `json:"main_process,omitempty"`
}

func (r *record) getIdentity() driver.Identity {
	return driver.Identity{ID: r.ID, Service: r.Service, Slot: r.Slot, SpecHash: r.SpecHash}
}

// getAddress returns the Address of driver.Task, or 0 for a container outside the overlay.
func (r *record) getAddress() uint32 {
	if r.Attachment == nil || !r.Attachment.Address.Is4() {
		return 0
	}
	return binary.BigEndian.Uint32(r.Attachment.Address.AsSlice())
}

func decodeRecord(label string) (decoded record, err error) {
	err = json.Unmarshal([]byte(label), &decoded)
	if err == nil && decoded.FormatVersion != recordVersion && decoded.FormatVersion != level2RecordVersion {
		err = fmt.Errorf("format version is %d, expected %d", decoded.FormatVersion, recordVersion)
	}
	return decoded, err
}

// getContainerName is unique to a task of this worker, so the engine itself refuses a second container for it.
func (d *Driver) getContainerName(r *record) string {
	return fmt.Sprintf("%s.%d.%d.%s", r.Service, r.Slot, r.ID, d.owner)
}
