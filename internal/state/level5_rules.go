package state

// These types have the rules that feature level 6 has replaced. Their methods are in the files level5_*.go, one for each area.

type level5Rules struct{ currentRules }

type level5ContextRules struct{ currentContextRules }
