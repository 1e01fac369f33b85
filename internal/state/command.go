package state

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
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
	// FieldCount is the number of fields in Body, nested ones included. It depends on the release, so it only estimates
	// local costs. Whatever managers must agree on uses State.CountFields.
	FieldCount int
	// earlierFieldCounts holds the FieldCount of each level below schemaLevel.
	earlierFieldCounts [FeatureLevel]int32
	// chargeLevel is 0, or the level by whose fields the command is charged. See OverrideCharge.
	chargeLevel uint32
	// fieldError is set if a field is unknown or malformed at FeatureLevel. Execution rejects such a command.
	fieldError error
	// schemaLevel is the feature level from which every level up to FeatureLevel decodes the command alike.
	schemaLevel uint32
}

var errMalformedField = fmt.Errorf("the command has a malformed field or more than %d fields", api.MaxMessageFields)

// decodeBody sets Body and the summary of its fields as level defines them. Whether it fails depends only on the
// fields of level 1, so a command that a manager holds stays decodable when the level rises.
func (c *Command) decodeBody(encoded []byte, level uint32) error {
	level1Fields, err := commandTypes[1].Summarize(encoded, api.MaxMessageFields)
	if err != nil {
		return err
	}
	fields := level1Fields
	c.schemaLevel = 1
	for err == nil && fields.UnknownFieldError != nil && c.schemaLevel < level {
		c.earlierFieldCounts[c.schemaLevel] = int32(fields.FieldCount)
		c.schemaLevel++
		fields, err = commandTypes[c.schemaLevel].Summarize(encoded, api.MaxMessageFields)
	}
	if err == nil {
		known := encoded
		if fields.UnknownFieldError != nil {
			known = commandTypes[c.schemaLevel].RemoveUnknownFields(encoded)
		}
		c.Body, c.FieldCount, c.fieldError = &api.Command{}, fields.FieldCount, fields.UnknownFieldError
		err = c.Body.UnmarshalVT(known)
	}
	if err == nil || c.schemaLevel == 1 {
		return err
	}
	// The command may be malformed at earlier levels too, which changes their counts.
	var earlier Command
	if err := earlier.decodeBody(encoded, c.schemaLevel-1); err != nil {
		return err
	}
	c.earlierFieldCounts = earlier.earlierFieldCounts
	c.earlierFieldCounts[c.schemaLevel-1] = int32(earlier.FieldCount)
	c.Body, c.FieldCount, c.fieldError = &api.Command{}, level1Fields.FieldCount, errMalformedField
	return c.Body.UnmarshalVT(commandTypes[1].RemoveUnknownFields(encoded))
}

// DecodeReport decodes a report of at most maxFields fields. It refuses an unknown field, on which a later release
// would act when it replays the log. See also GetReportLevel.
func DecodeReport(encoded []byte, maxFields int) (*statepb.Report, error) {
	fields, err := reportTypes[FeatureLevel].Summarize(encoded, maxFields)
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
	if err := command.decodeBody(encoded, FeatureLevel); err != nil {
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

// ListTargets returns the target of each operation, as its event names it.
func (c *Command) ListTargets() []string {
	targets := make([]string, len(c.Body.Operations))
	for index, operation := range c.Body.Operations {
		targets[index] = getTarget(operation)
	}
	return targets
}
