package app

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/wire/apijson"
)

// AddTrustFlag defines --trust for an offline check, and returns a function that loads the trust chain from that file
// or else from the operator's configuration.
func (a *App) AddTrustFlag(command *cobra.Command) func() (*certificate.Trust, error) {
	path := command.Flags().String("trust", "", "trust `file` to verify against (default: the operator's configuration)")
	return func() (*certificate.Trust, error) {
		if *path != "" {
			return bootstrap.LoadTrust(*path)
		}
		config, err := a.LoadConfig()
		return config.Trust, err
	}
}

// SaveProof atomically writes proof to path, as an apijson.Proof of format.
func SaveProof(path, format string, proof []byte) error {
	encoded, err := json.Marshal(apijson.Proof{Format: format, Proof: proof})
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(encoded, '\n'), 0o644)
}

// LoadProof returns the proof that SaveProof wrote, if it has format.
func (a *App) LoadProof(path, format string) ([]byte, error) {
	content, err := a.ReadInput(path, maxProofBytes)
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

func saveReceipt(directory string, outcome client.Outcome) error {
	if outcome.Receipt == nil {
		return errors.New("the managers no longer held it")
	}
	return SaveProof(filepath.Join(directory, outcome.CommandID.String()+".receipt"), apijson.ReceiptFormat, api.Encode(outcome.Receipt))
}
