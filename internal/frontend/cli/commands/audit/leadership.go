package audit

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/wire/roundtrip"
)

// roundTrips compares the certified round trips between the managers with those in their committed reports.
type roundTrips struct {
	names               [certificate.ManagerCount]string
	certified, measured roundtrip.Matrix
}

// newRoundTrips returns the round trips of cluster.
func newRoundTrips(cluster *api.ClusterInfo) *roundTrips {
	trips := &roundTrips{certified: roundtrip.NewMatrix(cluster.RoundTripsUs)}
	var measurements roundtrip.Measurements
	for index, reporter := range cluster.Reporters {
		trips.names[index] = cluster.Managers.Managers[index].Name
		copy(measurements[index][:], reporter.RoundTripsUs)
	}
	trips.measured = measurements.Combine()
	return trips
}

// formatLink returns the names of the ends of link.
func (r *roundTrips) formatLink(link int) string {
	ends := roundtrip.Links[link]
	return r.names[ends[0]] + "-" + r.names[ends[1]]
}

// formatRoundTrip returns roundTripUs in milliseconds.
func formatRoundTrip(roundTripUs uint32) string {
	if roundTripUs == 0 {
		return "unknown"
	}
	return fmt.Sprintf("%.1f ms", float64(roundTripUs)/1000)
}

// describeRise returns a warning if round trips have become longer than the certified ones, and otherwise "". A faulty
// manager can lengthen only its own links, so the warning names each manager that all of those links share.
func (r *roundTrips) describeRise() string {
	var links []string
	shared := slices.Clone(r.names[:])
	for link, ends := range roundtrip.Links {
		if !roundtrip.HasDrifted(r.certified[link], r.measured[link]) {
			continue
		}
		links = append(links, fmt.Sprintf("%s from %s to %s",
			r.formatLink(link), formatRoundTrip(r.certified[link]), formatRoundTrip(r.measured[link])))
		shared = slices.DeleteFunc(shared, func(name string) bool { return name != r.names[ends[0]] && name != r.names[ends[1]] })
	}
	if links == nil {
		return ""
	}
	warning := "round trips have risen above the certified ones: " + strings.Join(links, ", ") + "."
	if len(shared) > 0 {
		warning += " " + strings.Join(shared, " or ") + " could cause that alone, to gain longer deadlines."
	}
	return warning
}

// leaderRole says whether a manager leads, and why.
type leaderRole struct {
	Name string `json:"name"`
	// DistanceUs is the sum of its two longest certified round trips.
	DistanceUs uint32 `json:"distance_us"`
	Role       string `json:"role"`
	// Exclusions holds the unverified claims of the managers that do not hand over to it.
	Exclusions []string `json:"exclusions"`
}

var rolesByRank = [certificate.ManagerCount]string{
	"takes turns", "takes turns", "leads if one of the first two cannot", "leads briefly, as a last resort",
}

// listLeaderRoles returns the managers by rank, or by index while the round trips are not certified.
func (c *ClusterStatus) listLeaderRoles() []leaderRole {
	certified := roundtrip.NewMatrix(c.cluster.GetRoundTripsUs())
	if !certified.IsComplete() {
		certified = roundtrip.Matrix{}
	}
	var roles []leaderRole
	for rank, index := range certified.RankManagers() {
		role := leaderRole{Name: c.trust.Current().Set().Managers[index].Name, Role: "ranked by measurements", Exclusions: []string{}}
		if certified.IsComplete() {
			role.DistanceUs, role.Role = certified.GetDistance(index), rolesByRank[rank]
		}
		for _, report := range c.reports {
			peers := report.Status.GetPeers()
			found := slices.IndexFunc(peers, func(peer *api.PeerStatus) bool { return int(peer.GetIndex()) == index })
			if found >= 0 && peers[found].GetLeadershipNote() != "" {
				role.Exclusions = append(role.Exclusions, report.Manager.Name+" says: "+truncateClaim(peers[found].LeadershipNote))
			}
		}
		roles = append(roles, role)
	}
	return roles
}

func (c *ClusterStatus) describeDrift() string {
	if c.cluster == nil {
		return ""
	}
	rise := newRoundTrips(c.cluster).describeRise()
	if rise == "" {
		return ""
	}
	return rise + " If the network has changed, run `quorate round-trips certify`."
}

func (c *ClusterStatus) printLeadership(writer io.Writer) error {
	fmt.Fprintln(writer, "\nWho may lead, by the sum of the two longest certified round trips:")
	table := output.NewTable("NAME", "DISTANCE", "ROLE", "EXCLUSIONS (UNVERIFIED)")
	for _, role := range c.listLeaderRoles() {
		table.AddRow(role.Name, formatRoundTrip(role.DistanceUs), role.Role, strings.Join(role.Exclusions, "; "))
	}
	err := table.Write(writer)
	if drift := c.describeDrift(); drift != "" {
		output.PrintLine(writer, "Warning: %s", drift)
	}
	return err
}
