package api

import "crypto/sha256"

// PreconditionsFeatureLevel is the first feature level that accepts Command.Preconditions.
const PreconditionsFeatureLevel = 4

// RestrictToCluster returns p, or nil if the feature level of cluster has no preconditions.
func (p *Preconditions) RestrictToCluster(cluster *ClusterInfo) *Preconditions {
	if cluster.GetFeatureLevel() < PreconditionsFeatureLevel {
		return nil
	}
	return p
}

// HashSecret returns the digest of a secret in Preconditions. payloadDigest is that of its newest version.
func HashSecret(payloadDigest []byte, labels []*Label) []byte {
	return hashMessage(&SecretInfo{Labels: labels, Versions: []*SecretVersionInfo{{Digest: payloadDigest}}})
}

// HashOperator returns the digest of an operator in Preconditions.
func HashOperator(operator *Operator) []byte { return hashMessage(operator) }

// HashWorker returns the digest of a worker in Preconditions. It covers only what commands set.
func HashWorker(spec *WorkerSpec, availability Availability) []byte {
	return hashMessage(&WorkerInfo{
		Spec: &WorkerSpec{Key: spec.GetKey(), Region: spec.GetRegion(), Labels: spec.GetLabels()}, Availability: availability,
	})
}

func hashMessage(message Message) []byte {
	digest := sha256.Sum256(Encode(message))
	return digest[:]
}

// ExpectService requires that the service name is still as in info, apart from scaling, or absent if info is nil.
func (p *Preconditions) ExpectService(name string, info *ServiceInfo) {
	p.Services = append(p.Services, &ServiceRevision{Name: name, Id: info.GetId(), Revision: info.GetRevision()})
}

// ExpectSecret requires that the secret name still has the value and the labels of info, or is absent if info is nil.
func (p *Preconditions) ExpectSecret(name string, info *SecretInfo) {
	expected := &ObjectDigest{Name: name}
	if versions := info.GetVersions(); len(versions) > 0 {
		expected.Digest = HashSecret(versions[len(versions)-1].Digest, info.Labels)
	}
	p.Secrets = append(p.Secrets, expected)
}

// ExpectOperator requires that the operator name still equals operator, or is absent if operator is nil.
func (p *Preconditions) ExpectOperator(name string, operator *Operator) {
	expected := &ObjectDigest{Name: name}
	if operator != nil {
		expected.Digest = HashOperator(operator)
	}
	p.Operators = append(p.Operators, expected)
}

// ExpectWorker requires that a worker still has the key, the region, the labels and the availability of info.
func (p *Preconditions) ExpectWorker(info *WorkerInfo) {
	p.Workers = append(p.Workers, &ObjectDigest{Name: info.GetSpec().GetName(), Digest: HashWorker(info.GetSpec(), info.GetAvailability())})
}
