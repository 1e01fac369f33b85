package link

// KeyLimitPrefix starts the api.Readiness.Reason of a manager that is ready, except for the stream's key.
const KeyLimitPrefix = "key limit: "
