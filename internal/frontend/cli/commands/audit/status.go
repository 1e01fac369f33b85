package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/apijson"
)

// suspicion is one manager's unverified claim about another.
type suspicion struct {
	Suspect string `json:"suspect"`
	By      string `json:"by"`
	Reason  string `json:"reason"`
}

// ClusterStatus separates what is certified, what each manager claims, and what evidence proves.
type ClusterStatus struct {
	trust *certificate.Trust
	// cluster is nil if there is no quorum.
	cluster    *api.ClusterInfo
	reports    []client.ManagerReport
	suspicions []suspicion
	evidence   []verifiedEvidence
}

// NewStatusCommand returns `quorate status`.
func NewStatusCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the cluster, its managers, who suspects whom, and proven misbehavior",
		Args:  cobra.NoArgs,
	}
	evidenceDirectory := command.Flags().String("evidence-dir", "", "`directory` in which to save verified evidence")
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
		// The read comes first, because it follows reconfigurations.
		cluster, readErr := conn.GetCluster(ctx)
		status := NewClusterStatus(cluster, conn.Client.GetManagerStatuses(ctx), conn.Client.Trust())
		if *evidenceDirectory != "" {
			if err := saveEvidence(*evidenceDirectory, status.evidence); err != nil {
				return err
			}
		}
		if err := a.Print(status.describe(readErr), func() error { return status.printText(a, readErr) }); err != nil {
			return err
		}
		return readErr
	})
	return command
}

// NewClusterStatus collects the suspicions in reports, and verifies their evidence. cluster may be nil.
func NewClusterStatus(cluster *api.ClusterInfo, reports []client.ManagerReport, trust *certificate.Trust) *ClusterStatus {
	status := &ClusterStatus{trust: trust, cluster: cluster, reports: reports, suspicions: []suspicion{}, evidence: []verifiedEvidence{}}
	for _, report := range reports {
		// An honest manager suspects at most one peer, so a faulty manager gets one line too.
		peers := report.Status.GetPeers()
		if index := slices.IndexFunc(peers, func(peer *api.PeerStatus) bool {
			return peer.GetSuspicion() != "" && int(peer.Index) < len(reports)
		}); index >= 0 {
			status.suspicions = append(status.suspicions, suspicion{
				Suspect: reports[peers[index].Index].Manager.Name, By: report.Manager.Name, Reason: truncateClaim(peers[index].Suspicion),
			})
		}
		encodedEvidence := report.Status.GetEvidence()
		for _, encoded := range encodedEvidence[:min(len(encodedEvidence), maxEvidencePerManager)] {
			evidence, err := verifyEvidence(trust, encoded)
			if err == nil && !slices.ContainsFunc(status.evidence, evidence.provesSame) {
				status.evidence = append(status.evidence, evidence)
			}
		}
	}
	return status
}

// truncateClaim bounds text that a single manager chose.
func truncateClaim(text string) string { return fmt.Sprintf("%.*s", maxClaimRunes, text) }

// DescribeManagers returns the members of the status document that need no quorum.
func (c *ClusterStatus) DescribeManagers() output.Object {
	return output.Object{
		"cluster_id": c.trust.ClusterID(),
		"epoch":      c.trust.Current().Epoch(),
		"suspicions": c.suspicions,
		"evidence":   c.evidence,
		"managers": lists.Map(c.reports, func(report client.ManagerReport) output.Object {
			manager := output.Object{"name": report.Manager.Name, "address": report.Manager.Address}
			if report.Err != nil {
				manager["error"] = report.Err.Error()
				return manager
			}
			claims := apijson.ConvertMessage(report.Status)
			delete(claims, "evidence")
			manager["unverified"] = claims
			return manager
		}),
	}
}

func (c *ClusterStatus) describe(readErr error) output.Object {
	document := c.DescribeManagers()
	if document["quorum"] = readErr == nil; errors.Is(readErr, client.ErrUnknownKey) {
		document["quorum"] = nil
	}
	document["leadership"], document["round_trip_warning"] = c.listLeaderRoles(), c.describeDrift()
	if readErr != nil {
		document["error"] = readErr.Error()
	} else {
		document["cluster"] = apijson.ConvertMessage(c.cluster)
	}
	return document
}

