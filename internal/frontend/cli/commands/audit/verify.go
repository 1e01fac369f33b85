package audit

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/wire/apijson"
)

// newVerifyCommand returns an offline `verify` command. verify returns the JSON and text forms of what a proof shows.
func newVerifyCommand(a *app.App, summary, format string, verify func(*certificate.Trust, []byte) (any, string, error)) *cobra.Command {
	command := &cobra.Command{Use: "verify FILE...", Short: summary, Args: cobra.MinimumNArgs(1)}
	loadTrust := a.AddTrustFlag(command)
	command.RunE = func(_ *cobra.Command, paths []string) error {
		trust, err := loadTrust()
		if err != nil {
			return err
		}
		documents, lines := make([]any, len(paths)), make([]string, len(paths))
		for index, path := range paths {
			proof, err := a.LoadProof(path, format)
			if err == nil {
				documents[index], lines[index], err = verify(trust, proof)
			}
			if err != nil {
				return fmt.Errorf("%s does not verify: %w", path, err)
			}
		}
		return a.PrintLines(documents, lines...)
	}
	return command
}

// NewReceiptCommand returns `quorate receipt`.
func NewReceiptCommand(a *app.App) *cobra.Command {
	return app.NewGroup("receipt", "Check the receipts that --receipt-dir saves",
		newVerifyCommand(a, "Verify, offline, that three managers certified a command's result", apijson.ReceiptFormat, verifyReceipt))
}

func verifyReceipt(trust *certificate.Trust, encoded []byte) (any, string, error) {
	receipt := &api.Receipt{}
	if err := receipt.UnmarshalVT(encoded); err != nil {
		return nil, "", err
	}
	epoch, err := certificate.GetReceiptEpoch(receipt)
	if err != nil {
		return nil, "", err
	}
	managers, err := trust.GetManagers(epoch)
	if err != nil {
		return nil, "", err
	}
	result, err := managers.VerifyReceipt(receipt)
	if err != nil {
		return nil, "", err
	}
	var id certificate.Hash
	copy(id[:], result.CommandId)
	outcome := client.DescribeResult(id, result)
	document := app.DescribeOutcome(outcome)
	document["cluster_id"], document["epoch"], document["message"] = trust.ClusterID(), epoch, result.Message
	line := fmt.Sprintf("valid: command %s was %s at height %d of epoch %d", id, outcome.Status, result.Height, epoch)
	if outcome.Status == client.StatusRejected {
		line += ": " + result.Message
	}
	return document, line, nil
}
