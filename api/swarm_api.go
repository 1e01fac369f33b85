package api

// A container with ContainerSpec.SwarmApi has the socket SwarmAPISocketName in SwarmAPIDirectory.
const (
	SwarmAPIDirectory  = "/run/quorate"
	SwarmAPISocketName = "docker.sock"
)

// SwarmAPIFeatureLevel is the first feature level with ContainerSpec.SwarmApi.
const SwarmAPIFeatureLevel = 5
