package access

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/flagvalue"
	"github.com/quorate/quorate/internal/frontend/cli/listing"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/frontend/cli/output"
)

// newOperatorListCommand returns a command that prints the operators that listOperators selects.
func newOperatorListCommand(
	a *app.App, use, summary string, listOperators func(context.Context, *app.Connection) ([]*api.Operator, error),
) *cobra.Command {
	command := &cobra.Command{Use: use, Short: summary, Args: cobra.NoArgs}
	var now time.Time
	printer := listing.Definition[*api.Operator]{
		Headers: []any{"NAME", "ROLE", "PREFIX", "KEY", "STATE", "EXPIRES", "BOUNDS"},
		GetRow:  func(operator *api.Operator) []any { return buildOperatorRow(operator, now) },
	}.AddFlags(a, command)
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
		operators, err := listOperators(ctx, conn)
		if err == nil {
			now, err = conn.Client.GetTime(ctx)
		}
		if err != nil {
			return err
		}
		return printer.PrintItems(operators)
	})
	return command
}

func buildOperatorRow(operator *api.Operator, now time.Time) []any {
	state, noExec := "active", ""
	if operator.NoExec {
		noExec = " no-exec"
	}
	if operator.Suspended {
		state = "suspended"
	} else if operator.ExpiresAtMs != 0 && operator.ExpiresAtMs <= now.UnixMilli() {
		state = "expired"
	}
	return []any{
		operator.Name, api.FormatRole(operator), operator.ServicePrefix, output.FormatKey(operator.Key),
		state, formatExpiry(operator.ExpiresAtMs), strings.TrimSpace(formatBounds(operator.Bounds) + noExec),
	}
}

func formatExpiry(expiresAtMs int64) string {
	if expiresAtMs == 0 {
		return "never"
	}
	return output.FormatTime(expiresAtMs)
}

// formatBounds returns the bounds that are set, under the names of their flags.
func formatBounds(bounds *api.OperatorBounds) string {
	var parts []string
	addPart := func(name string, isSet bool, value any) {
		if isSet {
			parts = append(parts, fmt.Sprintf("%s=%v", name, value))
		}
	}
	addPart("min-replicas", bounds.GetMinReplicas() != 0, bounds.GetMinReplicas())
	addPart("max-replicas", bounds.GetMaxReplicas() != 0, bounds.GetMaxReplicas())
	addPart("replica-quota", bounds.GetReplicaQuota() != 0, bounds.GetReplicaQuota())
	addPart("service-quota", bounds.GetServiceQuota() != 0, bounds.GetServiceQuota())
	addPart("secret-quota", bounds.GetSecretQuota() != 0, bounds.GetSecretQuota())
	addPart("cpu-quota", bounds.GetCpuMillisQuota() != 0, strconv.FormatFloat(float64(bounds.GetCpuMillisQuota())/1000, 'f', -1, 64))
	addPart("memory-quota", bounds.GetMemoryMibQuota() != 0, fmt.Sprintf("%dMiB", bounds.GetMemoryMibQuota()))
	addPart("gpu-quota", bounds.GetGpuQuota() != 0, bounds.GetGpuQuota())
	for _, constraint := range bounds.GetConstraints() {
		addPart("constraint", true, strconv.Quote(constraint))
	}
	return strings.Join(parts, " ")
}

var (
	// The role backup is api.Operator.BackupOnly.
	roleValue = flagvalue.NewChoice(map[string]api.Role{
		"admin": api.Role_ROLE_ADMIN, "deployer": api.Role_ROLE_DEPLOYER, "scaler": api.Role_ROLE_SCALER, "viewer": api.Role_ROLE_VIEWER,
		"backup": api.Role_ROLE_UNSPECIFIED,
	})
	expiryValue = flagvalue.Type[operatorExpiry]{Name: "time", Parse: parseExpiry}
)

// operatorExpiry is the value of --expires: a lifetime in milliseconds if isRelative, and otherwise an api.Operator.ExpiresAtMs.
type operatorExpiry struct {
	timeMs     int64
	isRelative bool
}

