package secret

// These let tests play a writer that does not follow SealWithFingerprint.
var (
	SealWithKey     = sealWithKey
	SealFingerprint = sealFingerprint
	SplitKey        = splitKey
)
