package api

// A container with ContainerSpec.SwarmApi has the socket SwarmAPISocketName in SwarmAPIDirectory.
const (
	SwarmAPIDirectory  = "/run/quorate"
	SwarmAPISocketName = "docker.sock"
)
