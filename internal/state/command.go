package state

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/schema"
	"github.com/quorate/quorate/internal/wire/statepb"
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
	// fieldError is set if a field is unknown or malformed at FeatureLevel. Execution rejects such a command.
	fieldError   error
	level1Fields schema.Summary
}

var (
	commandType = schema.LoadMessage(FeatureLevel, "Command")
	reportType  = schema.LoadMessage(FeatureLevel, "Report")

	errMalformedField = fmt.Errorf("the command has a malformed field or more than %d fields", api.MaxMessageFields)
)

// decodeBody sets Body and the summaries of its fields. Whether it fails depends only on the fields of level 1, so
// a command that a manager holds stays decodable when the level rises.
func (c *Command) decodeBody(encoded []byte) (err error) {
	if c.level1Fields, err = level1Command.Summarize(encoded, api.MaxMessageFields); err != nil {
		return err
	}
	c.Body, c.FieldCount = &api.Command{}, c.level1Fields.FieldCount
	if c.level1Fields.UnknownFieldError == nil {
		return c.Body.UnmarshalVT(encoded)
	}
	if fields, err := commandType.Summarize(encoded, api.MaxMessageFields); err == nil && c.Body.UnmarshalVT(encoded) == nil {
		c.FieldCount, c.fieldError = fields.FieldCount, fields.UnknownFieldError
		return nil
	}
	c.Body, c.fieldError = &api.Command{}, errMalformedField
	return c.Body.UnmarshalVT(level1Command.RemoveUnknownFields(encoded))
}

// DecodeReport decodes a report of at most maxFields fields. It refuses an unknown field, on which a later release
// would act when it replays the log. See also GetReportLevel.
func DecodeReport(encoded []byte, maxFields int) (*statepb.Report, error) {
	fields, err := reportType.Summarize(encoded, maxFields)
	if err := cmp.Or(err, fields.UnknownFieldError); err != nil {
		return nil, err
	}
	report := &statepb.Report{}
	return report, report.UnmarshalVT(encoded)
}

// DecodeCommand checks the shape of signed. The caller must verify the signature before it passes the command
// to Execute.
func DecodeCommand(clusterID certificate.Hash, signed *api.SignedCommand) (*Command, error) {
	encoded := signed.GetCommand()
	if len(encoded) > api.MaxCommandBytes {
		return nil, fmt.Errorf("command has %d bytes, limit %d", len(encoded), api.MaxCommandBytes)
	}
	// The copy drops unknown fields, with which a relay could make an honest leader's payload exceed its limits.
	command := &Command{Signed: &api.SignedCommand{Command: encoded, Signature: signed.GetSignature()}}
	if err := command.decodeBody(encoded); err != nil {
		return nil, fmt.Errorf("command: %w", err)
	}
	body := command.Body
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
	command.ID, command.Signer = certificate.HashCommand(encoded), certificate.PublicKey(body.SignerKey)
	command.Session = SessionKey{Signer: command.Signer, ID: [SessionIDSize]byte(body.SessionId), ExpiresAtMs: body.SessionExpiresAtMs}
	return command, nil
}
