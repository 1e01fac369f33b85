package api

import "cmp"

// LoggingFeatureLevel is the first feature level with ContainerSpec.Logging.
const LoggingFeatureLevel = 5

// ResolveDriver returns the name of the log driver, which by default is that of Docker.
func (l *Logging) ResolveDriver() string { return cmp.Or(l.GetDriver(), "json-file") }

// WritesLocalFiles reports whether the driver only writes files in the container's own directory.
func (l *Logging) WritesLocalFiles() bool {
	return l.ResolveDriver() == "json-file" || l.ResolveDriver() == "local"
}
