package workerpb

// MaxVolumeStatusBytes is the size of the largest VolumeStatus. A manager ends the stream of a worker that sends a larger one.
const MaxVolumeStatusBytes = 512 << 10

// SecretPostponedError is the SecretReply.Error of a manager that has the share, and whose send window has had no room for it in time.
const SecretPostponedError = "the manager is overloaded, and has postponed the reply"

// MaxUnservedPorts is the largest length of UnservedPorts.Ports. A manager ignores further ones.
const MaxUnservedPorts = 128
