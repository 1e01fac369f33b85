package cli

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
	"github.com/quorate/quorate/internal/frontend/apijson"
	"github.com/quorate/quorate/internal/state"
)

func (s *session) getCluster(ctx context.Context) (*api.ClusterInfo, error) {
	result, err := s.read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_CLUSTER})
	return result.GetCluster(), err
}

// suspicion is one manager's unverified claim about another.
type suspicion struct {
	Suspect string `json:"suspect"`
	By      string `json:"by"`
	Reason  string `json:"reason"`
}

// clusterStatus separates what is certified, what each manager claims, and what evidence proves.
type clusterStatus struct {
	trust *certificate.Trust
	// cluster is nil if there is no quorum.
	cluster    *api.ClusterInfo
	reports    []client.ManagerReport
	suspicions []suspicion
	evidence   []verifiedEvidence
}

func (a *app) newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the cluster, its managers, who suspects whom, and proven misbehavior",
		Args:  cobra.NoArgs,
	}
	evidenceDirectory := command.Flags().String("evidence-dir", "", "`directory` in which to save verified evidence")
	command.RunE = a.withSession(func(ctx context.Context, s *session, _ []string) error {
		// The read comes first, because it follows reconfigurations.
		cluster, readErr := s.getCluster(ctx)
		status := newClusterStatus(cluster, s.client.GetManagerStatuses(ctx), s.client.Trust())
		if *evidenceDirectory != "" {
			if err := saveEvidence(*evidenceDirectory, status.evidence); err != nil {
				return err
			}
		}
		if err := a.print(status.describe(readErr), func() error { return status.printText(a, readErr) }); err != nil {
			return err
		}
		return readErr
	})
	return command
}

