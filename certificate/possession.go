package certificate

// DomainPossession is the signing domain of a proof that the signer holds the private key of a key that is about to gain rights.
const DomainPossession Domain = "quorate/possession/v1"

// ProvePossession returns the consent of k to its registration by registrarKey: a join token's key, or a manager's current key.
func (k *PrivateKey) ProvePossession(clusterID Hash, registrarKey PublicKey) []byte {
	return k.Sign(Scope{Domain: DomainPossession, ClusterID: clusterID}, registrarKey[:])
}

// VerifyPossession reports whether proof is the result of ProvePossession for the private key of encodedKey.
func VerifyPossession(encodedKey []byte, clusterID Hash, registrarKey PublicKey, proof []byte) bool {
	key, err := ParsePublicKey(encodedKey)
	return err == nil && key.Verify(Scope{Domain: DomainPossession, ClusterID: clusterID}, registrarKey[:], proof)
}
