package workerpb

// MaxVolumeStatusBytes is the size of the largest VolumeStatus. A manager ends the stream of a worker that sends a larger one.
const MaxVolumeStatusBytes = 512 << 10
