package component

import (
	"bytes"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/verify/lab/clock"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/wire/delta"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/guard"
)

// recordMilestone omits the milestones of the setup phase.
func (p *Process) recordMilestone(at clock.Time, milestone history.Milestone) {
	if p.recordsMilestones.Load() {
		p.History.Append(history.Record{Time: at, Milestone: &milestone})
	}
}

func (p *Process) recordBlockMilestones(commit manager.Commit) {
	record := func(kind history.MilestoneKind, at clock.Time) {
		p.recordMilestone(at, history.Milestone{Kind: kind, View: commit.Checkpoint.View, Height: commit.Checkpoint.Height})
	}
	record(history.MilestoneExecutionStarted, clock.ConvertTime(commit.ExecutionStartedAt))
	record(history.MilestoneExecutionFinished, clock.ConvertTime(commit.ExecutionFinishedAt))
	record(history.MilestoneCommitted, clock.ConvertTime(commit.CommittedAt))
}

// observeManager returns network, changed to record when commands arrive, and when blocks leave and arrive.
func (p *Process) observeManager(network transport.Network) transport.Network {
	if !p.Plan.RecordsPhases {
		return network
	}
	network = observeStreams(network, transport.ChannelClient, func(certificate.PublicKey) streamObserver {
		return streamObserver{onReceive: p.recordCommandArrivals}
	})
	return observeStreams(network, transport.ChannelPeer, func(certificate.PublicKey) streamObserver {
		return streamObserver{
			onSend: func(message api.Message) {
				sent, _ := message.(*peerpb.PeerMessage)
				p.recordBlockTransfer(history.MilestoneBlockSent, sent.GetBlock())
			},
			onReceive: func(encoded []byte) {
				if received := (&peerpb.PeerMessage{}); api.DecodeBounded(encoded, received) == nil {
					p.recordBlockTransfer(history.MilestoneBlockReceived, received.Block)
				}
			},
		}
	})
}

func (p *Process) recordCommandArrivals(encoded []byte) {
	now, request := clock.Now(), &api.ClientRequest{}
	if api.DecodeBounded(encoded, request) != nil {
		return
	}
	for _, command := range request.Commands {
		id := certificate.HashCommand(command.Command)
		p.recordMilestone(now, history.Milestone{Kind: history.MilestoneCommandReceived, Command: history.NewID(id[:])})
	}
}

// recordBlockTransfer does nothing if block is nil.
func (p *Process) recordBlockTransfer(kind history.MilestoneKind, block *peerpb.Block) {
	if block == nil {
		return
	}
	if header, err := certificate.DecodeHeader(block.GetHeader().GetHeader()); err == nil {
		p.recordMilestone(clock.Now(), history.Milestone{Kind: kind, View: header.View, Height: header.Height})
	}
}

// observeConcentrator returns network, changed to record when assignment updates are passed on to workers.
func (p *Process) observeConcentrator(network transport.Network) transport.Network {
	if !p.Plan.RecordsPhases {
		return network
	}
	return observeStreams(network, transport.ChannelWorker, func(worker certificate.PublicKey) streamObserver {
		recorder := &updateRecorder{process: p, template: history.Milestone{Kind: history.MilestoneUpdateForwarded, WorkerKey: history.NewID(worker[:])}}
		return streamObserver{onSend: func(message api.Message) {
			if forwarded, isForwarded := message.(*transport.Encoded); isForwarded {
				recorder.recordUpdate(forwarded.Data)
			}
		}}
	})
}

// observeAgent returns network, changed to record when assignment updates of the first manager set arrive.
func (p *Process) observeAgent(network transport.Network, workerIndex int, key certificate.PublicKey) transport.Network {
	if !p.Plan.RecordsPhases {
		return network
	}
	return observeStreams(network, transport.ChannelWorker, func(peer certificate.PublicKey) streamObserver {
		index := slices.IndexFunc(p.Plan.Trust.Current().Set().Managers, func(member *api.Manager) bool { return bytes.Equal(member.SigningKey, peer[:]) })
		template := history.Milestone{Kind: history.MilestoneUpdateReceived, WorkerKey: history.NewID(key[:]), Worker: workerIndex, Manager: index}
		return streamObserver{onReceive: (&updateRecorder{process: p, template: template}).recordUpdate}
	})
}

// updateRecorder follows the deltas of one worker's stream, and records the height of each assignment update.
type updateRecorder struct {
	process  *Process
	template history.Milestone

	mutex sync.Mutex
	base  delta.Base
}

// recordUpdate ignores a message without an assignment update.
func (r *updateRecorder) recordUpdate(encoded []byte) {
	if !hasAssignmentUpdate(encoded) {
		return
	}
	now, response := clock.Now(), &workerpb.WorkerResponse{}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if api.DecodeBounded(encoded, response) != nil || r.base.Expand(response, guard.MaxAssignmentBytes) != nil || response.AssignmentUpdate == nil {
		return
	}
	if checkpoint, err := certificate.DecodeCheckpoint(response.AssignmentUpdate.GetCertificate().GetCheckpoint()); err == nil {
		milestone := r.template
		milestone.Height = checkpoint.Height
		r.process.recordMilestone(now, milestone)
	}
}

// hasAssignmentUpdate reports whether an encoded workerpb.WorkerResponse has one, whole or as a delta. It decodes no field.
func hasAssignmentUpdate(encoded []byte) bool {
	const updateFieldNumber, deltaFieldNumber = 2, 6
	for {
		number, _, length := protowire.ConsumeField(encoded)
		if length < 0 || number == updateFieldNumber || number == deltaFieldNumber {
			return length > 0
		}
		encoded = encoded[length:]
	}
}
