// Package etcd measures a three-member etcd cluster.
package etcd

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/quorate/quorate/bench/internal/load"
	"github.com/quorate/quorate/bench/internal/process"
)

const (
	memberCount     = 3
	connectionCount = 8
	// keyCount keeps the key index small.
	keyCount = 1024
)

// Measure runs plan as Put requests to the leader. executable is the etcd server.
func Measure(ctx context.Context, executable, directory string, layout process.Layout, plan load.Plan) (load.Result, error) {
	group, ctx, err := process.NewGroup(ctx, directory)
	if err != nil {
		return load.Result{}, err
	}
	defer group.Close()
	addresses, err := startMembers(group, executable, layout)
	if err != nil {
		return load.Result{}, err
	}
	leader, err := findLeader(ctx, addresses)
	if err != nil {
		return load.Result{}, fmt.Errorf("waiting for a leader: %w", err)
	}
	var clients [connectionCount]pb.KVClient
	for index := range clients {
		connection, err := dialMember(leader)
		if err != nil {
			return load.Result{}, err
		}
		defer connection.Close()
		clients[index] = pb.NewKVClient(connection)
	}
	var requestCount atomic.Uint64
	return plan.MeasureService(ctx, func(ctx context.Context, payload []byte) error {
		number := requestCount.Add(1)
		_, err := clients[number%connectionCount].Put(ctx, &pb.PutRequest{Key: fmt.Append(nil, number%keyCount), Value: payload})
		return err
	})
}

// startMembers returns the members' client addresses.
func startMembers(group *process.Group, executable string, layout process.Layout) ([]string, error) {
	addresses, err := process.FindFreeAddresses(2 * memberCount)
	if err != nil {
		return nil, err
	}
	var members []string
	for index, address := range addresses[memberCount:] {
		members = append(members, fmt.Sprintf("member-%d=http://%s", index, address))
	}
	for index, member := range members {
		name, peerURL, _ := strings.Cut(member, "=")
		clientURL := "http://" + addresses[index]
		_, err := group.StartServer(name, layout.Servers[index], nil, "env", "GOGC=400", executable,
			"--name", name, "--data-dir", filepath.Join(group.Directory, name), "--initial-cluster", strings.Join(members, ","),
			"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL,
			"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
			"--log-level=error", "--snapshot-count=100000", "--quota-backend-bytes=8589934592", "--warning-apply-duration=1m", "--warning-unary-request-duration=1m")
		if err != nil {
			return nil, err
		}
	}
	return addresses[:memberCount], nil
}

func dialMember(address string) (*grpc.ClientConn, error) {
	return grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
}

func findLeader(ctx context.Context, addresses []string) (leader string, err error) {
	ctx, cancel := context.WithTimeout(ctx, load.StartTimeout)
	defer cancel()
	attemptCount := 0
	err = load.RetryUntilSuccess(ctx, func() error {
		leader = addresses[attemptCount%len(addresses)]
		attemptCount++
		connection, err := dialMember(leader)
		if err != nil {
			return err
		}
		defer connection.Close()
		status, err := pb.NewMaintenanceClient(connection).Status(ctx, &pb.StatusRequest{})
		if err == nil && status.Leader != status.Header.MemberId {
			return fmt.Errorf("%s is not the leader", leader)
		}
		return err
	})
	return leader, err
}
