package secret

import "github.com/quorate/quorate/api"

const (
	// FormatVersion is the value of api.SecretPayload.FormatVersion.
	FormatVersion = 1
	// SealedKeyBytes is the size of a sealed share and of api.SecretPayload.RecoverySealedKey: an encapsulated
	// key, a scalar and a tag.
	SealedKeyBytes = 32 + 32 + 16
	// CiphertextOverheadBytes is how much longer a ciphertext is than its value: a nonce and a tag.
	CiphertextOverheadBytes = 12 + 16
	// MaxCiphertextBytes is the size of the ciphertext of the largest value.
	MaxCiphertextBytes = api.MaxSecretBytes + CiphertextOverheadBytes
)
