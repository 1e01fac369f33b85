package manager

// MaxLeaseStaleness is for the external tests.
const MaxLeaseStaleness = maxLeaseStaleness
