package link

import (
	"bytes"
	"errors"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/fuzzing"
	"github.com/quorate/quorate/internal/wire/link/linktest"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
)

func FuzzGreeting(f *testing.F) {
	epoch := linktest.NewEpoch(f)
	next, clusterID := epoch.Replace(f, 3, 9).Trust, epoch.Trust.ClusterID()
	hello := api.Encode(&streampb.Hello{ProtocolVersion: ProtocolVersion, ClusterId: clusterID[:], Epoch: 1})
	welcome := api.Encode(&streampb.Welcome{Reconfigurations: next.ListReconfigurationsSince(1)})
	f.Add(fuzzing.NewMask(hello), fuzzing.NewMask(welcome))
	f.Fuzz(func(t *testing.T, helloMask, welcomeMask []byte) {
		// receiveBytes returns a stream whose next message is encoded.
		receiveBytes := func(encoded []byte) transport.Stream {
			receiver, sender := linktest.NewPipe(t.Context(), certificate.PublicKey{}, epoch.SigningKeys[0].Public())
			message := &streampb.Hello{}
			message.ProtoReflect().SetUnknown(encoded)
			sender.Send(message)
			return receiver
		}
		mutatedHello := fuzzing.ApplyMask(hello, helloMask)
		if Accept(receiveBytes(mutatedHello), next, func() error { return nil }) == nil && !bytes.Contains(mutatedHello, clusterID[:]) {
			t.Fatalf("the Hello %x of another cluster was accepted", mutatedHello)
		}
		err := greeting{trust: epoch.Trust}.greetManager(t.Context(), receiveBytes(fuzzing.ApplyMask(welcome, welcomeMask)), func(*streampb.Welcome) error { return nil })
		if reconfiguration, found := errors.AsType[*ReconfigurationError](err); found && reconfiguration.Trust.Current().Hash() != next.Current().Hash() {
			t.Fatalf("the forged manager set %v was accepted", reconfiguration.Trust.Current().Set())
		}
	})
}
