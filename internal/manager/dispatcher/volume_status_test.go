package dispatcher

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/replica"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/link/linktest"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/guard"
)

func TestStoreKeyNeedsItsSignatureOfTheStreamsWorker(t *testing.T) {
	trust, storeKey := managertest.NewChain(t).Trust, certificate.GenerateKey()
	d := &Dispatcher{config: Config{GetStatus: func() replica.Status { return replica.Status{Trust: trust} }}}
	_, stream := linktest.NewPipe(t.Context(), certificate.PublicKey{1}, certificate.PublicKey{2})
	defer stream.Close()
	served, publicKey := d.newSession(t.Context(), &workerStream{stream: stream}), storeKey.Public()
	verifyProof := func(proof []byte) error {
		return served.verifyStoreKey(&workerpb.VolumeStatus{Store: &api.VolumeStoreStatus{Key: publicKey[:]}, PossessionProof: proof})
	}
	for _, proof := range [][]byte{
		nil, storeKey.ProvePossession(trust.ClusterID(), certificate.PublicKey{3}), storeKey.ProvePossession(certificate.Hash{}, stream.PeerKey()),
	} {
		require.Error(t, verifyProof(proof))
		require.Nil(t, served.storeKey)
	}
	require.NoError(t, verifyProof(storeKey.ProvePossession(trust.ClusterID(), stream.PeerKey())))
	require.Equal(t, publicKey[:], served.storeKey)
	require.NoError(t, served.verifyStoreKey(&workerpb.VolumeStatus{Store: &api.VolumeStoreStatus{Problem: "absent"}}))
	require.Nil(t, served.storeKey)
}

func TestWorkerAcceptsTheLargestAssignmentWithCopies(t *testing.T) {
	const mountCount, maxMarkerBytes = 64, 64 << 10
	task := &workerpb.AssignedTask{
		Id: math.MaxUint64, Service: strings.Repeat("s", spec.MaxNameLength), Slot: math.MaxUint32, SpecHash: make([]byte, len(certificate.Hash{})),
		Address: 1, Held: true, RequiredVolumeMask: math.MaxUint64, AdoptedVolumeMask: math.MaxUint64, CopyIds: make([]uint64, mountCount),
		ChecksImageVolumes: true, RunsToCompletion: true,
	}
	assignment := &workerpb.Assignment{Tasks: slices.Repeat([]*workerpb.AssignedTask{task}, store.MaxWorkerTasks)}
	// The shortest options have the most fields for their bytes.
	definition := &api.VolumeDefinition{Options: slices.Repeat([]*api.Label{{Key: "k", Value: "v"}}, 128)}
	order := &statepb.CopyOrder{Marker: &statepb.CopyMarker{Volumes: []*statepb.MarkedVolume{{Definition: definition}}}}
	assignment.CopyOrders = slices.Repeat([]*statepb.CopyOrder{order}, (store.MaxAssignedOrderBytes+maxMarkerBytes)/order.SizeVT())
	name := strings.Repeat("n", store.MaxStoreMoveBytes/store.MaxStoreMovingCopies/4)
	moved := &statepb.MovedCopy{InstanceKey: 1, SourceCopyId: 1, Marker: &statepb.CopyMarker{CopyId: 1, Version: 1, IsMoving: true, Volumes: []*statepb.MarkedVolume{
		{Definition: &api.VolumeDefinition{Name: name, Source: name, Stack: name, Origin: name, Pattern: name}, Numbers: []uint32{1}},
	}}}
	assignment.Moves = slices.Repeat([]*statepb.MoveOrder{{
		Id: 1, Phase: 1, SourceWorkerKey: task.SpecHash, TargetWorkerKey: task.SpecHash, TargetAddress: name, TargetPort: 1, BandwidthLimit: 1, Copies: []*statepb.MovedCopy{moved},
	}}, store.MaxStoreMovingCopies)
	_, err := guard.DecodeAssignmentUpdate(&workerpb.AssignmentUpdate{
		Assignment: api.Encode(assignment), Certificate: &api.CommitCertificate{Checkpoint: new(certificate.Checkpoint).Encode()},
	})
	require.NoError(t, err)
}