func parseExpiry(text string) (operatorExpiry, error) {
	text = strings.ToLower(strings.TrimSpace(text))
	if text == "never" {
		return operatorExpiry{}, nil
	}
	var expiry operatorExpiry
	if duration, err := time.ParseDuration(text); err == nil {
		expiry = operatorExpiry{duration.Milliseconds(), true}
	} else if dayCount, err := strconv.ParseUint(strings.TrimSuffix(text, "d"), 10, 16); err == nil && strings.HasSuffix(text, "d") {
		expiry = operatorExpiry{int64(dayCount) * (24 * time.Hour).Milliseconds(), true}
	} else if date, err := time.Parse(time.DateOnly, text); err == nil {
		expiry.timeMs = date.UnixMilli()
	} else if instant, err := time.Parse(time.RFC3339, strings.ToUpper(text)); err == nil {
		expiry.timeMs = instant.UnixMilli()
	}
	if expiry.timeMs <= 0 || !expiry.isRelative && expiry.timeMs <= time.Now().UnixMilli() {
		return expiry, errors.New("expected never, or a future time such as 12h, 90d, 2030-01-31 or 2030-01-31T12:00:00Z")
	}
	return expiry, nil
}

// resolveTimeMs returns an api.Operator.ExpiresAtMs. A lifetime starts at the managers' time, which may be ahead of this host's.
func (e operatorExpiry) resolveTimeMs(ctx context.Context, conn *app.Connection) (int64, error) {
	if !e.isRelative {
		return e.timeMs, nil
	}
	now, err := conn.Client.GetTime(ctx)
	return now.UnixMilli() + e.timeMs, err
}

// addBoundFlags defines the flags of api.OperatorBounds. The result returns a copy of its argument with their values, or
// nil if none was given.
func addBoundFlags(flags *pflag.FlagSet, constraintFlag string) func(*api.OperatorBounds) *api.OperatorBounds {
	var bounds *api.OperatorBounds
	var edits []func()
	bind := func(kind flagvalue.Type[uint32], name, usage string, store func(uint32)) {
		kind.Bind(flags, name, usage, func(value uint32) { edits = append(edits, func() { store(value) }) })
	}
	bind(flagvalue.Count, "min-replicas", "fewest replicas to which a scaler may scale a service", func(count uint32) { bounds.MinReplicas = count })
	bind(flagvalue.Count, "max-replicas", "most replicas to which a scaler may scale a service; 0 for no limit", func(count uint32) { bounds.MaxReplicas = count })
	bind(flagvalue.Count, "replica-quota", "replicas of all services with the prefix; 0 for the default, 1000 with a prefix",
		func(count uint32) { bounds.ReplicaQuota = uint64(count) })
	bind(flagvalue.Count, "service-quota", "services with the prefix; 0 for the default, 1000 with a prefix", func(count uint32) { bounds.ServiceQuota = uint64(count) })
	bind(flagvalue.Count, "secret-quota", "secrets with the prefix; 0 for the default, 1000 with a prefix", func(count uint32) { bounds.SecretQuota = uint64(count) })
	bind(flagvalue.CPUs, "cpu-quota", "CPUs that the replicas with the prefix reserve; 0 for the default, half of the cluster with a prefix",
		func(millis uint32) { bounds.CpuMillisQuota = uint64(millis) })
	bind(flagvalue.Memory, "memory-quota", "the same for memory", func(mebibytes uint32) { bounds.MemoryMibQuota = uint64(mebibytes) })
	bind(flagvalue.Count, "gpu-quota", "GPUs of all replicas with the prefix; 0 for the default, none with a prefix", func(count uint32) { bounds.GpuQuota = uint64(count) })
	flagvalue.List.Bind(flags, constraintFlag, "start tasks only on the workers that satisfy this, such as node.labels.team==shop", func(text string) {
		edits = append(edits, func() { bounds.Constraints = lists.RemoveDuplicates(append(bounds.Constraints, text)) })
	})
	return func(current *api.OperatorBounds) *api.OperatorBounds {
		if len(edits) == 0 {
			return nil
		}
		bounds = cmp.Or(current.CloneVT(), &api.OperatorBounds{})
		for _, edit := range edits {
			edit()
		}
		return bounds
	}
}

