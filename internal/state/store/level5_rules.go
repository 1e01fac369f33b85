package store

// level5Rules has the rules that feature level 6 has replaced. Its methods are in the files level5_*.go, one for each area.
type level5Rules struct{ currentRules }
