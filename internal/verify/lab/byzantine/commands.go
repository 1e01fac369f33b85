package byzantine

import (
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/pool"
	"github.com/quorate/quorate/internal/verify/lab/adversary"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// censor keeps the target's commands from the manager, whose blocks are then valid and timely without them.
type censor struct{ omissionFault }

func (c *censor) getCommandDelay(signed *api.SignedCommand) time.Duration {
	if decodeSigner(signed) == c.mode.behavior.TargetKey {
		return adversary.Never
	}
	return 0
}

// decodeSigner returns the zero key if signed is malformed.
func decodeSigner(signed *api.SignedCommand) (key certificate.PublicKey) {
	if command := (&api.Command{}); command.UnmarshalVT(signed.GetCommand()) == nil {
		copy(key[:], command.SignerKey)
	}
	return key
}

// ForgedService is the name of the service that ForgeCommands and ForgeAssignments try to start.
const ForgedService = "forged"

// commandForger proposes and gossips commands that no operator has signed.
type commandForger struct {
	omissionFault
	gossipedAt  time.Time
	gossipCount uint64
}

func newCommandForger(base omissionFault) strategy {
	f := &commandForger{omissionFault: base}
	f.filter.BuildInvalidPayload = func(view uint64) []byte {
		return api.Encode(&statepb.Payload{Commands: []*api.SignedCommand{f.forgeCommand(view / certificate.ManagerCount)}})
	}
	return f
}

// forgeCommand signs a deployment with the manager's key. It names that key as the signer if variant is even, and
// otherwise that of the first administrator.
func (f *commandForger) forgeCommand(variant uint64) *api.SignedCommand {
	clusterID, ownKey := f.epoch.trust.ClusterID(), f.epoch.signer.Key.Public()
	expiry := time.Now().Add(time.Minute).Truncate(time.Second).UnixMilli()
	spec := &api.ServiceSpec{Name: ForgedService, Task: &api.TaskSpec{Image: ForgedService}}
	command := &api.Command{
		ClusterId: clusterID[:], SignerKey: ownKey[:], SessionId: make([]byte, 16), Sequence: 1, SessionExpiresAtMs: expiry, DeadlineAtMs: expiry,
		Operations: []*api.Operation{{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}}},
	}
	if variant%2 == 1 {
		command.SignerKey = f.epoch.trust.Genesis().Administrators[0].Key
	}
	return certificate.SignCommand(f.epoch.signer.Key, command)
}

func (f *commandForger) handleTick(now time.Time) {
	if now.Sub(f.gossipedAt) < forgedCommandInterval {
		return
	}
	f.gossipedAt = now
	f.gossipCount++
	gossip := api.Encode(&statepb.Gossip{Commands: []*api.SignedCommand{f.forgeCommand(f.gossipCount)}})
	for _, index := range f.epoch.listPeers() {
		f.faulty.countAction(ForgedCommands, f.epoch.sendToPeer(index, &peerpb.PeerMessage{Gossip: gossip}))
	}
}

// largeCommandCensor keeps the commands that travel apart from their blocks away from the manager.
type largeCommandCensor struct{ omissionFault }

func (*largeCommandCensor) getCommandDelay(signed *api.SignedCommand) time.Duration {
	if pool.IsLarge(signed) {
		return adversary.Never
	}
	return 0
}
