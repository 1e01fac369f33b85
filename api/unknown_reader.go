package api

// UnknownReaderReason ends the message of a query's rejection if the reader's key has no rights: it was removed or
// suspended, has expired, or was never added. That message starts with "key KEY ". Managers of all releases must return
// equal results, so the text cannot change.
const UnknownReaderReason = "is not an operator of this cluster"