func addFleetRows(summary *output.Table, fleet *api.FleetSummary) {
	services := fmt.Sprint(fleet.GetServices())
	if problems := output.DescribeCounts(
		output.NamedCount{Count: fleet.GetDegradedServices(), State: "degraded"},
		output.NamedCount{Count: fleet.GetPausedRollouts(), State: "with a paused rollout"},
	); problems != nil {
		services += " (" + strings.Join(problems, ", ") + "; see `quorate service ls`)"
	}
	summary.AddRow("Services:", services)
	summary.AddRow("Workers:", fmt.Sprintf("%d (%d down)", fleet.GetWorkers(), fleet.GetDownWorkers()))
	tasks := []string{fmt.Sprintf("%d running, %d starting, %d stopping, %d pending",
		fleet.GetRunningTasks(), fleet.GetStartingTasks(), fleet.GetStoppingTasks(), fleet.GetPendingTasks())}
	summary.AddRow("Tasks:", strings.Join(append(tasks, output.DescribeCounts(output.NamedCount{Count: fleet.GetRestartingTasks(), State: "restarting"},
		output.NamedCount{Count: fleet.GetFailedTasks(), State: "failed"}, output.NamedCount{Count: fleet.GetLostTasks(), State: "on down workers"},
		output.NamedCount{Count: fleet.GetTasksAwaitingData(), State: "waiting for the worker that has their data"})...), ", "))
}

func addVolumeRows(summary *output.Table, cluster *api.ClusterInfo) {
	if fleet := cluster.GetFleet(); fleet.GetLostVolumeInstances() > 0 {
		summary.AddRow("Volumes:", fmt.Sprintf("%d (%d instances lost; see `quorate volume ps`)", fleet.Volumes, fleet.LostVolumeInstances))
	} else if fleet.GetVolumes() > 0 {
		summary.AddRow("Volumes:", fleet.Volumes)
	}
	if volumes := cluster.GetVolumes(); volumes.GetIsRestoring() {
		text := "no task with volumes starts until `quorate restore finish`"
		if volumes.AwaitedWorkerCount > 0 {
			text += fmt.Sprintf("; %d workers have not reported their copies: %s", volumes.AwaitedWorkerCount, strings.Join(volumes.AwaitedWorkers, ", "))
		}
		summary.AddRow("Restore:", text)
	}
}

func (c *ClusterStatus) printText(a *app.App, readErr error) error {
	summary := output.NewTable("Cluster:", c.trust.ClusterID())
	summary.AddRow("Epoch:", c.trust.Current().Epoch())
	switch {
	case errors.Is(readErr, client.ErrUnknownKey):
		summary.AddRow("Quorum:", "unknown: the managers do not accept this key")
	case c.cluster == nil:
		summary.AddRow("Quorum:", "none: commands and reads are refused, and running tasks keep running")
	default:
		summary.AddRow("Quorum:", "yes")
		summary.AddRow("Time:", output.FormatTime(c.cluster.TimeMs))
		summary.AddRow("Feature level:", describeFeatureLevel(c.cluster.FeatureLevel))
		if pause := c.cluster.OrchestrationPause; pause != nil {
			summary.AddRow("Orchestration:", output.DescribePause(pause))
		}
		addFleetRows(summary, c.cluster.GetFleet())
		addVolumeRows(summary, c.cluster)
		if replacement := c.cluster.Replacement; replacement != nil {
			old := c.cluster.Managers.Managers[replacement.Index]
			summary.AddRow("Replacement:", fmt.Sprintf("%s by %s, in progress", old.Name, replacement.Newcomer.GetName()))
		}
	}
	if err := summary.Write(a.Stdout); err != nil {
		return err
	}

	fmt.Fprintln(a.Stdout, "\nWhat each manager says of itself (unverified):")
	managers := output.NewTable("NAME", "ADDRESS", "PHASE", "HEIGHT", "VIEW", "TIMEOUT", "WORKERS", "VERSION", "ERROR")
	for _, report := range c.reports {
		if claims := report.Status; report.Err == nil {
			managers.AddRow(report.Manager.Name, report.Manager.Address, truncateClaim(claims.Phase), claims.Height, claims.View,
				time.Duration(claims.TimeoutMs)*time.Millisecond, claims.ConnectedWorkers, truncateClaim(claims.Version), truncateClaim(claims.Error))
		} else {
			managers.AddRow(report.Manager.Name, report.Manager.Address, "unreachable", "", "", "", "", "", truncateClaim(report.Err.Error()))
		}
	}
	if err := managers.Write(a.Stdout); err != nil {
		return err
	}

	if err := c.printLeadership(a.Stdout); err != nil {
		return err
	}

	if len(c.suspicions) > 0 {
		fmt.Fprintln(a.Stdout, "\nSuspicions (each is one manager's unverified claim):")
	}
	for _, claim := range c.suspicions {
		output.PrintLine(a.Stdout, "%s is suspected by %s: %s", claim.Suspect, claim.By, claim.Reason)
	}
	if len(c.evidence) > 0 {
		fmt.Fprintln(a.Stdout, "\nProven misbehavior (signatures verified; save them with --evidence-dir):")
	}
	for _, evidence := range c.evidence {
		output.PrintLine(a.Stdout, "%s", evidence)
	}
	return nil
}

func describeFeatureLevel(level uint32) string {
	if level >= state.FeatureLevel {
		return fmt.Sprint(level)
	}
	return fmt.Sprintf("%d (after upgrading all managers and workers, run: quorate feature-level %d)", level, state.FeatureLevel)
}
