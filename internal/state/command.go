package state

import (
	"bytes"
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// SessionIDSize is the size of api.Command.SessionId.
const SessionIDSize = 16

// SessionKey identifies a client session. The expiry is part of the identity, so that a session cannot be
// reopened after its record has been deleted.
type SessionKey struct {
	Signer      certificate.PublicKey
	ID          [SessionIDSize]byte
	ExpiresAtMs int64
}

// Command is a decoded command. Nothing modifies it after DecodeCommand.
type Command struct {
	ID      certificate.Hash
	Session SessionKey
	Signer  certificate.PublicKey
	Signed  *api.SignedCommand
	Body    *api.Command
	// FieldCount is the number of fields in Body, nested ones included.
	FieldCount int
	// unknownFieldError is set if Body has a field that the schema does not define. Execution rejects such a command.
	unknownFieldError error
}

// DecodeCommand checks the shape of signed. The caller must verify the signature before it passes the command
// to Execute.
func DecodeCommand(clusterID certificate.Hash, signed *api.SignedCommand) (*Command, error) {
	encoded := signed.GetCommand()
	if len(encoded) > api.MaxCommandBytes {
		return nil, fmt.Errorf("command has %d bytes, limit %d", len(encoded), api.MaxCommandBytes)
	}
	body := &api.Command{}
	fields, err := api.DecodeSummarized(encoded, body, api.MaxMessageFields)
	if err != nil {
		return nil, fmt.Errorf("command: %w", err)
	}
	switch {
	case !bytes.Equal(body.ClusterId, clusterID[:]):
		return nil, fmt.Errorf("command is for cluster %.32x, expected %s", body.ClusterId, clusterID)
	case len(body.SignerKey) != len(certificate.PublicKey{}):
		return nil, fmt.Errorf("command has a signer_key of %d bytes, expected %d", len(body.SignerKey), len(certificate.PublicKey{}))
	case len(body.SessionId) != SessionIDSize:
		return nil, fmt.Errorf("command has a session_id of %d bytes, expected %d", len(body.SessionId), SessionIDSize)
	case body.AcknowledgedSequence >= body.Sequence:
		return nil, fmt.Errorf("command has sequence %d, expected more than acknowledged_sequence %d", body.Sequence, body.AcknowledgedSequence)
	case body.Sequence-body.AcknowledgedSequence > api.MaxUnacknowledgedCommands:
		return nil, fmt.Errorf("command has sequence %d and acknowledged_sequence %d, limit %d apart",
			body.Sequence, body.AcknowledgedSequence, api.MaxUnacknowledgedCommands)
	}
	signer := certificate.PublicKey(body.SignerKey)
	return &Command{
		ID:      certificate.HashCommand(encoded),
		Session: SessionKey{Signer: signer, ID: [SessionIDSize]byte(body.SessionId), ExpiresAtMs: body.SessionExpiresAtMs},
		Signer:  signer,
		// The copy drops unknown fields, with which a relay could make an honest leader's payload exceed its limits.
		Signed:            &api.SignedCommand{Command: encoded, Signature: signed.Signature},
		Body:              body,
		FieldCount:        fields.Count,
		unknownFieldError: fields.UnknownFieldError,
	}, nil
}
