package audit

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/wire/apijson"
)

// verifiedEvidence is misbehavior that a manager's own signatures prove.
type verifiedEvidence struct {
	Manager     string           `json:"manager"`
	Epoch       uint64           `json:"epoch"`
	View        uint64           `json:"view"`
	Description string           `json:"description"`
	Membership  membershipStatus `json:"standing"`
	encoded     []byte
}

// membershipStatus says whether the signer of evidence is in the current manager set.
type membershipStatus string

const (
	membershipCurrent  membershipStatus = "current"
	membershipReplaced membershipStatus = "replaced"
	// membershipUnknown follows a reconfiguration whose learner took the name and the address of the manager that left.
	// All four get new keys, so the reconfiguration does not show which one that was.
	membershipUnknown membershipStatus = "unknown"
)

var membershipRemarks = map[membershipStatus]string{
	membershipReplaced: "; that manager has since been replaced",
	membershipUnknown:  "; a manager has since been replaced under its own name and address, which may have been this one",
}

// findMembershipStatus follows manager index of the first of sets, which are those of consecutive epochs, to the last.
func findMembershipStatus(sets []*api.ManagerSet, index int) membershipStatus {
	isSame := func(before, after *api.Manager) bool {
		return before.Name == after.Name && before.Address == after.Address
	}
	status := membershipCurrent
	for ; len(sets) > 1; sets = sets[1:] {
		switch before, after := sets[0].Managers, sets[1].Managers; {
		case !isSame(before[index], after[index]):
			return membershipReplaced
		case slices.EqualFunc(before, after, isSame):
			status = membershipUnknown
		}
	}
	return status
}

func (e verifiedEvidence) String() string {
	return fmt.Sprintf("%s %s of epoch %d%s", e.Manager, e.Description, e.Epoch, membershipRemarks[e.Membership])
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
	return verifiedEvidence{name, misbehavior.Epoch, misbehavior.View, misbehavior.Description, findMembershipStatus(sets, misbehavior.FaultySigner), encoded}, nil
}

func saveEvidence(directory string, items []verifiedEvidence) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	for _, evidence := range items {
		digest := certificate.HashTagged(apijson.EvidenceFormat, evidence.encoded)
		name := fmt.Sprintf("epoch%d-view%d-%x.evidence", evidence.Epoch, evidence.View, digest[:4])
		if err := app.SaveProof(filepath.Join(directory, name), apijson.EvidenceFormat, evidence.encoded); err != nil {
			return err
		}
	}
	return nil
}

// NewEvidenceCommand returns `quorate evidence`.
func NewEvidenceCommand(a *app.App) *cobra.Command {
	return app.NewGroup("evidence", "Check the evidence that `status --evidence-dir` saves",
		newVerifyCommand(a, "Verify, offline, that a manager signed conflicting messages", apijson.EvidenceFormat,
			func(trust *certificate.Trust, encoded []byte) (any, string, error) {
				evidence, err := verifyEvidence(trust, encoded)
				return evidence, "valid: " + evidence.String(), err
			}))
}
