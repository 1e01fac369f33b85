package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/apijson"
)

func saveProof(path, format string, proof []byte) error {
	encoded, err := json.Marshal(apijson.Proof{Format: format, Proof: proof})
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(encoded, '\n'), 0o644)
}

func (a *app) loadProof(path, format string) ([]byte, error) {
	content, err := a.readInput(path, maxProofBytes)
	if err != nil {
		return nil, err
	}
	var file apijson.Proof
	if err := json.Unmarshal(bytes.TrimPrefix(content, []byte("\ufeff")), &file); err != nil {
		return nil, fmt.Errorf("not a %s file: %w", format, err)
	}
	if file.Format != format {
		return nil, fmt.Errorf("the format is %.64q, expected %q", file.Format, format)
	}
	return file.Proof, nil
}

// newVerifyCommand returns an offline `verify` command. verify returns the JSON and text forms of what a proof shows.
func (a *app) newVerifyCommand(summary, format string, verify func(*certificate.Trust, []byte) (any, string, error)) *cobra.Command {
	command := &cobra.Command{Use: "verify FILE...", Short: summary, Args: cobra.MinimumNArgs(1)}
	loadTrust := a.addTrustFlag(command)
	command.RunE = func(_ *cobra.Command, paths []string) error {
		trust, err := loadTrust()
		if err != nil {
			return err
		}
		documents, lines := make([]any, len(paths)), make([]string, len(paths))
		for index, path := range paths {
			proof, err := a.loadProof(path, format)
			if err == nil {
				documents[index], lines[index], err = verify(trust, proof)
			}
			if err != nil {
				return fmt.Errorf("%s does not verify: %w", path, err)
			}
		}
		return a.printLines(documents, lines...)
	}
	return command
}

func saveReceipt(directory string, outcome client.Outcome) error {
	if outcome.Receipt == nil {
		return errors.New("the managers no longer held it")
	}
	return saveProof(filepath.Join(directory, outcome.CommandID.String()+".receipt"), apijson.ReceiptFormat, api.Encode(outcome.Receipt))
}

func (a *app) newReceiptCommand() *cobra.Command {
	return newGroup("receipt", "Check the receipts that --receipt-dir saves",
		a.newVerifyCommand("Verify, offline, that three managers certified a command's result", apijson.ReceiptFormat, verifyReceipt))
}

func verifyReceipt(trust *certificate.Trust, encoded []byte) (any, string, error) {
	receipt := &api.Receipt{}
	if err := receipt.UnmarshalVT(encoded); err != nil {
		return nil, "", err
	}
	// The unverified checkpoint only selects the manager set that must have signed it.
	claimed, err := certificate.DecodeCheckpoint(receipt.GetCheckpoint().GetCertificate().GetCheckpoint())
	if err != nil {
		return nil, "", err
	}
	managers, err := trust.GetManagers(claimed.Epoch)
	if err != nil {
		return nil, "", err
	}
	result, err := managers.VerifyReceipt(receipt)
	if err != nil {
		return nil, "", err
	}
	var id certificate.Hash
	copy(id[:], result.CommandId)
	outcome := newOutcome(id, result)
	document := describeOutcome(outcome)
	document["cluster_id"], document["epoch"], document["message"] = trust.ClusterID(), claimed.Epoch, result.Message
	line := fmt.Sprintf("valid: command %s was %s at height %d of epoch %d", id, outcome.Status, result.Height, claimed.Epoch)
	if outcome.Err != nil {
		line += ": " + result.Message
	}
	return document, line, nil
}

// verifiedEvidence is misbehavior that a manager's own signatures prove.
type verifiedEvidence struct {
	Manager     string               `json:"manager"`
	Epoch       uint64               `json:"epoch"`
	View        uint64               `json:"view"`
	Description string               `json:"description"`
	Standing    faultySignerStanding `json:"standing"`
	encoded     []byte
}

// faultySignerStanding says whether the signer of evidence is in the current manager set.
type faultySignerStanding string

const (
	standingCurrent  faultySignerStanding = "current"
	standingReplaced faultySignerStanding = "replaced"
	// standingUnknown follows a reconfiguration whose learner took the name and the address of the manager that left.
	// All four get new keys, so the reconfiguration does not show which one that was.
	standingUnknown faultySignerStanding = "unknown"
)

var standingRemarks = map[faultySignerStanding]string{
	standingReplaced: "; that manager has since been replaced",
	standingUnknown:  "; a manager has since been replaced under its own name and address, which may have been this one",
}

// findStanding follows manager index of the first of sets, which are those of consecutive epochs, to the last.
func findStanding(sets []*api.ManagerSet, index int) faultySignerStanding {
	isSame := func(before, after *api.Manager) bool {
		return before.Name == after.Name && before.Address == after.Address
	}
	standing := standingCurrent
	for ; len(sets) > 1; sets = sets[1:] {
		switch before, after := sets[0].Managers, sets[1].Managers; {
		case !isSame(before[index], after[index]):
			return standingReplaced
		case slices.EqualFunc(before, after, isSame):
			standing = standingUnknown
		}
	}
	return standing
}

func (e verifiedEvidence) String() string {
	return fmt.Sprintf("%s %s of epoch %d%s", e.Manager, e.Description, e.Epoch, standingRemarks[e.Standing])
}

func (e verifiedEvidence) provesSame(other verifiedEvidence) bool {
	return e.String() == other.String()
}

func verifyEvidence(trust *certificate.Trust, encoded []byte) (verifiedEvidence, error) {
	misbehavior, err := trust.VerifyEvidence(encoded)
	if err != nil {
		return verifiedEvidence{}, err
	}
	managers, err := trust.GetManagers(misbehavior.Epoch)
	if err != nil {
		return verifiedEvidence{}, err
	}
	name := managers.Set().Managers[misbehavior.FaultySigner].Name
	sets := []*api.ManagerSet{managers.Set()}
	for _, reconfiguration := range trust.ListReconfigurationsSince(misbehavior.Epoch) {
		sets = append(sets, reconfiguration.NextManagers)
	}
	return verifiedEvidence{name, misbehavior.Epoch, misbehavior.View, misbehavior.Description, findStanding(sets, misbehavior.FaultySigner), encoded}, nil
}

func saveEvidence(directory string, items []verifiedEvidence) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	for _, evidence := range items {
		digest := certificate.HashTagged(apijson.EvidenceFormat, evidence.encoded)
		name := fmt.Sprintf("epoch%d-view%d-%x.evidence", evidence.Epoch, evidence.View, digest[:4])
		if err := saveProof(filepath.Join(directory, name), apijson.EvidenceFormat, evidence.encoded); err != nil {
			return err
		}
	}
	return nil
}

func (a *app) newEvidenceCommand() *cobra.Command {
	return newGroup("evidence", "Check the evidence that `status --evidence-dir` saves",
		a.newVerifyCommand("Verify, offline, that a manager signed conflicting messages", apijson.EvidenceFormat,
			func(trust *certificate.Trust, encoded []byte) (any, string, error) {
				evidence, err := verifyEvidence(trust, encoded)
				return evidence, "valid: " + evidence.String(), err
			}))
}
