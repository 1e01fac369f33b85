package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/flagvalue"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/frontend/cli/progress"
)

// secretWrite is one command that stores a value for each of names.
type secretWrite struct {
	mode        api.WriteMode
	names       []string
	values      [][]byte
	addedLabels []*api.Label
}

func newSecretWriteCommand(a *app.App, verb, summary string, mode api.WriteMode) *cobra.Command {
	command := &cobra.Command{Use: verb + " SECRET FILE|-", Short: summary, Args: cobra.ExactArgs(2)}
	write := &secretWrite{mode: mode}
	flagvalue.Label.Bind(command.Flags(), "label,l", "secret label, KEY=VALUE", func(label *api.Label) { write.addedLabels = append(write.addedLabels, label) })
	wait := &progress.Options{Detach: true}
	if mode == api.WriteMode_WRITE_MODE_UPDATE {
		wait = progress.AddFlags(command)
		command.Use += " [SECRET FILE]..."
		command.Args = func(_ *cobra.Command, arguments []string) error {
			if len(arguments) == 0 || len(arguments)%2 != 0 {
				return fmt.Errorf("expected pairs of SECRET and FILE, received %d arguments", len(arguments))
			}
			return nil
		}
	}
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, arguments []string) error {
		if err := write.readValues(a, arguments); err != nil {
			return err
		}
		var outcome client.Outcome
		if err := app.RetryAfterChange(func() (err error) {
			outcome, err = write.execute(ctx, conn)
			return err
		}); err != nil {
			return err
		}
		if !wait.Detach {
			consumers, err := listConsumers(ctx, conn, write.names)
			if err != nil {
				return err
			}
			observers := progress.ObserveEach(conn, lists.Map(consumers, getServiceName), progress.ObserveDeploy)
			if err := progress.WaitForGoals(ctx, conn, wait, outcome, observers...); err != nil {
				return err
			}
		}
		return conn.PrintOutcome(outcome, write.names...)
	})
	return command
}

// readValues takes pairs of a name and a path.
func (w *secretWrite) readValues(a *app.App, arguments []string) error {
	for pair := range slices.Chunk(arguments, 2) {
		value, err := a.ReadInput(pair[1], api.MaxSecretBytes)
		switch {
		case err != nil:
			return err
		case len(value) == 0:
			return fmt.Errorf("the value of secret %q is empty", pair[0])
		case slices.Contains(w.names, pair[0]):
			return app.NewUsageError("secret %q is named twice", pair[0])
		}
		w.names, w.values = append(w.names, pair[0]), append(w.values, value)
	}
	return nil
}

// execute stores each value with the secret's current labels and w.addedLabels.
func (w *secretWrite) execute(ctx context.Context, conn *app.Connection) (client.Outcome, error) {
	labels, preconditions := make([][]*api.Label, len(w.names)), &api.Preconditions{}
	for index, name := range w.names {
		if w.mode == api.WriteMode_WRITE_MODE_UPDATE {
			current, err := conn.GetSecret(ctx, name)
			// If the cluster rejects the query, its result for the command says why.
			if err != nil && (len(w.addedLabels) > 0 || client.GetResultCode(err) == api.ResultCode_RESULT_CODE_UNSPECIFIED) {
				return client.Outcome{}, err
			}
			// A write without labels keeps the current ones, including the fingerprint of the previous value.
			if len(w.addedLabels) > 0 || needsNewFingerprint(current) {
				preconditions.ExpectSecret(name, current)
				labels[index] = current.Labels
			}
		}
		for _, label := range w.addedLabels {
			labels[index] = flagvalue.SetLabel(labels[index], label)
		}
	}
	if w.mode == api.WriteMode_WRITE_MODE_UPDATE {
		if err := runSecretCheck(ctx, conn, conn.Client.CheckSecretWrite, w.names); err != nil {
			return client.Outcome{}, err
		}
	}
	if len(w.names) == 1 {
		return conn.SubmitIf(ctx, preconditions, func(ctx context.Context, supported *api.Preconditions) client.Outcome {
			return conn.Client.PutSecretIf(ctx, supported, w.names[0], w.values[0], w.mode, labels[0])
		})
	}
	// The reads have followed any reconfiguration, so the values are sealed to the current managers.
	operations := make([]*api.Operation, len(w.names))
	for index, name := range w.names {
		var err error
		if operations[index], err = conn.Client.SealSecret(name, w.values[index], w.mode, labels[index]); err != nil {
			return client.Outcome{}, err
		}
	}
	return conn.ExecuteIf(ctx, preconditions, operations...)
}

// needsNewFingerprint reports whether a stack deploy compares its value with the secret current, which may be nil. A service's
// registry secret is exempt: the cluster takes a write of it that has only Quorate's labels for one of --with-registry-auth, which
// does not supersede the credentials of other registries.
func needsNewFingerprint(current *api.SecretInfo) bool {
	return api.GetLabel(current.GetLabels(), api.FingerprintLabel) != "" && !strings.HasSuffix(current.Name, api.RegistrySecretSuffix)
}

// listConsumers returns the services that use any of the secrets, each once.
func listConsumers(ctx context.Context, conn *app.Connection, secretNames []string) (consumers []*api.ServiceInfo, _ error) {
	isListed := map[string]bool{}
	for _, name := range secretNames {
		result, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES, Secret: name})
		if err != nil {
			return nil, err
		}
		for _, service := range result.Services {
			if !isListed[getServiceName(service)] {
				isListed[getServiceName(service)], consumers = true, append(consumers, service)
			}
		}
	}
	return consumers, nil
}

// runSecretCheck reports client.ErrUnreadableSecret as a conflict, because the exit code of a refusal suggests an outage.
func runSecretCheck[T any](ctx context.Context, conn *app.Connection, check func(context.Context, ...T) error, arguments []T) error {
	ctx, cancel := context.WithTimeout(ctx, conn.Timeout)
	defer cancel()
	err := check(ctx, arguments...)
	if errors.Is(err, client.ErrUnreadableSecret) {
		return &client.RejectedError{Code: api.ResultCode_RESULT_CODE_CONFLICT, Message: err.Error()}
	}
	return err
}
