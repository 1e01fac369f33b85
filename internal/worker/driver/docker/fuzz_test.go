package docker

import (
	"bytes"
	"encoding/json"
	"net/netip"
	"testing"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/worker/network/overlay"
)

func FuzzDecodeRecord(f *testing.F) {
	f.Add(string(lo.Must(json.Marshal(record{
		FormatVersion: recordVersion, ID: 1, Service: "web", StopSignal: "15", HealthCheck: &api.HealthCheck{Command: []string{"true"}},
		Attachment: &overlay.Attachment{Address: netip.MustParseAddr("127.0.0.2"), Networks: []string{"front"}},
	}))))
	f.Fuzz(func(t *testing.T, label string) {
		decoded, err := decodeRecord(label)
		if err != nil {
			return
		}
		encoded := lo.Must(json.Marshal(decoded))
		again, err := decodeRecord(string(encoded))
		if err != nil || again.getIdentity() != decoded.getIdentity() || !bytes.Equal(lo.Must(json.Marshal(again)), encoded) {
			t.Fatalf("%s decodes to %+v with the error %v", encoded, again, err)
		}
	})
}
