package certificate

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// Hash is a SHA-256 digest.
type Hash [sha256.Size]byte

// HashTagged hashes the concatenation of parts under tag, which names the format and its version.
func HashTagged(tag string, parts ...[]byte) Hash {
	hasher := sha256.New()
	hasher.Write(append([]byte(tag), 0))
	for _, part := range parts {
		hasher.Write(part)
	}
	var digest Hash
	hasher.Sum(digest[:0])
	return digest
}

// HashGenesis returns the cluster ID of an encoded api.Genesis.
func HashGenesis(encoded []byte) Hash { return HashTagged("quorate/genesis/v1", encoded) }

// HashCommand returns the ID of an encoded api.Command.
func HashCommand(encoded []byte) Hash { return HashTagged("quorate/command-id/v1", encoded) }

// HashTaskSpec returns the hash by which an assignment refers to an encoded api.TaskSpec.
func HashTaskSpec(encoded []byte) Hash { return HashTagged("quorate/task-spec/v1", encoded) }

// IsZero reports whether all bytes of h are zero.
func (h Hash) IsZero() bool { return h == Hash{} }

// String returns the hash in hexadecimal.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(h) {
		return fmt.Errorf("hash %q is not %d hexadecimal digits", text, 2*len(h))
	}
	*h = Hash(decoded)
	return nil
}
