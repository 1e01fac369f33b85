package api

const (
	// DealingFeatureLevel is the first feature level at which a replacement needs no recovery key. Below it, a cancellation does not
	// retire the staged keys.
	DealingFeatureLevel = 5
	// MaxDealings is the most versions in a DealRequest.
	MaxDealings = 64
)
