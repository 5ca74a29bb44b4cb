package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

const (
	minEtcdProcessorCount = 4
	statusTimeout         = 5 * time.Second
)

// etcd is one etcd cluster for each shard.
type etcd struct{ processorCount int }

func (e *etcd) configureServer(command *exec.Cmd, shape layout, node int) {
	var members []string
	first := shape.getFirstNode(node)
	for member := first; member < first+shape.replicaCount; member++ {
		members = append(members, fmt.Sprintf("node%d=http://%s", member, formatAddress(shape.getPeerPort(member))))
	}
	clientURL, peerURL := "http://"+formatAddress(shape.getClientPort(node)), "http://"+formatAddress(shape.getPeerPort(node))
	command.Args = append(command.Args,
		fmt.Sprintf("--name=node%d", node), "--data-dir=data", "--initial-cluster="+strings.Join(members, ","),
		"--listen-client-urls="+clientURL, "--advertise-client-urls="+clientURL,
		"--listen-peer-urls="+peerURL, "--initial-advertise-peer-urls="+peerURL,
		"--socket-reuse-address=true",
		// README.md gives the reasons for the following settings.
		"--election-timeout=10000", "--heartbeat-interval=250",
		"--backend-batch-interval=1s",
		"--quota-backend-bytes=8589934592",
		"--auto-compaction-retention=5m",
		"--max-txn-ops=1024",
		"--enable-grpc-gateway=false",
		"--log-level=error")
	processorCount := cmp.Or(e.processorCount, max(minEtcdProcessorCount, runtime.NumCPU()/shape.shardCount))
	command.Env = append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", processorCount), "GOGC="+cmp.Or(os.Getenv("GOGC"), "200"))
}

func (e *etcd) formCluster(ctx context.Context, shape layout) error {
	return shape.visitNodes(ctx, func(ctx context.Context, node int) error {
		return adminclient.RetryUntilSuccess(ctx, func() error {
			status, err := getEtcdStatus(ctx, shape, node)
			if err == nil && status.Leader == 0 {
				err = errors.New("it knows no leader")
			}
			return err
		})
	})
}

func newEtcdClient(shape layout, node int) (*clientv3.Client, error) {
	return clientv3.New(clientv3.Config{Endpoints: []string{formatAddress(shape.getClientPort(node))}, Logger: zap.NewNop()})
}

func getEtcdStatus(ctx context.Context, shape layout, node int) (*clientv3.StatusResponse, error) {
	client, err := newEtcdClient(shape, node)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return client.Status(ctx, client.Endpoints()[0])
}
