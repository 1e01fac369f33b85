package compose

import "github.com/quorate/quorate/api"

// countsCompletions reports whether cluster counts the completed tasks of a service, which feature level 1 does not.
func countsCompletions(cluster *api.ClusterInfo) bool { return cluster.GetFeatureLevel() > 1 }
