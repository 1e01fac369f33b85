package replay

import (
	"context"
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/storage/keystore"
	"github.com/quorate/quorate/internal/verify/lab/component"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/plan"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
)

// DialAdmin returns a client of the administrator, which no delay or partition of the lab affects.
// It records the ID of each command that it sends, so that the checker can account for every command.
func DialAdmin(ctx context.Context, runPlan *plan.Plan, writer *history.Writer) (*client.Client, error) {
	cluster, err := runPlan.OpenCluster()
	if err != nil {
		return nil, err
	}
	network := component.ObserveSends(transport.NewNetwork(nil), transport.ChannelClient, func(message api.Message) {
		request, _ := message.(*api.ClientRequest)
		for _, command := range request.GetCommands() {
			id := certificate.HashCommand(command.Command)
			writer.Append(history.Record{AdminCommand: history.NewID(id[:])})
		}
	})
	// A new Config, so that reconfigurations are not saved to the prepared directory.
	config := client.Config{Name: cluster.AdminConfig.Name, Key: cluster.AdminConfig.Key, Trust: runPlan.Trust}
	return client.Dial(ctx, config, link.WithNetwork[client.Option](network))
}

// ReplaceManager transfers position index of the set to the spare manager number, which must be running.
func ReplaceManager(ctx context.Context, runPlan *plan.Plan, writer *history.Writer, index, number int) error {
	if index < 0 || index >= certificate.ManagerCount || number < certificate.ManagerCount {
		return fmt.Errorf("the index is %d and the spare's number %d, expected an index below %d and a number from there on", index, number, certificate.ManagerCount)
	}
	keyDirectory, _, err := runPlan.GetManagerDirectories(number)
	if err != nil {
		return err
	}
	keys, err := keystore.Open(keyDirectory)
	if err != nil {
		return err
	}
	cluster, err := runPlan.OpenCluster()
	if err != nil {
		return err
	}
	recoveryKey, err := bootstrap.LoadRecoveryKey(cluster.RecoveryKeyPath, runPlan.Trust)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	admin, err := DialAdmin(ctx, runPlan, writer)
	if err != nil {
		return err
	}
	defer admin.Close()
	if err := waitUntilReady(ctx, admin); err != nil {
		return err
	}
	return admin.ReplaceManager(ctx, client.ReplaceOptions{
		OldName: admin.Trust().Current().Set().Managers[index].Name, Newcomer: keys.GetOldestKeys().Identity, RecoveryKey: recoveryKey,
	})
}
