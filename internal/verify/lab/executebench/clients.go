package executebench

import (
	"crypto/ecdh"
	"crypto/sha256"
	"fmt"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/state"
)

// administratorName is the operator of the genesis.
const administratorName = "executebench"

// derivePublicKey returns the same key in each run, so that the hashes of two builds can be compared.
func derivePublicKey(name string) []byte {
	key := certificate.NewKeyFromSeed(sha256.Sum256([]byte(name))).Public()
	return key[:]
}

func deriveSealingKey(name string) []byte {
	seed := sha256.Sum256([]byte("sealing " + name))
	return lo.Must(ecdh.X25519().NewPrivateKey(seed[:])).PublicKey().Bytes()
}

func newGenesisState(featureLevel uint32) (*state.State, error) {
	genesis := &api.Genesis{
		FormatVersion: certificate.GenesisVersion, FeatureLevel: featureLevel,
		Managers: &api.ManagerSet{Epoch: 1}, RecoveryKey: deriveSealingKey("recovery"),
		Administrators: []*api.Administrator{{Name: administratorName, Key: derivePublicKey(administratorName)}},
	}
	for index := range certificate.ManagerCount {
		name := fmt.Sprint("manager-", index)
		genesis.Managers.Managers = append(genesis.Managers.Managers, &api.Manager{
			Name: name, Address: name + ".test:7000", SigningKey: derivePublicKey(name), SealingKey: deriveSealingKey(name),
		})
	}
	trust, err := certificate.NewTrust(api.Encode(genesis))
	if err != nil {
		return nil, err
	}
	return state.New(trust)
}

type session struct {
	key, id  []byte
	sequence uint64
	// sendTimesMs holds the send time of each unacknowledged command.
	sendTimesMs []int64
}

// clients simulates one session for each operator in each region. It signs nothing, as execution verifies nothing.
type clients struct {
	clusterID certificate.Hash
	managers  *api.ManagerSet
	sessions  map[[2]string]*session
}

func (c *clients) buildCommand(clockMs int64, operator, region string, operations ...*api.Operation) *api.SignedCommand {
	current := c.sessions[[2]string{operator, region}]
	if current == nil {
		current = &session{key: derivePublicKey(operator), id: fmt.Appendf(nil, "%016d", len(c.sessions))}
		c.sessions[[2]string{operator, region}] = current
	}
	for len(current.sendTimesMs) > 0 && current.sendTimesMs[0] <= clockMs-receiptDelayMs {
		current.sendTimesMs = current.sendTimesMs[1:]
	}
	acknowledgedSequence := current.sequence - uint64(len(current.sendTimesMs))
	current.sequence++
	current.sendTimesMs = append(current.sendTimesMs, clockMs)
	return &api.SignedCommand{Command: api.Encode(&api.Command{
		ClusterId: c.clusterID[:], SignerKey: current.key, SessionId: current.id,
		SessionExpiresAtMs: startTimeMs + sessionLifetimeMs,
		Sequence:           current.sequence, AcknowledgedSequence: acknowledgedSequence, Operations: operations,
	})}
}

// SealSecret implements replay.SecretSealer with zeros of the right sizes, which are the same in each run.
func (c *clients) SealSecret(name string, value []byte, mode api.WriteMode, labels []*api.Label) (*api.Operation, error) {
	setHash := certificate.HashManagerSet(c.managers)
	shares := &api.SecretShares{Epoch: c.managers.GetEpoch(), ManagerSetHash: setHash[:]}
	for range certificate.ManagerCount {
		shares.SealedShares = append(shares.SealedShares, make([]byte, secret.SealedKeyBytes))
	}
	payload := &api.SecretPayload{
		FormatVersion: secret.FormatVersion, Ciphertext: make([]byte, secret.CiphertextOverheadBytes+len(value)),
		KeyCommitment: make([]byte, sha256.Size), RecoverySealedKey: make([]byte, secret.SealedKeyBytes),
	}
	put := &api.PutSecret{Name: name, Mode: mode, Payload: payload, Shares: shares, Labels: labels}
	return &api.Operation{Kind: &api.Operation_PutSecret{PutSecret: put}}, nil
}