const expiryUsage = "when the key loses its rights: a duration such as 90d, a date or time in UTC, or never"

const noExecUsage = "refuse the key's task exec, task cp and task port-forward"

// NewOperatorCommand returns `quorate operator`.
func NewOperatorCommand(a *app.App) *cobra.Command {
	newNamesCommand := func(use, summary string, newOperation func(name string) *api.Operation) *cobra.Command {
		command := listing.NewRemoveCommand(a, use, summary, newOperation)
		command.Aliases = nil
		return command
	}
	listCommand := newOperatorListCommand(a, "ls", "List operators", listAllOperators)
	listCommand.Aliases = []string{"list"}
	return app.NewGroup("operator", "Manage the keys that may send commands and reads",
		newOperatorKeygenCommand(a),
		newOperatorAddCommand(a),
		listCommand,
		newOperatorListCommand(a, "self", "Show the role, the expiry and the bounds of the key in use", listOwnOperator),
		newOperatorUpdateCommand(a),
		newNamesCommand("suspend NAME...", "Take all rights from keys at once; only an administrator's key needs approval", func(name string) *api.Operation {
			return &api.Operation{Kind: &api.Operation_SuspendOperator{SuspendOperator: &api.SuspendOperator{Name: name}}}
		}),
		newNamesCommand("resume NAME...", "End the suspension of keys", func(name string) *api.Operation {
			return &api.Operation{Kind: &api.Operation_UpdateOperator{UpdateOperator: &api.UpdateOperator{Name: name, Resume: true}}}
		}),
		listing.NewRemoveCommand(a, "rm NAME...", "Revoke operators' keys and end their streams", func(name string) *api.Operation {
			return &api.Operation{Kind: &api.Operation_RemoveOperator{RemoveOperator: &api.RemoveOperator{Name: name}}}
		}),
	)
}

func newOperatorKeygenCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "keygen NAME",
		Short: "Generate an operator's key and configuration, and print the public key",
		Long: "Generate an operator's key and configuration on the operator's own machine, and print the public key,\n" +
			"which an administrator passes to `quorate operator add`. It contacts no manager.",
		Args: cobra.ExactArgs(1),
	}
	trustPath := command.Flags().String("trust", "", "the cluster's trust `file`, from \"quorate trust export\"")
	outputPath := command.Flags().StringP("output", "o", "", "configuration `file` to create")
	app.RequireFlags(command, "trust", "output")
	command.RunE = func(_ *cobra.Command, names []string) error {
		trust, err := bootstrap.LoadTrust(*trustPath)
		if err != nil {
			return err
		}
		if err := bootstrap.PrepareDirectory(filepath.Dir(*outputPath), filepath.Base(*outputPath)); err != nil {
			return err
		}
		config := client.Config{Name: names[0], Key: certificate.GenerateKey(), Trust: trust}
		if err := config.Save(*outputPath); err != nil {
			return err
		}
		key := config.Key.Public()
		return a.PrintLines(output.Object{"name": config.Name, "key": key, "config": *outputPath, "cluster_id": trust.ClusterID()}, key.String())
	}
	return command
}

func newOperatorAddCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use: "add NAME", Short: "Grant a role to a public key", Args: cobra.ExactArgs(1),
		Example: "  quorate operator add autoscaler --key=KEY --role scaler --prefix shop- --min-replicas 2 --max-replicas 50 --expires 90d",
	}
	operator := &api.Operator{}
	flags := command.Flags()
	flagvalue.PublicKey.Bind(flags, "key", "public key, from \"quorate operator keygen\"", func(key certificate.PublicKey) { operator.Key = key[:] })
	roleValue.Bind(flags, "role",
		"viewer reads, scaler also scales, deployer also changes services and secrets, admin does everything, backup only takes backups",
		func(role api.Role) { operator.Role, operator.BackupOnly = role, role == api.Role_ROLE_UNSPECIFIED })
	flags.StringVar(&operator.ServicePrefix, "prefix", "", "limit the operator to names that start with these whole parts: team covers team-web, not team2")
	var expiry operatorExpiry
	expiryValue.Bind(flags, "expires", expiryUsage, func(value operatorExpiry) { expiry = value })
	flags.BoolVar(&operator.NoExec, "no-exec", false, noExecUsage)
	editBounds := addBoundFlags(flags, "constraint")
	app.RequireFlags(command, "key", "role")
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, names []string) error {
		expiresAtMs, err := expiry.resolveTimeMs(ctx, conn)
		if err != nil {
			return err
		}
		operator.Name, operator.Bounds, operator.ExpiresAtMs = names[0], editBounds(nil), expiresAtMs
		return conn.ExecuteAndPrint(ctx, names, func(string) *api.Operation {
			return &api.Operation{Kind: &api.Operation_AddOperator{AddOperator: operator}}
		})
	})
	return command
}

func newOperatorUpdateCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{Use: "update NAME", Short: "Change the expiry or the bounds of a key", Args: cobra.ExactArgs(1)}
	update := &api.UpdateOperator{}
	flags := command.Flags()
	var expiry operatorExpiry
	expiryValue.Bind(flags, "expires", expiryUsage, func(value operatorExpiry) { expiry, update.ExpiresAtMs = value, new(int64) })
	editBounds := addBoundFlags(flags, "constraint-add")
	removedConstraints := flags.StringArray("constraint-rm", nil, "remove a constraint")
	noExec := flags.Bool("no-exec", false, noExecUsage+"; --no-exec=false allows them")
	updateOperator := func(ctx context.Context, conn *app.Connection, names []string) error {
		if flags.Changed("no-exec") {
			update.NoExec = noExec
		}
		operators, err := listAllOperators(ctx, conn)
		if err == nil && update.ExpiresAtMs != nil {
			*update.ExpiresAtMs, err = expiry.resolveTimeMs(ctx, conn)
		}
		if err != nil {
			return err
		}
		operator, err := app.GetOnlyItem(slices.DeleteFunc(operators, func(other *api.Operator) bool { return other.Name != names[0] }), "operator", names[0])
		if err != nil {
			return err
		}
		// The update replaces all bounds, including those that no flag names.
		preconditions := &api.Preconditions{}
		preconditions.ExpectOperator(names[0], operator)
		update.Name, update.Bounds = names[0], editBounds(operator.Bounds)
		for _, constraint := range *removedConstraints {
			update.Bounds = cmp.Or(update.Bounds, operator.Bounds, &api.OperatorBounds{})
			if !lists.Remove(&update.Bounds.Constraints, constraint, strings.Clone) {
				return app.NewUsageError("operator %q has no constraint %q", names[0], constraint)
			}
		}
		if update.Bounds == nil && update.ExpiresAtMs == nil && update.NoExec == nil {
			return app.NewUsageError("no flag says what to change")
		}
		outcome, err := conn.ExecuteIf(ctx, preconditions, &api.Operation{Kind: &api.Operation_UpdateOperator{UpdateOperator: update}})
		if err != nil {
			return err
		}
		return conn.PrintOutcome(outcome, names...)
	}
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, names []string) error {
		return app.RetryAfterChange(func() error { return updateOperator(ctx, conn, names) })
	})
	return command
}

func listAllOperators(ctx context.Context, conn *app.Connection) ([]*api.Operator, error) {
	result, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_OPERATORS})
	return result.GetOperators(), err
}

func listOwnOperator(ctx context.Context, conn *app.Connection) ([]*api.Operator, error) {
	cluster, err := conn.GetCluster(ctx)
	if err != nil {
		return nil, err
	}
	if cluster.Reader == nil {
		return nil, errors.New("the cluster is at feature level 1, and this needs level 2")
	}
	return []*api.Operator{cluster.Reader}, nil
}
