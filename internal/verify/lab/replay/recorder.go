package replay

import (
	"errors"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/verify/lab/clock"
	"github.com/quorate/quorate/internal/verify/lab/history"
)

// outcomeRecorder writes outcomes to the history, with each proof and trust chain once.
type outcomeRecorder struct {
	history         *history.Writer
	receiptInterval uint64

	mutex       sync.Mutex
	checkpoints map[history.ID]bool
	epoch       uint64
}

func describeError(err error) string {
	if err == nil {
		return ""
	}
	text := err.Error()
	return text[:min(len(text), maxErrorBytes)]
}

func (o *outcomeRecorder) recordCommand(command *history.Command, dueAt clock.Time, outcome client.Outcome, trust *certificate.Trust) history.Status {
	now := clock.Now()
	command.Latency, command.Status, command.Error = now-dueAt, history.Status(outcome.Status), describeError(outcome.Err)
	command.ID = history.NewID(outcome.CommandID[:])
	if result := outcome.Result; result != nil {
		command.Height, command.Index, command.Code = result.Height, result.Index, result.Code
		if len(result.ServiceVersions) > 0 {
			command.ServiceVersion = result.ServiceVersions[0]
		}
	}
	if receipt := outcome.Receipt; receipt.GetCheckpoint() != nil {
		encoded := receipt.Checkpoint.GetCertificate().GetCheckpoint()
		if ancestors := receipt.Checkpoint.GetAncestors(); len(ancestors) > 0 {
			encoded = ancestors[0]
		}
		// A checkpoint that does not decode leaves an ID without a proof, which the checker reports.
		checkpoint, _ := certificate.DecodeCheckpoint(encoded)
		command.Checkpoint = history.NewCheckpointID(&checkpoint)
		if command.Height%o.receiptInterval == 0 {
			command.Receipt = api.Encode(&api.Receipt{Result: receipt.Result, Path: receipt.Path})
			o.recordProof(command.Checkpoint, receipt.Checkpoint, trust)
		}
	}
	o.history.Append(history.Record{Time: now, Command: command})
	return command.Status
}

func (o *outcomeRecorder) recordProof(checkpoint history.ID, proof *api.CheckpointProof, trust *certificate.Trust) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if epoch := trust.Current().Epoch(); epoch > o.epoch {
		o.epoch = epoch
		o.history.Append(history.Record{Trust: trust.Encode()})
	}
	if !o.checkpoints[checkpoint] {
		o.checkpoints[checkpoint] = true
		o.history.Append(history.Record{Proof: api.Encode(proof)})
	}
}

func (o *outcomeRecorder) recordRead(request history.Request, dueAt clock.Time, result *api.QueryResult, height uint64, err error) history.Status {
	now := clock.Now()
	read := &history.Read{Request: request, Height: height}
	read.Latency = now - dueAt
	if _, isRejected := errors.AsType[*client.RejectedError](err); isRejected {
		read.Status = history.StatusRejected
	} else if err != nil {
		read.Status, read.Error = history.StatusRefused, describeError(err)
	} else {
		read.Status = history.StatusApplied
		if len(result.Services) > 0 {
			read.Service = summarizeService(result.Services[0])
		}
	}
	o.history.Append(history.Record{Time: now, Read: read})
	return read.Status
}

func summarizeService(info *api.ServiceInfo) history.Service {
	spec := info.GetSpec()
	return history.Service{Name: spec.GetName(), Image: spec.GetTask().GetImage(), Replicas: spec.GetReplicas(), Version: info.Version}
}
