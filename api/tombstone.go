package api

// TombstonesFeatureLevel is the first feature level at which a removal leaves a Tombstone.
const TombstonesFeatureLevel = 5

// ExactRestoresFeatureLevel is the first feature level at which a restore returns what was removed, or names what is missing.
const ExactRestoresFeatureLevel = 6

// MakeRestore returns the operation that restores the service or the secret of x as it was.
func (x *Tombstone) MakeRestore() *Operation {
	if x.Secret != nil {
		return &Operation{Kind: &Operation_RestoreSecret{RestoreSecret: &RestoreSecret{Name: x.Name, RemovalNumber: x.RemovalNumber}}}
	}
	deploy := &DeployService{Spec: x.Service.CloneVT(), Mode: WriteMode_WRITE_MODE_CREATE, RestoredRemovalNumber: x.RemovalNumber}
	return &Operation{Kind: &Operation_DeployService{DeployService: deploy}}
}

// MakeServicePurge returns the operation that deletes the tombstone of the service name.
func MakeServicePurge(name string) *Operation {
	return &Operation{Kind: &Operation_PurgeService{PurgeService: &PurgeService{Name: name}}}
}

// MakeSecretPurge returns the operation that deletes the tombstone of the secret name.
func MakeSecretPurge(name string) *Operation {
	return &Operation{Kind: &Operation_PurgeSecret{PurgeSecret: &PurgeSecret{Name: name}}}
}

// MakeServiceRemoval returns the operation that removes the service name.
func MakeServiceRemoval(name string) *Operation {
	return &Operation{Kind: &Operation_RemoveService{RemoveService: &RemoveService{Name: name}}}
}

// MakeSecretRemoval returns the operation that removes the secret name.
func MakeSecretRemoval(name string) *Operation {
	return &Operation{Kind: &Operation_RemoveSecret{RemoveSecret: &RemoveSecret{Name: name}}}
}
