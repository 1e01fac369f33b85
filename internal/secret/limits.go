package secret

import "github.com/quorate/quorate/api"

const (
	// FormatVersion is the value of api.SecretPayload.FormatVersion.
	FormatVersion = 1
	// SealedKeyBytes is the size of a sealed share and of api.SecretPayload.RecoverySealedKey: an encapsulated
	// key, a scalar and a tag.
	SealedKeyBytes = 32 + scalarBytes + 16
	// CiphertextOverheadBytes is how much longer a ciphertext is than its value: a nonce and a tag.
	CiphertextOverheadBytes = nonceBytes + 16
	// MaxCiphertextBytes is the size of the ciphertext of the largest value.
	MaxCiphertextBytes = api.MaxSecretBytes + CiphertextOverheadBytes

	// maxBatchBytes bounds an api.SignedBatch. The dealing of a secret with the longest name takes less than 600 bytes.
	maxBatchBytes = api.MaxDealings << 10

	scalarBytes = 32
	nonceBytes  = 12
)
