package certificate_test

import (
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// loadExampleReceipt returns what a real verifier has from client.Config.Trust and client.Outcome.Receipt.
func loadExampleReceipt() (*certificate.Trust, *api.Receipt) {
	trust, err := certificate.NewTrust(api.Encode(&api.Genesis{FormatVersion: certificate.GenesisVersion, Managers: newManagerSet(1)}))
	if err != nil {
		panic(err)
	}
	return trust, signReceipt(trust.Current())
}

// Verify a command's receipt offline.
func ExampleManagers_VerifyReceipt() {
	trust, receipt := loadExampleReceipt()

	// The unverified checkpoint only selects the manager set that must have signed it.
	claimed, err := certificate.DecodeCheckpoint(receipt.GetCheckpoint().GetCertificate().GetCheckpoint())
	if err != nil {
		panic(err)
	}
	managers, err := trust.GetManagers(claimed.Epoch)
	if err != nil {
		panic(err)
	}
	result, err := managers.VerifyReceipt(receipt)
	if err != nil {
		panic(err)
	}
	fmt.Printf("command %x was executed at height %d\n", result.CommandId, result.Height)

	// Two signatures prove nothing.
	commit := receipt.Checkpoint.Certificate
	commit.Signatures = commit.Signatures[:2]
	_, err = managers.VerifyReceipt(receipt)
	fmt.Println(err)
	// Output:
	// command 02 was executed at height 7
	// receipt: certificate has valid signatures of 2 distinct managers, expected 3
}

// Follow the replacement of a manager, which three managers of the old set have certified.
func ExampleTrust_Extend() {
	trust, _ := loadExampleReceipt()
	reconfiguration := signReconfiguration(trust.Current(), newManagerSet(2))

	extended, err := trust.Extend(reconfiguration)
	if err != nil {
		panic(err)
	}
	fmt.Println("epoch", trust.Current().Epoch(), "is followed by epoch", extended.Current().Epoch())
	// Output: epoch 1 is followed by epoch 2
}