func newClusterStatus(cluster *api.ClusterInfo, reports []client.ManagerReport, trust *certificate.Trust) *clusterStatus {
	status := &clusterStatus{trust: trust, cluster: cluster, reports: reports, suspicions: []suspicion{}, evidence: []verifiedEvidence{}}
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

// describeManagers returns the members of the status document that need no quorum.
func (c *clusterStatus) describeManagers() object {
	return object{
		"cluster_id": c.trust.ClusterID(),
		"epoch":      c.trust.Current().Epoch(),
		"suspicions": c.suspicions,
		"evidence":   c.evidence,
		"managers": mapItems(c.reports, func(report client.ManagerReport) object {
			manager := object{"name": report.Manager.Name, "address": report.Manager.Address}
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

func (c *clusterStatus) describe(readErr error) object {
	document := c.describeManagers()
	if document["quorum"] = readErr == nil; errors.Is(readErr, client.ErrUnknownKey) {
		document["quorum"] = nil
	}
	if readErr != nil {
		document["error"] = readErr.Error()
	} else {
		document["cluster"] = apijson.ConvertMessage(c.cluster)
	}
	return document
}

func addFleetRows(summary *table, fleet *api.FleetSummary) {
	services := fmt.Sprint(fleet.GetServices())
	if problems := describeCounts(namedCount{fleet.GetDegradedServices(), "degraded"}, namedCount{fleet.GetPausedRollouts(), "with a paused rollout"}); problems != nil {
		services += " (" + strings.Join(problems, ", ") + "; see `quorate service ls`)"
	}
	summary.addRow("Services:", services)
	summary.addRow("Workers:", fmt.Sprintf("%d (%d down)", fleet.GetWorkers(), fleet.GetDownWorkers()))
	tasks := []string{fmt.Sprintf("%d running, %d starting, %d stopping, %d pending",
		fleet.GetRunningTasks(), fleet.GetStartingTasks(), fleet.GetStoppingTasks(), fleet.GetPendingTasks())}
	summary.addRow("Tasks:", strings.Join(append(tasks, describeCounts(namedCount{fleet.GetRestartingTasks(), "restarting"},
		namedCount{fleet.GetFailedTasks(), "failed"}, namedCount{fleet.GetLostTasks(), "on down workers"})...), ", "))
}

func (c *clusterStatus) printText(a *app, readErr error) error {
	summary := newTable("Cluster:", c.trust.ClusterID())
	summary.addRow("Epoch:", c.trust.Current().Epoch())
	switch {
	case errors.Is(readErr, client.ErrUnknownKey):
		summary.addRow("Quorum:", "unknown: the managers do not accept this key")
	case c.cluster == nil:
		summary.addRow("Quorum:", "none: commands and reads are refused, and running tasks keep running")
	default:
		summary.addRow("Quorum:", "yes")
		summary.addRow("Time:", formatTime(c.cluster.TimeMs))
		summary.addRow("Feature level:", describeFeatureLevel(c.cluster.FeatureLevel))
		addFleetRows(summary, c.cluster.GetFleet())
		if replacement := c.cluster.Replacement; replacement != nil {
			old := c.cluster.Managers.Managers[replacement.Index]
			summary.addRow("Replacement:", fmt.Sprintf("%s by %s, in progress", old.Name, replacement.Newcomer.GetName()))
		}
	}
	if err := summary.write(a.stdout); err != nil {
		return err
	}

	fmt.Fprintln(a.stdout, "\nWhat each manager says of itself (unverified):")
	managers := newTable("NAME", "ADDRESS", "PHASE", "HEIGHT", "VIEW", "TIMEOUT", "WORKERS", "VERSION", "ERROR")
	for _, report := range c.reports {
		if claims := report.Status; report.Err == nil {
			managers.addRow(report.Manager.Name, report.Manager.Address, truncateClaim(claims.Phase), claims.Height, claims.View,
				time.Duration(claims.TimeoutMs)*time.Millisecond, claims.ConnectedWorkers, truncateClaim(claims.Version), truncateClaim(claims.Error))
		} else {
			managers.addRow(report.Manager.Name, report.Manager.Address, "unreachable", "", "", "", "", "", truncateClaim(report.Err.Error()))
		}
	}
	if err := managers.write(a.stdout); err != nil {
		return err
	}

	if len(c.suspicions) > 0 {
		fmt.Fprintln(a.stdout, "\nSuspicions (each is one manager's word):")
	}
	for _, claim := range c.suspicions {
		printLine(a.stdout, "%s is suspected by %s: %s", claim.Suspect, claim.By, claim.Reason)
	}
	if len(c.evidence) > 0 {
		fmt.Fprintln(a.stdout, "\nProven misbehavior (signatures verified; save them with --evidence-dir):")
	}
	for _, evidence := range c.evidence {
		printLine(a.stdout, "%s", evidence)
	}
	return nil
}

func describeFeatureLevel(level uint32) string {
	if level >= state.FeatureLevel {
		return fmt.Sprint(level)
	}
	return fmt.Sprintf("%d (after upgrading all managers and workers, run: quorate feature-level %d)", level, state.FeatureLevel)
}

func (a *app) newFeatureLevelCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "feature-level [LEVEL]",
		Short: "Show the feature level, or raise it after all managers have been upgraded",
		Args:  cobra.MaximumNArgs(1),
		RunE: a.withSession(func(ctx context.Context, s *session, arguments []string) error {
			if len(arguments) == 1 {
				level, err := parseCount(arguments[0])
				if err != nil {
					return newUsageError("level %q: %w", arguments[0], err)
				}
				return s.executeAndPrint(ctx, arguments, func(string) *api.Operation {
					return &api.Operation{Kind: &api.Operation_SetFeatureLevel{SetFeatureLevel: &api.SetFeatureLevel{Level: level}}}
				})
			}
			cluster, err := s.getCluster(ctx)
			if err != nil {
				return err
			}
			supported, lines := object{}, []string{fmt.Sprintf("Feature level: %d", cluster.FeatureLevel)}
			for index, reporter := range cluster.Reporters {
				name := cluster.Managers.Managers[index].Name
				supported[name] = reporter.FeatureLevel
				lines = append(lines, fmt.Sprintf("%s reports support for level %d", name, reporter.FeatureLevel))
			}
			return a.printLines(object{"feature_level": cluster.FeatureLevel, "supported": supported}, lines...)
		}),
	}
}
