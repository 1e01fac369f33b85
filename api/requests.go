package api

// MaxCanceledRequests is the most ClientRequest.CanceledIds that a manager heeds in one message.
const MaxCanceledRequests = 512
