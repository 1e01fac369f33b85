package certificate

const (
	// DomainDealing is the signing domain of api.DealingBatch, in the epoch that a replacement ends.
	DomainDealing Domain = "quorate/dealing/v1"
	// DomainAcceptance is the signing domain of api.AcceptanceBatch, in the staged epoch.
	DomainAcceptance Domain = "quorate/acceptance/v1"
)
